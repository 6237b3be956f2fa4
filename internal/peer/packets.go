package peer

import (
	"sync/atomic"
	"syscall"
	"time"
)

// countEvery is the least time between two looks at the kernel's counts for one connection.
const countEvery = 5 * time.Millisecond

// A packetCount adds up a lane's packets over all the connections that it has had.
type packetCount struct{ sent, lost atomic.Uint64 }

// socketCounts are the kernel's for one connection. They wrap around.
type socketCounts struct {
	sent, resent uint32
	needless     uint32 // resent, but the peer said that it had them already
}

// A packetCounter moves one connection's counts into its lane's. Only the lane's sender uses it.
type packetCounter struct {
	total  *packetCount
	socket syscall.RawConn
	at     time.Time
	last   socketCounts
	lost   int64 // not yet added to total; negative if too many were
}

func (c *packetCounter) update(now time.Time) {
	if now.Sub(c.at) < countEvery {
		return
	}
	c.at = now
	if counts, ok := readCounts(c.socket); ok {
		c.add(counts)
	}
}

// add takes a resent packet for lost only at the next look, by when the peer has had time to say
// that it was merely late.
func (c *packetCounter) add(counts socketCounts) {
	c.total.sent.Add(uint64(counts.sent - c.last.sent))
	if c.lost -= int64(counts.needless - c.last.needless); c.lost > 0 {
		c.total.lost.Add(uint64(c.lost))
		c.lost = 0
	}
	c.lost += int64(counts.resent - c.last.resent)
	c.last = counts
}
