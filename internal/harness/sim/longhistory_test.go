package sim

import (
	"testing"
	"time"
)

// A base holds the history, which here is far larger than the keys and the longest log together. Writing it again
// and again would leave every replica's checkpoint overdue, so that each in turn was unfit to lead.
func TestALongHistoryDoesNotMakeEveryCheckpointABase(t *testing.T) {
	t.Parallel()
	cfg := tight()
	cfg.Replicas, cfg.Fsync = 3, 10*ms
	cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 32<<10, 32<<10
	cfg.Limits.HistoryBytes = 1 << 20
	c := founded(t, cfg)
	within(t, c, time.Minute, "filling the history", func() bool { return c.Machines[0].store.HistoryBytes() > 900<<10 })
	clear(c.Reached)
	c.Run(10 * time.Second)
	bases, increments := c.Reached["checkpoint written, base=true"], c.Reached["checkpoint written, base=false"]
	if increments <= bases {
		t.Errorf("%d bases and %d increments were written", bases, increments)
	}
	c.Finish()
}
