package client

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// largeFrameBytes is the most of a write's result that the cluster keeps.
	largeFrameBytes = api.MaxBodyBytes
	// arrivalPatience is how often a large answer that is still arriving is looked at.
	arrivalPatience = time.Second
)

// An arrival is a large answer that a link has begun to read.
type arrival struct {
	id          uint64
	began       time.Time
	from, bytes int64 // where it lies in all that the link receives
}

// arrives is told that a large frame has begun. It may be, or hold up, the only copy of a write's result,
// and all that waits behind it makes the replica look slow.
func (r *router) arrives(l *link, answerID uint64, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.closed {
		return
	}
	if r.owesWrite(l) {
		r.policy.Keep(l.endpoint.route, true)
	}
	if answerID != 0 {
		a := &arrival{id: answerID, began: time.Now(), from: l.received.Load(), bytes: int64(bytes)}
		l.arrival = a
		time.AfterFunc(arrivalPatience, func() { r.reviewArrival(l, a) })
	}
}

func (r *router) owesWrite(l *link) bool {
	for _, c := range r.calls {
		if c.class == write && c.route.Awaits(l.endpoint.route) {
			return true
		}
	}
	return false
}

// timeLeft is how long l's arrival will take at its pace so far.
func (l *link) timeLeft(now time.Time) float64 {
	got := max(l.received.Load()-l.arrival.from, 1)
	return now.Sub(l.arrival.began).Seconds() * float64(l.arrival.bytes-got) / float64(got)
}

// reviewArrival closes a link that is bringing an answer which nobody wants, or which another will bring sooner.
// A large read is late and so hedged, and on a narrow link each copy would halve the other's pace.
func (r *router) reviewArrival(l *link, a *arrival) {
	r.mu.Lock()
	defer r.unlock()
	if l.closed || l.arrival != a {
		return
	}
	now, c := time.Now(), r.calls[a.id]
	var sooner *link
	for _, other := range r.links {
		if other != l && other.arrival != nil && other.arrival.id == a.id && other.timeLeft(now) <= l.timeLeft(now) {
			sooner = other
		}
	}
	if c != nil && sooner == nil || l.timeLeft(now) < arrivalPatience.Seconds() || r.owesWrite(l) {
		time.AfterFunc(arrivalPatience, func() { r.reviewArrival(l, a) })
		return
	}
	if c != nil {
		c.arrivesOn = sooner
		r.policy.Keep(sooner.endpoint.route, true)
	}
	r.reset(l)
	r.reroute(now)
}
