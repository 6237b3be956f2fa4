package routing

import (
	"math"
	"slices"
	"time"
)

const (
	// Fewer unanswered calls than this hide no renewal for long.
	backlogCalls = 4
	// probeAfter is how long a connection may go without a sign that it is read. A probe may take as long again, beside its distance.
	probeAfter = 200 * time.Millisecond
	// probeRest follows a prompt echo, so that slow disks cause few probes.
	probeRest = 500 * time.Millisecond
)

// ProbeID is the ID under which an owner sends a probe. It is no call's.
const ProbeID = math.MaxUint64

// A reading follows how far a replica has read one connection.
//
// A connection is read in order, so a renewal waits for all that was sent before it. While a replica is behind, other calls therefore wait
// in the client, where renewals can pass them. That costs them little, since they would have waited in the socket.
// Late answers do not show this, for they may be waiting for a disk. A probe does, which is echoed as soon as it is read.
type reading struct {
	busySince time.Duration // it has had unanswered calls since then
	trustedTo time.Duration // it has been seen to keep up, which is believed until then
	askedAt   time.Duration // see ask
	doubtedTo time.Duration // likewise for an echo that came late

	probeDue, probing bool
	probedAt          time.Duration
	holdsBack         bool // some call

	timeAt time.Duration // when to probe it for its round trip, or zero; see Delivered
	timed  bool          // the probe that is out is for that
	survey survey
}

// Behind reports whether calls other than renewals should not be sent to e. A plan says when that may have changed.
// While no connection is seen to be read, doubt of one counts against all, or the backlog would only be thrown at the next.
// It is only for an owner that sends the plans' probes.
func (r *Router[T]) Behind(e *Endpoint[T], now time.Duration) bool {
	g := &e.reading
	if e.outstanding == 0 {
		return false
	}
	behind := r.ignores(e, now)
	if !behind && now >= g.trustedTo {
		isDoubted := func(e *Endpoint[T]) bool { return now < e.reading.doubtedTo || r.probeIsLate(&e.reading, now) }
		isInDoubt := func(e *Endpoint[T]) bool { return isDoubted(e) || r.ignores(e, now) }
		noneIsRead := now >= r.trustedTo+probeAfter
		behind = e.outstanding >= backlogCalls && isDoubted(e) || noneIsRead && slices.ContainsFunc(r.connected, isInDoubt)
		if behind || e.outstanding >= backlogCalls && now >= g.busySince+probeAfter {
			r.probeInTurn(g, now)
		}
	}
	g.holdsBack = g.holdsBack || behind
	return behind
}

// ask records that e has been sent a ping or a hedge, to which a replica responds as soon as it has read it.
func (e *Endpoint[T]) ask(now time.Duration) {
	if e.heardAt >= e.reading.askedAt {
		e.reading.askedAt = now
	}
}

// ignores reports whether nothing at all has come from e since it was asked, although something should have.
// That needs no probe, and so shows a flood in its first moments.
func (r *Router[T]) ignores(e *Endpoint[T], now time.Duration) bool {
	return e.heardAt < e.reading.askedAt && now >= e.reading.askedAt+minHedgeDelay+r.distance
}

// NoneResponds reports whether every connection has left a ping or a hedge unanswered for probeAfter. Once one has, the next plan
// pings the others, unless they have been heard lately.
func (r *Router[T]) NoneResponds(now time.Duration) bool {
	isMute := func(e *Endpoint[T]) bool { return r.ignores(e, now-probeAfter) }
	if !slices.ContainsFunc(r.connected, isMute) {
		return false
	}
	all := true
	for _, e := range r.connected {
		if now >= e.heardAt+probeAfter {
			r.ping(e, now)
		}
		all = all && isMute(e)
	}
	return all
}

// probe has the next plan send one, unless one is out.
func (r *Router[T]) probe(g *reading, now time.Duration) {
	if !g.probing {
		g.probeDue, g.probing = true, true
		g.probedAt = now
		r.due = 0
	}
}

// A probeTurn lets Behind have one probe out at a time. A probe costs a flooded replica as much as a call, and
// one echo is enough to end the doubt of all. The turn ends with any echo, or after probeRest.
type probeTurn struct {
	endsAt  time.Duration
	awaited bool // by another connection
}

func (r *Router[T]) probeInTurn(g *reading, now time.Duration) {
	switch {
	case g.probing:
	case r.pending(r.probeTurn.endsAt, now):
		r.probeTurn.awaited = true
	default:
		r.probeTurn.endsAt = now + probeRest
		r.probe(g, now)
	}
}

// passProbeTurn is part of a plan. Routing the calls again causes the next probe.
func (r *Router[T]) passProbeTurn(now time.Duration) {
	if t := &r.probeTurn; t.awaited && !r.pending(t.endsAt, now) {
		t.awaited, r.ranksChanged = false, true
	}
}

func (r *Router[T]) probeIsLate(g *reading, now time.Duration) bool {
	return g.probing && now >= g.probedAt+probeAfter+2*r.distance
}

// noteRead is told of a copy that has had an answer.
func (r *Router[T]) noteRead(g *reading, sentAt, now time.Duration) {
	if took := max(now-sentAt, 1); r.distance == 0 || took < r.distance {
		r.distance = took
	}
	if until := sentAt + probeAfter; now < until {
		r.trust(g, until)
	}
}

// Echoed records the answer to a probe.
func (r *Router[T]) Echoed(e *Endpoint[T], now time.Duration) {
	g := &e.reading
	r.Heard(e, now)
	if r.probeIsLate(g, now) {
		g.doubtedTo = now + windowLasts
	} else {
		r.trust(g, now+probeRest)
	}
	g.probing, r.probeTurn.endsAt = false, now
	if r.probeTurn.awaited {
		r.due = 0
	}
	r.surveyEcho(e, now)
	r.timeEcho(e, now)
	r.release(g) // Those that must still wait cause another probe.
}

func (r *Router[T]) trust(g *reading, until time.Duration) {
	g.trustedTo = max(g.trustedTo, until)
	r.trustedTo = max(r.trustedTo, until)
	g.doubtedTo = 0
	r.release(g)
}

// release has the calls routed again, if any has been held back.
func (r *Router[T]) release(g *reading) {
	if g.holdsBack {
		g.holdsBack = false
		r.ranksChanged = true
		r.due = 0
	}
}
