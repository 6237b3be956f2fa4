package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// A lowered limit leaves the history as an import or a restore may.
func TestAnIdleClusterSoonTrimsAHistoryThatIsFarOverItsLimit(t *testing.T) {
	t.Parallel()
	const revisions, limit = 20_000, 64 << 10
	c := founded(t, Config{Replicas: 1, Limits: replica.DefaultLimits()})
	m := c.Machines[0]
	for range revisions / 100 {
		for key := range 100 {
			offer(c, m, service.Call{Command: putOf(key, 10)})
		}
		c.Run(5 * ms)
	}
	c.Run(time.Second)
	m.Kill()
	c.cfg.Limits.HistoryBytes = limit
	m.Start()
	within(t, c, 5*time.Second, "the restart", c.Whole)
	if m.store.Revision() < revisions {
		t.Fatalf("only %d writes were made", m.store.Revision())
	}
	within(t, c, 3*time.Second, "trimming", func() bool { return m.store.HistoryBytes() < 2*limit })
}
