package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/routing"
)

// A call whose request or answer is large is late because of its size, and on a narrow link each further copy
// would only slow the first. So none is sent while bytes move. A call may have been hedged before its answer is known
// to be large, so a voter only offers an answer that would keep its link busy, and the relay takes one at a time.

// A meter is a link's estimate. Its reader measures the rate, by large frames, and the loop the round trip.
type meter struct {
	mu       sync.Mutex
	estimate netpath.Estimate
}

// carried takes a large frame as having come evenly. After a loss, TCP hands over at once all that came behind it,
// which would pass for a wide link.
func (m *meter) carried(bytes int, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.estimate.Resume(0)
	pieces := bytes / routing.LargeBytes
	for i := 1; i <= pieces; i++ {
		m.estimate.Carried(bytes/pieces, took*time.Duration(i)/time.Duration(pieces))
	}
}

// timed takes how long a call took, which is at least a round trip.
func (m *meter) timed(took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.estimate.Timed(took, true, 0)
}

// timeout is how long to wait for the next byte.
func (m *meter) timeout() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.estimate.Timeout()
}

// promptBytes is the largest answer that is sent without an offer: what the link is known to carry within its timeout.
func (m *meter) promptBytes() uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	bytes := m.estimate.Rate() * m.estimate.Timeout().Seconds()
	return uint32(min(max(bytes, routing.LargeBytes), api.MaxBodyBytes))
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
	if l := c.uploadOn; l != nil && !l.closed && c.route.Awaits(l.voter.route) {
		if movedAt, moved := c.upload.MovedAt(l.delivered(), r.clock()); moved {
			until = movedAt + l.meter.timeout()
		}
		c.route.NoteUpload(&c.upload)
	}
	for _, v := range r.voters { // A side link that is busy may starve the pings on its main link.
		if l := v.link; c.lane == largeReadLane && l != nil && l.side != nil && l.side.arriving.Load() != 0 && c.route.Awaits(v.route) {
			until = max(until, l.side.lastHeard()+l.meter.timeout())
		}
	}
	return max(until, r.answerMovesUntil(c))
}

// answerMovesUntil returns when c's answer will have stalled, unless more comes. One that has been taken may be behind
// other large ones, on any link: they probably share the narrow place, where one connection can starve another for a while.
func (r *Relay) answerMovesUntil(c *call) (until time.Duration) {
	taken := c.offers.taken
	isTaken := taken != nil && !taken.closed && taken.voter.route.State() < routing.Silent
	if isTaken {
		until = c.offers.takenAt + taken.meter.timeout()
	}
	for _, v := range r.voters {
		l := v.link
		if l == nil {
			continue
		}
		switch arriving, heard := l.arriving.Load(), l.lastHeard(); {
		case arriving != 0 && isTaken:
			// Starting again would lose the time that it has had. A loss on a narrow link takes long to mend, too.
			until = max(until, heard+l.meter.timeout()+heard-c.offers.takenAt)
		case arriving == c.id:
			until = max(until, heard+l.meter.timeout())
		}
	}
	return until
}

// offers are the links whose voters have a call's answer ready. Each must be told to send it, or to forgo it.
type offers struct {
	open    []*link
	taken   *link // the last that was told to send it, until it has
	takenAt time.Duration
}

func (r *Relay) offered(l *link, id uint64) {
	c := r.calls[id]
	if c == nil {
		l.enqueue(api.Kind_KIND_FORGO, &api.Request{Id: id})
		return
	}
	c.offers.open = append(c.offers.open, l)
	r.forward(c)
}

// awaitsOffer takes an offer unless the answer is coming already, and reports whether that leaves nothing to do for c.
func (r *Relay) awaitsOffer(c *call) bool {
	o := &c.offers
	o.open = slices.DeleteFunc(o.open, func(l *link) bool { return l.closed })
	if len(o.open) == 0 {
		return false
	}
	best := max(slices.IndexFunc(o.open, r.suitable), 0)
	// Only the cluster's verdict counts. The relay's own is against any link that is busy with a large answer.
	isBetter := o.taken != nil && slices.Contains(o.open[best].notice.Slow, o.taken.notice.MemberId)
	if isBetter || r.clock() >= r.answerMovesUntil(c) {
		o.taken, o.takenAt = o.open[best], r.clock()
		o.open = slices.Delete(o.open, best, best+1)
		o.taken.enqueue(api.Kind_KIND_TAKE, &api.Request{Id: c.id})
	}
	c.lookAt = r.answerMovesUntil(c)
	r.lookAt = min(r.lookAt, c.lookAt)
	return true
}

func (c *call) forgoOffers() {
	for _, l := range c.offers.open {
		l.enqueue(api.Kind_KIND_FORGO, &api.Request{Id: c.id})
	}
}
