// Package fanout takes the fan-out of writes off the leader's link. A frontend sends a copy of its batch to each
// follower, the leader's BatchStripper leaves those bytes out of its appends, and each follower's BatchRestorer puts them back.
// Standbys get copies too, and the followers that feed them use a BatchStripper in the same way.
//
//   - It only saves traffic. Raft sees the appends that the leader made, in their order, or else loses them.
//   - No append waits for a frontend. A follower that lacks a batch asks the leader at once.
//   - There is no mode to agree on. A frontend decides for each batch, by its size.
//
// The package does no I/O and reads no clock.
package fanout

import (
	"cmp"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// ModestLink, in bytes a second, is taken for a link whose rate is not given. A link shows its rate
// only once it is full, and clients are waiting by then (journal/fan-out.md).
const ModestLink = 500e6 / 8

// narrowLasts is how long a link is spared its copies. It looks well as soon as they stop.
const narrowLasts = 30 * time.Second

// overhead is about what a remembered batch or append costs in memory beyond its data.
const overhead = 128

// A Checksum returns the CRC-32C of an entry's data.
type Checksum func(data []byte) uint32

// LeastBytes is the size from which a batch is copied. Smaller ones are not worth the packets: if every follower
// forwarded one in each spacing, the leader would pass them all on with half of its link.
func LeastBytes(linkBytesASecond int64, spacing time.Duration, followers int) int {
	link := float64(cmp.Or(linkBytesASecond, ModestLink))
	return int(link / 2 * spacing.Seconds() / float64(followers*followers))
}

// MostBytes is the size up to which a batch is copied, given the most that links have been seen to carry. The copies
// of a larger one would take so long that the leader would be asked for them too.
func MostBytes(carriedBytesASecond int64, followers int) int {
	const anyLinkCarries, copiesTake = 64 << 10, 100 * time.Millisecond
	return max(anyLinkCarries, int(float64(carriedBytesASecond)*copiesTake.Seconds())/followers)
}

// HasGaps reports whether batches have been left out of an entry.
func HasGaps(e *wire.LogEntry) bool { return len(e.Gaps) > 0 }

func gapID(g *wire.Gap) wire.BatchID {
	return wire.BatchID{Incarnation: g.Incarnation, Number: g.Number}
}
