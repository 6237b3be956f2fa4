package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// More than a chunk is written while a job goes to the donor's state loop and back.
func TestACopyOutrunsTheWritesThoughItsDonorIsBusy(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(3, 0)
	cfg.StateDelay, cfg.Limits.CatchUpTailBytes = 4*ms, 1<<20
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	writeFor := func(d time.Duration, done func() bool) {
		for i, end := 0, c.Now()+d; c.Now() < end && !done(); i++ {
			offer(c, leader, service.Call{Command: putOf(i%500, 3000)})
			c.Run(2 * ms)
		}
	}
	m.Kill()
	writeFor(2*time.Second, never)
	m.Start()
	writeFor(8*time.Second, func() bool { return m.Status().Serving })
	if !m.Status().Serving || c.Reached["state copied"] == 0 {
		t.Fatalf("it does not serve after %d copies%s", c.Reached["state copied"], c.describe())
	}
}
