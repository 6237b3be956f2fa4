package health

import (
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/internal/uplink"
)

// A full link delays everything, whether it is narrower than the others or all are too narrow for the
// load. What it delivers tells which. Only a leader fills its link, so the others' capacity is known
// only from the times that they led.

const (
	// A link that delivers this share of another's rate counts as its equal.
	equalShare = 0.8
	// A full link that delivers under this share of what it just did has become narrower.
	narrowedShare = 0.6
)

// AtSharedLimit reports whether the verdict against id is only for a link as full as another's would be.
// That is so if it sends about as much as any link here ever has, and another was full at that rate.
func (d *Detector) AtSharedLimit(id uint64) bool {
	m := d.member(id)
	// Late replies are put down to the processor wherever machines pause.
	if r := m.sentence.Resource; r != Network && r != CPU {
		return false
	}
	var best, othersLimit int64
	for _, other := range d.members {
		link := other.testimony.Link
		best = max(best, link.Best)
		if other != m {
			othersLimit = max(othersLimit, link.Limit)
		}
	}
	least := min(m.testimony.Link.Recent, othersLimit)
	return least > 0 && float64(least) >= equalShare*float64(best)
}

// narrowed reports whether a link is full at a rate far below what it has just carried. Load cannot do that.
func narrowed(link uplink.Figures) bool {
	return link.Full > 0 && float64(link.Full) < narrowedShare*float64(link.Recent)
}

// An accusation carries a rate as the time to send a megabyte.
func timeAMegabyte(bytesASecond int64) time.Duration {
	return time.Duration(1e6 / float64(bytesASecond) * float64(time.Second))
}

func rateText(aMegabyte time.Duration) string {
	return fmt.Sprintf("%.0f Mbit/s", 8/max(aMegabyte, 1).Seconds())
}
