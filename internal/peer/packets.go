package peer

import (
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// countEvery is the least time between two looks at the kernel's counts for one connection.
	countEvery = 5 * time.Millisecond
	// If one packet in a thousand is lost, CUBIC's window stays near 56 KB. With lossTimeout losses in each lossSpan
	// it stays near 180 KB. From farRoundTrip on, that is less than a busy log needs.
	lossTimeout  = 3
	lossSpan     = 30_000
	farRoundTrip = 10 * time.Millisecond
)

// A packetCount adds up a lane's packets over all the connections that it has had.
type packetCount struct{ sent, lost atomic.Uint64 }

// socketCounts are the kernel's for one connection. They wrap around.
type socketCounts struct {
	sent, resent uint32
	needless     uint32 // resent, but the peer said that it had them already

	roundTrip time.Duration // the least
	waiting   bool          // there are bytes that TCP may not send yet
}

// heldBackByLoss reports whether the connection would do better with BBR. Others keep CUBIC, since BBR all but
// stops for 200 ms in every ten seconds. See journal/bugs/b1540-far-and-lossy.md.
func (c *packetCounter) heldBackByLoss(counts socketCounts) bool {
	if counts.sent-c.spanFrom.sent > lossSpan {
		c.spanFrom = counts
	}
	lost := int32(counts.resent - c.spanFrom.resent - (counts.needless - c.spanFrom.needless))
	return counts.waiting && counts.roundTrip >= farRoundTrip && lost >= lossTimeout
}

// A packetCounter moves one connection's counts into its lane's. Only the lane's sender uses it.
type packetCounter struct {
	total  *packetCount
	socket syscall.RawConn
	at     time.Time
	last   socketCounts
	lost   int64 // not yet added to total; negative if too many were

	spanFrom    socketCounts
	ignoresLoss bool
}

func (c *packetCounter) update(now time.Time) {
	if now.Sub(c.at) < countEvery {
		return
	}
	c.at = now
	if counts, ok := readCounts(c.socket); ok {
		c.add(counts)
		if !c.ignoresLoss && c.heldBackByLoss(counts) {
			ignoreLoss(c.socket)
			c.ignoresLoss = true
		}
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
