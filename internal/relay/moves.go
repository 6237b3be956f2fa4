package relay

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// This file decides which voter has each feed. A feed that none will take waits.

const (
	// probeQuiet is how long a feed may be quiet before it asks for progress. Under heavy writes
	// history holds only seconds, and the feed should be within it when it has to move.
	probeQuiet = 2 * time.Second
	// A feed stays away from the voters that have turned it away for shortShun, or for longShun if another has taken it.
	shortShun = 500 * time.Millisecond
	longShun  = 5 * time.Second
	// strandedAfter is how long a relay may reach no voter before it lets go of the clients that can do better elsewhere.
	strandedAfter = 2 * time.Second
)

// linkFor returns the best link that f does not shun, or nil. A slow voter is better than one without room.
func (r *Relay) linkFor(f *feed) (best *link) {
	for _, v := range r.voters {
		l := v.link
		if l == nil || l.state() >= routing.Silent || slices.Contains(f.shunned, l) {
			continue
		}
		if best == nil || l.state() < best.state() || l.state() == best.state() && l.feeds < best.feeds {
			best = l
		}
	}
	return best
}

// open gives f a stream at a voter, if one will do.
func (f *feed) open() {
	r := f.relay
	l := r.linkFor(f)
	if l == nil {
		return
	}
	r.lastID++
	f.link, f.id, f.freshAt, r.linked[r.lastID] = l, r.lastID, r.now, f
	l.feeds++
	l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Open: true, Credential: f.credential, Receipt: r.receiptFor(f.credential, api.Scope{})})
	for _, w := range f.watches {
		if !w.ended {
			f.moving = append(f.moving, w)
		}
	}
}

// shut closes the stream at the voter, and takes back what that has not answered.
func (f *feed) shut() {
	if f.link == nil {
		return
	}
	delete(f.relay.linked, f.id)
	f.link.feeds--
	f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Close: true})
	var unanswered []request
	for _, w := range f.creating {
		if !w.created {
			unanswered = append(unanswered, request{create: w})
		}
	}
	for len(f.held) > 0 {
		f.takeHeld()
	}
	f.queue, f.asking = append(unanswered, f.queue...), append(f.answering, f.asking...)
	f.link, f.moving, f.creating, f.answering, f.probing, f.consumed = nil, nil, nil, nil, false, 0
}

// part leaves the voter. The rest of a response in fragments could come from no other.
func (f *feed) part() {
	if f.shut(); f.fragmenting != nil {
		f.leave(api.ErrNotServing)
	}
}

func (f *feed) leave(err error) {
	for s := range f.streams {
		s.leave(err)
	}
}

// ended handles the end of the stream at the voter.
func (f *feed) ended(err error) {
	switch status.Code(err) {
	case codes.Unavailable:
		f.turnedAway(err, false)
	case codes.ResourceExhausted:
		f.turnedAway(err, len(f.watches) == 0)
	default:
		f.leave(err)
	}
}

// turnedAway tries another voter. If none is left, a final error goes to the clients, and otherwise f waits.
// One without a leader does not count, since it may never learn why the others refuse.
func (f *feed) turnedAway(err error, final bool) {
	f.shunned, f.shunnedAt = append(f.shunned, f.link), f.relay.now
	f.part()
	if other := f.relay.linkFor(f); final && (other == nil || other.state() >= routing.Leaderless) {
		f.leave(err)
	}
	f.proceed()
}

// relocate leaves a voter that has gone, or for a better one.
func (f *feed) relocate() {
	r, l := f.relay, f.link
	switch {
	case l == nil:
	case r.suitable(l):
		return
	case l.closed:
		f.part()
	case f.fragmenting == nil:
		if other := r.linkFor(f); other != nil && other.state() < l.state() {
			f.part()
		}
	}
	f.proceed()
}

func (r *Relay) moveFeeds() {
	for f := range r.feeds {
		f.relocate()
	}
}

// endFeeds is for when no watch can go on.
func (r *Relay) endFeeds() {
	for f := range r.feeds {
		for s := range f.streams {
			s.end(api.ErrNotServing)
		}
	}
	r.parted = parted{}
}

// tendFeeds finds the feeds their voters, keeps their places fresh, and merges those that are alike.
func (r *Relay) tendFeeds() {
	if r.policy.Best() < routing.Silent {
		r.servedAt = r.now
	}
	stranded := r.now.Sub(r.servedAt) > strandedAfter
	cutOff := r.cutOff()
	r.tendParted()
	for f := range r.feeds {
		if f.shunned != nil {
			f.forgive()
		}
		// A voter that is cut off before f's place answers no probe, which a stream awaits before it is sent elsewhere.
		if stranded || cutOff && f.probing && r.now.Sub(f.freshAt) > probeQuiet+strandedAfter {
			f.letGo()
		}
		if f.relocate(); len(f.streams) == 0 {
			continue
		}
		if r.now.Sub(f.freshAt) > probeQuiet {
			f.probe()
		}
		if !f.offered {
			f.merge()
		}
	}
}

// forgive lets f try again the voters that have turned it away, once it has stayed away for long enough.
func (f *feed) forgive() {
	if since := f.relay.now.Sub(f.shunnedAt); f.link == nil && since > shortShun || len(f.creating) == 0 && since > longShun {
		f.shunned = nil
	}
}

// letGo ends the streams that lose nothing by it: those still waiting for a first watch, and those whose clients resume.
func (f *feed) letGo() {
	for s := range f.streams {
		if s.resumes() && !s.full || len(f.watches) == 0 && len(f.queue) > 0 {
			s.leave(api.ErrNotServing)
		}
	}
}
