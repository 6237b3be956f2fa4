package relay

import (
	"time"

	"github.com/quarrystone/steadyhand/api/dial"
)

// A call whose request or answer is large is late because of its size, and on a narrow link each further copy
// would only slow the first. The rule and its figures are the Go client's.

const (
	// largeBytes is the least request or answer whose transfer is followed.
	largeBytes = 64 << 10
	// A transfer that has not moved for stalledAfter no longer puts off a hedge.
	stalledAfter = 100 * time.Millisecond
	// A hedge on a link that has taken narrowAfter over an answer asks not to be sent a large one. The first copy then has
	// stalledAfter to begin, which at most doubles the time of a call whose hedge was needed.
	narrowAfter = stalledAfter
)

// An upload is a call's latest copy, if that is large.
type upload struct {
	link      *link
	end       int64 // in all that the link sends
	delivered int64 // of all that, when last looked at
	stallsAt  time.Duration
}

// delivered returns about how much of all that was queued on l has reached the voter.
func (l *link) delivered() int64 {
	written := l.written.Load()
	if socket := l.socket.Load(); socket != nil {
		written -= int64(dial.UnackedBytes(*socket))
	}
	return written
}

// inTransit returns until when c is not to be hedged, since its request or its answer is moving.
func (r *Relay) inTransit(c *call) (until time.Duration) {
	if u := &c.upload; u.link != nil && !u.link.closed && c.route.Awaits(u.link.voter.route) {
		if delivered := min(u.link.delivered(), u.end); delivered != u.delivered {
			if delivered < u.end || u.stallsAt != 0 { // or else the link is not what it waits for
				u.stallsAt = r.clock() + stalledAfter
			}
			u.delivered = delivered
		}
		until = u.stallsAt
	}
	until = max(until, c.largeBy)
	for _, v := range r.voters {
		if l := v.link; l != nil && l.brings(c) {
			until = max(until, l.lastHeard()+stalledAfter)
		}
	}
	return until
}

// brings reports whether the answer that l is reading is c's, or one behind which c's large answer waits.
func (l *link) brings(c *call) bool {
	arriving := l.arriving.Load()
	return arriving == c.id || arriving != 0 && c.largeBy != 0 && c.route.Awaits(l.voter.route)
}
