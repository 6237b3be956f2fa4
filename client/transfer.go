package client

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/routing"
)

// A call whose request or answer is large is late because of its size, and on a narrow link each further copy
// would only slow the first.

const (
	// A transfer that has not moved for stalledAfter no longer puts off a hedge.
	stalledAfter = 100 * time.Millisecond
	// An answer that is still arriving is checked every reviewEvery. One that is not needed is
	// worth its connection if it has under shortRest to go.
	reviewEvery = 200 * time.Millisecond
	shortRest   = 500 * time.Millisecond
	// A link that has been abandoned is closed after abandonedSilence.
	abandonedSilence = 5 * time.Second
)

// An upload is a call's latest copy, if that is large.
type upload struct {
	link *link
	routing.Upload
}

// delivered returns about how much of all that was queued on l has reached the other end.
func (l *link) delivered() int64 {
	return l.queued - int64(l.unsentBytes) + l.written.Load() - int64(l.eager.unackedBytes())
}

// inTransit returns until when c is not to be hedged, since its request or its answer is moving.
func (p *pool) inTransit(c *call, now time.Time) (until time.Time) {
	if u := &c.upload; u.link != nil && !u.link.closed && c.route.Awaits(u.link.endpoint.route) {
		if movedAt, moved := u.MovedAt(u.link.delivered(), p.clock.read(now)); moved {
			until = p.clock.timeOf(movedAt)
		}
		c.route.NoteUpload(&u.Upload)
	}
	for _, l := range p.links {
		if heard := p.clock.timeOf(time.Duration(l.heard.Load())); l.arrival != nil && l.arrival.id == c.id && heard.After(until) {
			until = heard
		}
	}
	return until.Add(stalledAfter)
}

// An arrival is a large answer that a link has begun to read.
type arrival struct {
	id          uint64
	began       time.Time
	from, bytes int64 // where it lies in all that the link receives
}

// arrives is told that a large frame has begun.
func (r *router) arrives(l *link, answerID uint64, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.closed {
		return
	}
	if answerID != 0 {
		a := &arrival{id: answerID, began: time.Now(), from: l.received.Load(), bytes: int64(bytes)}
		l.arrival = a
		time.AfterFunc(reviewEvery, func() { r.reviewArrival(l, a) })
	}
}

// mayReturnKeys reports whether the cluster may be unable to keep a write's result for a retry.
func mayReturnKeys(c *api.Command) bool {
	switch c.Op {
	case api.Op_OP_PUT:
		return hasField(c.Body, etcdfield.PutPrevKV)
	case api.Op_OP_DELETE_RANGE:
		return hasField(c.Body, etcdfield.DeletePrevKV)
	}
	return c.Op == api.Op_OP_TXN
}

func hasField(message []byte, field protowire.Number) bool {
	for len(message) > 0 {
		number, _, n := protowire.ConsumeField(message)
		if n < 0 || number == field {
			return true
		}
		message = message[n:]
	}
	return false
}

// bringsUnwanted reports whether l has long to go on an answer whose call has ended. It is about to be
// closed, which a new write must not prevent.
func (r *router) bringsUnwanted(l *link, now time.Time) bool {
	a := l.arrival
	return a != nil && r.calls.byID[a.id] == nil && now.Sub(a.began) >= reviewEvery && l.timeLeft(now) >= shortRest.Seconds()
}

// timeLeft is how long l's arrival will take at its pace so far.
func (l *link) timeLeft(now time.Time) float64 {
	got := max(l.received.Load()-l.arrival.from, 1)
	return now.Sub(l.arrival.began).Seconds() * float64(l.arrival.bytes-got) / float64(got)
}

// reviewArrival closes a link that is bringing an answer which nobody wants, or which another will bring sooner.
func (r *router) reviewArrival(l *link, a *arrival) {
	r.mu.Lock()
	defer r.unlock()
	if l.closed || l.arrival != a {
		return
	}
	now, c := time.Now(), r.calls.byID[a.id]
	var sooner *link
	for _, other := range r.pool.links {
		if other != l && other.arrival != nil && other.arrival.id == a.id && other.timeLeft(now) <= l.timeLeft(now) {
			sooner = other
		}
	}
	if c != nil && (sooner == nil || r.calls.owesWrite(l)) || l.timeLeft(now) < shortRest.Seconds() {
		time.AfterFunc(reviewEvery, func() { r.reviewArrival(l, a) })
		return
	}
	if c != nil {
		c.arrivesOn = sooner
		r.policy.Retain(&c.route)
	}
	r.policy.Reset(l.endpoint.route)
	r.abandonTransfer(l)
	r.reroute(now)
}

// abandonTransfer is drop for a link that works, and so may have a write's only result: the cluster keeps no large one, and not
// all of a burst's. Its calls are sent again on another, but it is read for as long as such a write waits.
func (r *router) abandonTransfer(l *link) {
	for _, c := range r.calls.byID {
		if c.class == write && c.route.Awaited(l.endpoint.route) && mayReturnKeys(&c.command) {
			c.abandonedOn = append(c.abandonedOn, l)
		}
	}
	l.release() // They may have been gathered.
	r.pool.unlist(l)
	r.reviewAbandoned(l)
}

// reviewAbandoned closes l once no write waits for it, or it has fallen silent.
func (r *router) reviewAbandoned(l *link) {
	now := r.clock.read(time.Now())
	_, unread := l.unreadFor(now)
	alive := unread || now-time.Duration(l.heard.Load()) < abandonedSilence
	awaited := false
	for _, c := range r.calls.byID {
		if !alive {
			r.stopAwaiting(c, l)
		}
		awaited = awaited || slices.Contains(c.abandonedOn, l)
	}
	if !awaited {
		l.cancel()
		return
	}
	time.AfterFunc(reviewEvery, func() {
		r.mu.Lock()
		defer r.unlock()
		r.reviewAbandoned(l)
	})
}

// fetchFromAbandoned is for a write whose result the cluster has not kept. If that waits on a link which has been abandoned,
// the same replica can send it on a new one.
func (r *router) fetchFromAbandoned(c *call, now time.Time) {
	if c.fetched || len(c.abandonedOn) == 0 || c.route.Copies() > 0 || c.history.Differs(r.pool.history) {
		return
	}
	to, _ := r.policy.Route(&c.route, r.clock.read(now), func(e *route) bool {
		return !e.Value.link.full() && slices.ContainsFunc(c.abandonedOn, func(l *link) bool { return l.endpoint == e.Value })
	})
	if to != nil {
		c.fetched = true
		r.send(c, to.Value.link, now)
		to.Value.link.release()
	}
}

// stopAwaiting reports whether c was waiting for l, which has been abandoned.
func (r *router) stopAwaiting(c *call, l *link) bool {
	i := slices.Index(c.abandonedOn, l)
	if i >= 0 {
		c.abandonedOn = slices.Delete(c.abandonedOn, i, i+1)
		r.scheduler.reschedule(c)
	}
	return i >= 0
}

// answeredOnAbandoned takes a final answer from a link that has been abandoned. Any other is left to the call's later copies.
func (r *router) answeredOnAbandoned(l *link, a *api.Answer, frames *api.FrameReader) {
	c := r.calls.byID[a.Id]
	if c == nil || c.done || !r.stopAwaiting(c, l) || l.notice.History().Differs(r.pool.history) {
		return
	}
	if c.MayRun = true; c.Judge(a, c.route.Copies()).Ends() {
		r.finish(c, l, a, frames, time.Now())
	}
}
