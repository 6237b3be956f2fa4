package routing

import (
	"slices"
	"time"
)

// Races need calls. So a connection that brings events, and has had no call, is timed by a probe now and then. If
// that is late, all the connections are probed at once, and each is penalized by what it took beyond the first.

const (
	// A connection is timed after between half of timeEvery and all of it, since a fleet gets its events together.
	timeEvery = 2 * time.Second
	// The usual round trip grows at most so many times with each probe.
	roundTripGrowth = 4
)

// timing is the part of a router that compares round trips.
type timing struct {
	roundTrip  time.Duration // the usual one, or zero
	comparedAt time.Duration // when all were last probed at once
	firstEcho  time.Duration // how long the quickest of those took, or Never until one is back
}

// Delivered records that e has brought an event. It is only for an owner that sends the plans' probes.
func (r *Router[T]) Delivered(e *Endpoint[T], now time.Duration) {
	if g := &e.reading; g.timeAt == 0 && (e.usedAt == 0 || now >= e.usedAt+timeEvery) && len(r.endpoints) > 1 {
		g.timeAt = now + r.jitter(timeEvery)
		r.pending(g.timeAt, now)
	}
}

// timeIfDue is part of a plan.
func (r *Router[T]) timeIfDue(e *Endpoint[T], now time.Duration) {
	if g := &e.reading; g.timeAt != 0 && !r.pending(g.timeAt, now) {
		g.timeAt, g.timed = 0, true
		r.probe(g, now)
	}
}

// timeEcho is told of every echo.
func (r *Router[T]) timeEcho(e *Endpoint[T], now time.Duration) {
	g := &e.reading
	took, timed := now-g.probedAt, g.timed
	late := took >= scale(r.roundTrip, lateFactor)+minHedgeDelay
	gross := took >= scale(r.roundTrip, lateFactor)+slowUnits*r.unit()
	g.timed = false
	switch compared := g.probedAt == r.comparedAt; {
	case compared && r.firstEcho != Never:
		r.penalizeEcho(e, took-2*r.firstEcho, now)
		return
	case compared:
		if r.firstEcho = took; gross { // All that the client has may be slow.
			r.considerSpare(now + 1)
		}
	case !timed:
		return
	case late || r.extra > 0: // By the time that a spare is connected, the lateness may have become usual.
		r.comparedAt, r.firstEcho = now, Never
		for _, each := range r.connected {
			r.probe(&each.reading, now)
		}
		return
	}
	r.roundTrip = min(took, roundTripGrowth*max(r.roundTrip, time.Millisecond))
}

func (r *Router[T]) penalizeEcho(e *Endpoint[T], lag, now time.Duration) {
	if lag <= 0 {
		return
	}
	r.decay(now)
	e.penalty += lag
	r.due = 0
	if r.reputation(e, now) == Slow { // The penalty will fade, and only late events could renew it. So e becomes the last choice.
		at := slices.Index(r.endpoints, e)
		r.endpoints = append(slices.Delete(r.endpoints, at, at+1), e)
	}
}
