package routing

import (
	"cmp"
	"slices"
	"time"
)

// Races and verdicts miss a replica that is late only to its clients, if that is too mild to cause a hedge, or if the client's
// other replica is as late. So a connection whose answers stay late is surveyed by a few probes. The quickest shows what the way alone takes:
// a pause or a busy disk holds up only some of them, or none. A replica whose way adds more than a whole call used to take is Slow.

const (
	// Answers must be late for surveyAfter, since probes would prolong a brief overload of the client itself.
	surveyAfter = time.Second
	surveyLasts = time.Second
	surveyGap   = 250 * time.Millisecond // at least, from one probe to the next
	// wayLasts is how long a way is believed without news. So a far replica is dialled at most so often.
	wayLasts = maxRebalanceDelay
	// A far replica that stays connected is probed every recheckAfter.
	recheckAfter = minRebalanceDelay
	// If most echoes are within steadyFactor of the quickest, they have met a long way, and not a queue.
	steadyFactor = 1.25
)

// A survey is a series of probes of one connection.
type survey struct {
	running   bool
	beganAt   time.Duration
	nextAt    time.Duration   // of its next probe, or else the earliest for the next survey
	lateSince time.Duration   // every answer has been, or zero
	echoes    []time.Duration // quickest first
}

// A way is the round trip that a survey found. It outlasts the connection, and any quicker exchange shortens it.
type way struct{ takes, until time.Duration }

// at returns zero for a way that is not known, since it may be short.
func (w way) at(now time.Duration) time.Duration {
	if now >= w.until {
		return 0
	}
	return w.takes
}

// calmCall is about how long a call takes in calm times.
func (h *hedging) calmCall() time.Duration {
	return max(h.latency[Read].calm, h.latency[Write].calm, minHedgeDelay/unitsPerDelay)
}

// surveyIfLate is told how long e took over a call.
func (r *Router[T]) surveyIfLate(e *Endpoint[T], kind Kind, took, now time.Duration) {
	e.way.takes = min(e.way.takes, took)
	s := &e.reading.survey
	if took <= r.latency[kind].calm+r.calmCall() || r.twoHaveVerdicts() {
		*s = survey{nextAt: min(s.nextAt, now+surveyAfter)}
		return
	}
	s.lateSince = cmp.Or(s.lateSince, now)
	isFar := func(other *Endpoint[T]) bool { return r.isFar(other, now) }
	// One that has taken the place of a far replica may be far too, and its calls have waited long enough.
	if !s.running && (now >= s.lateSince+surveyAfter || slices.ContainsFunc(r.endpoints, isFar)) {
		s.running, r.due = true, 0
	}
}

// twoHaveVerdicts says that late answers need no other explanation, and that no further replica could be spared.
func (r *Router[T]) twoHaveVerdicts() bool {
	return slices.ContainsFunc(r.verdicts, func(member uint64) bool { return member != r.verdicts[0] })
}

// surveyIfDue is part of a plan. A connection that is far gets no calls, so only a probe now and then can show that it has healed.
func (r *Router[T]) surveyIfDue(e *Endpoint[T], now time.Duration) {
	g := &e.reading
	wanted := g.survey.running || e.phase == connected && r.isFar(e, now)
	if wanted && !r.pending(g.survey.nextAt, now) {
		r.probe(g, now)
	}
}

// awaitsRecheck reports whether a new connection has yet to show if its way is still far.
func (r *Router[T]) awaitsRecheck(e *Endpoint[T], now time.Duration) bool {
	return e.state == Slow && e.reading.survey.nextAt == 0 && r.isFar(e, now)
}

// surveyEcho is told of every echo.
func (r *Router[T]) surveyEcho(e *Endpoint[T], now time.Duration) {
	s, took := &e.reading.survey, now-e.reading.probedAt
	if !s.running {
		if r.isFar(e, now) {
			e.way = way{takes: min(e.way.takes, took), until: now + wayLasts}
			s.nextAt, r.due = now+recheckAfter, 0
		}
		return
	}
	s.echoes, s.beganAt = append(s.echoes, took), cmp.Or(s.beganAt, now-took)
	slices.Sort(s.echoes)
	r.due = 0
	switch least := s.echoes[0]; {
	case least <= r.calmCall():
		e.way = way{}
	case len(s.echoes) == 1 || now < s.beganAt+surveyLasts:
		s.nextAt = now - took + surveyGap
		return
	case s.echoes[len(s.echoes)/2] <= min(scale(least, steadyFactor), maxHedgeDelay):
		e.way, r.distance = way{takes: least, until: now + wayLasts}, least
	default:
		e.way.takes = least
		for _, other := range r.endpoints { // In an overload all have queues, and each is tried only once.
			if other == e || now < other.way.until {
				other.way.until = now + wayLasts
			}
		}
	}
	// While answers stay late, the surveys grow further apart.
	*s = survey{lateSince: s.lateSince, nextAt: now + surveyAfter + min(now-cmp.Or(s.lateSince, now), wayLasts/2)}
}

// isFar reports whether e's way is far longer than that of another replica which might serve.
func (r *Router[T]) isFar(e *Endpoint[T], now time.Duration) bool {
	excess := e.way.at(now) - r.calmCall()
	return excess > 0 && slices.ContainsFunc(r.endpoints, func(other *Endpoint[T]) bool {
		return 2*other.way.at(now) < excess && r.mightServe(other, now)
	})
}

// mightServe cannot go by e's state, since the states are derived from it.
func (r *Router[T]) mightServe(e *Endpoint[T], now time.Duration) bool {
	switch {
	case slices.Contains(r.verdicts, e.member):
		return false
	case e.phase == connected:
		return e.notice.Serving && e.notice.HasLeader && now < e.heardAt+SilentAfter
	}
	return e.failures == 0
}
