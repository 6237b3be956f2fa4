package sim

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/service"
)

// The writes take two thirds of the link, so it cannot catch up if the large ones cross twice.
func TestAFollowerOnANarrowLinkCatchesUpAmidLargeAndSmallEntries(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(3, 0)
	cfg.Limits.TailBytes = 8 << 20
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	write := func() {
		offer(c, leader, service.Call{Command: putOf(0, 12<<10)})
		for range 4 {
			c.Run(250 * ms)
			offer(c, leader, service.Call{Command: putOf(1, 10)})
		}
	}
	m.BytesASecond = 20 << 10
	m.Kill()
	for range 6 {
		write()
	}
	m.Start()
	for range 30 {
		if write(); m.Status().Serving && m.Status().Applied+10 >= leader.Status().Applied {
			return
		}
	}
	t.Fatalf("it has applied %d of %d", m.Status().Applied, leader.Status().Applied)
}
