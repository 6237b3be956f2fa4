package lab

import (
	"cmp"
	"context"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
)

// startArchive starts the archiver of a scenario that has one, and waits for its first backup.
func (c *conductor) startArchive(ctx context.Context) (stop func(), err error) {
	if !c.Scenario.Archive {
		return func() {}, nil
	}
	c.line("starting an archiver")
	c.archive, stop, err = c.cluster.StartArchive(ctx)
	return stop, err
}

// restoreArchive times the restoring of its newest moment, which checks every entry against the cluster's hash.
func (c *conductor) restoreArchive(ctx context.Context) {
	a := c.archive
	if a == nil {
		return
	}
	c.line("restoring the archive")
	restore, read, err := c.cluster.RestoreArchive(ctx, a)
	if err != nil {
		c.result.Unfinished = cmp.Or(c.result.Unfinished, err.Error())
		return
	}
	c.result.Archive = &Archive{Bytes: a.Bytes, Oldest: meter.Millis(a.Oldest), Gaps: a.Gaps, Restore: meter.Millis(restore), Read: meter.Millis(read)}
}
