package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// An older program skipped the command. It is behind the checkpoints, but still in the logs.
func TestAnEmptiedReplicaNeverReplaysASkippedCommand(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.MinLogBytes = 4 << 10
	c := founded(t, Config{Replicas: 3, Limits: limits})
	leader, emptied := c.Leader(), followers(c)[0]
	c.Run(10 * ms)
	index, term := leader.store.Applied()
	for _, m := range c.Machines {
		m.tainted = true
		m.store.Omit([]store.Omission{{Place: store.Place{Index: index + 1, Term: term, Position: 1}}})
	}
	if err := settle(t, c, leader, putOf(0, 10)); !errors.Is(err, api.ErrSkipped) {
		t.Fatalf("the command gave %v", err)
	}
	if err := settle(t, c, leader, putOf(1, 8<<10)); err != nil { // which makes a checkpoint due
		t.Fatal(err)
	}
	c.Run(time.Second)
	for _, m := range c.Machines {
		m.Kill()
		m.store.Omit(nil)
		m.store.Observe(func(p store.Place, command *api.Command) {
			if command != nil && p.Index == index+1 {
				t.Fatalf("%s ran the command", m.name)
			}
		})
		m.Start()
	}
	within(t, c, 2*time.Second, "the restart", c.Whole)
	emptied.Replace(vfs.NewMem())
	emptied.Start()
	within(t, c, 2*time.Second, "the return", c.Whole)
}
