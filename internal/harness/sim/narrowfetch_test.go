package sim

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// The writes take two thirds of the link, so it cannot catch up if the large ones cross twice.
func TestAFollowerOnANarrowLinkCatchesUpAmidLargeAndSmallEntries(t *testing.T) {
	t.Parallel()
	if err := catchUpOnANarrowLink(t, 12<<10, 20<<10); err != nil {
		t.Fatal(err)
	}
}

func TestAFollowerOnANarrowLinkCatchesUpAmidSmallerEntries(t *testing.T) {
	t.Parallel()
	if err := catchUpOnANarrowLink(t, 1<<10, 2<<10); err != nil {
		t.Fatal(err)
	}
}

func catchUpOnANarrowLink(t *testing.T, valueBytes int, bytesASecond int) error {
	cfg := smallPieces(3, 0)
	cfg.Limits.RetainedLogBytes = 8 << 20
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	write := func() {
		offer(c, leader, service.Call{Command: putOf(0, valueBytes)})
		for range 4 {
			c.Run(250 * ms)
			offer(c, leader, service.Call{Command: putOf(1, 10)})
		}
	}
	m.BytesASecond = bytesASecond
	m.Kill()
	for range 6 {
		write()
	}
	m.Start()
	for range 30 {
		if write(); m.Status().Serving && m.Status().Applied+10 >= leader.Status().Applied {
			return nil
		}
	}
	return fmt.Errorf("it has applied %d of %d", m.Status().Applied, leader.Status().Applied)
}
