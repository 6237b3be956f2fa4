package checkpoint

import (
	"errors"
	"fmt"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A deferred file is whole and durable, but not yet part of the chain: a restart removes it. Further files
// go on from it, and they join the chain in the order written.

const deferredPrefix = "checkpoint-deferred-"

var (
	// ErrNoneDeferred means that there was no file to publish, perhaps after an error.
	ErrNoneDeferred = errors.New("no checkpoint is deferred")
	errOutOfTurn    = errors.New("an earlier checkpoint is still deferred")
)

type deferredFile struct {
	trailer
	bytes int64
}

func (f deferredFile) name() string { return vfs.NumberedName(deferredPrefix, f.number) }

// newest is the file that the next one follows.
func (c *Chain) newest() trailer {
	if n := len(c.deferred); n > 0 {
		return c.deferred[n-1].trailer
	}
	return c.latest
}

// Defer ends the unfinished file, and keeps it for Publish.
func (c *Chain) Defer(m Meta) error {
	if c.unfinished == nil {
		return ErrNotBegun
	}
	t, err := c.seal(m)
	f := deferredFile{t, c.unfinished.length}
	if err == nil {
		err = c.rename(unfinishedName, f.name())
	}
	if err != nil {
		c.Abort()
		return fmt.Errorf("end checkpoint: %w", err)
	}
	c.unfinished.file.Close()
	c.unfinished = nil
	c.deferred = append(c.deferred, f)
	return nil
}

// Publish is Commit for the oldest deferred file.
func (c *Chain) Publish() error {
	if len(c.deferred) == 0 {
		return ErrNoneDeferred
	}
	f := c.deferred[0]
	if err := c.rename(f.name(), fileName(f.number)); err != nil {
		c.Abort()
		return fmt.Errorf("commit checkpoint: %w", err)
	}
	c.deferred = c.deferred[1:]
	c.extend(f.trailer, f.bytes)
	return nil
}
