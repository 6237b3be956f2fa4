package routing

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Penalties are judged in units of a quarter of the hedge delay. One unit above twice the usual penalty makes
	// an endpoint suspect, and slowUnits make it Slow. So a replica that paused for a few milliseconds is avoided
	// for a second or two, and one that froze for a dozen seconds.
	unitsPerDelay   = 4
	slowUnits       = 16
	maxUnits        = 64
	verdictUnits    = 4 // the least penalty while a verdict stands
	penaltyHalfLife = 2 * time.Second

	// A replica sends a notice every second. After SilentAfter it is avoided, and after deadAfter its connection
	// is closed even if there is no other, once the client can pay for a dial.
	SilentAfter = 2500 * time.Millisecond
	deadAfter   = 2 * SilentAfter
	// electionGrace is how long after any replica gains or loses its leader the others have to follow.
	electionGrace = 500 * time.Millisecond
)

// evidence is the part of a router that judges endpoints.
type evidence struct {
	tolerance     float64 // this client's own factor on the unit, so that a fleet does not act in step
	decayedAt     time.Duration
	electionEnds  time.Duration
	verdicts      []uint64
	statesChanged bool // since the last plan
	ranksChanged  bool // likewise, of which endpoints are suspect
}

// A race is a copy that is still unanswered although another replica has answered the same call. An endpoint has
// one at a time, so calls that were held up together count once.
type race[T any] struct {
	id            uint64 // zero for none
	delay         time.Duration
	kind          Kind
	loser, winner sentCopy[T]
	wonAt         time.Duration
	expectBy      time.Duration // had the loser done as well as the winner
}

func (c *race[T]) lag(now time.Duration) time.Duration {
	if c.id == 0 {
		return 0
	}
	return max(now-c.expectBy, 0)
}

// startRaces begins to time the copies of c that have lost to winner. Whatever the winner took beyond the hedge
// delay was a stall of the whole cluster, and the losers get as long again to come out of it.
func (r *Router[T]) startRaces(c *Call[T], winner sentCopy[T], now time.Duration) {
	took := now - winner.at
	for _, loser := range c.copies {
		e := loser.to
		if loser.generation != e.generation || e.race.id != 0 {
			continue
		}
		e.race = race[T]{
			id: c.id, delay: c.delay, kind: c.kind, loser: loser, winner: winner, wonAt: now,
			expectBy: max(now, loser.at+took) + max(took-c.delay, 0),
		}
		r.due = min(r.due, e.race.expectBy+r.unit())
	}
}

// finishRace charges the loser for its lag.
func (r *Router[T]) finishRace(e *Endpoint[T], outcome Outcome, now time.Duration) {
	ended := e.race
	e.race = race[T]{}
	r.due = 0
	if outcome == Declined {
		r.oweFor(ended.loser)
		return
	}
	r.decay(now)
	e.penalty += ended.lag(now)
	if outcome != Final {
		return
	}
	loserTook, winnerTook := now-ended.loser.at, ended.wonAt-ended.winner.at
	if loserTook >= ended.delay {
		if winnerTook >= ended.delay && r.promptSentAt < ended.winner.at {
			r.backoff.begin(min(loserTook, winnerTook), now)
		}
		return
	}
	if ended.loser.paid && !r.overloaded(ended.kind) {
		r.earn(1)
	}
	if winnerTook >= ended.delay {
		r.chargeLate(ended.winner, now)
	}
}

// chargeLate charges a little for a copy that won, but was late while its hedge was prompt.
// Once, that may be the end of a shared stall, but twice it is a mildly slow replica. Copies that were
// unanswered together count once.
func (r *Router[T]) chargeLate(s sentCopy[T], now time.Duration) {
	if s.at >= s.to.lateAt {
		s.to.penalty += r.unit() * 3 / 4
		s.to.lateAt = now
	}
}

func (r *Router[T]) unit() time.Duration {
	return scale(max(r.hedgeDelay(Read), r.hedgeDelay(Write)), r.tolerance/unitsPerDelay)
}

func (r *Router[T]) decay(now time.Duration) {
	factor := math.Exp2(-float64(now-r.decayedAt) / float64(penaltyHalfLife))
	r.decayedAt = now
	limit := maxUnits * r.unit()
	for _, e := range r.endpoints {
		e.penalty = scale(min(e.penalty, limit), factor)
	}
}

// judge gives every endpoint its state, and sorts the connected ones.
func (r *Router[T]) judge(now time.Duration) {
	r.decay(now)
	r.collectVerdicts(now)
	unit := r.unit()
	r.connected = r.connected[:0]
	for _, e := range r.endpoints {
		if slices.Contains(r.verdicts, e.member) && e.penalty < verdictUnits*unit {
			// This outlasts the verdict by a different time for each client, so that they return gradually.
			e.penalty = r.between(verdictUnits*unit, (slowUnits-verdictUnits)*unit)
		}
		if e.phase != connected {
			continue
		}
		state := r.stateOf(e, now)
		if state == Healthy && e.state != Healthy {
			r.urgent = false
		}
		r.statesChanged = r.statesChanged || state != e.state
		e.state = state
		r.connected = append(r.connected, e)
		if e.race.id != 0 && e.race.lag(now) < slowUnits*unit {
			r.pending(max(now, e.race.expectBy)+max(unit, e.race.lag(now)), now)
		}
	}
	slices.SortStableFunc(r.connected, func(a, b *Endpoint[T]) int { return cmp.Compare(a.state, b.state) })

	// On a noisy host every replica collects penalties, and only one that stands out is worth avoiding.
	threshold := unit + 2*r.usualPenalty(now)
	for _, e := range r.endpoints {
		suspect := e.penalty+e.race.lag(now) >= threshold
		r.ranksChanged = r.ranksChanged || suspect != e.suspect
		e.suspect = suspect
	}
}

// usualPenalty returns the lower median of the best endpoints' penalties.
func (r *Router[T]) usualPenalty(now time.Duration) time.Duration {
	penalties := make([]time.Duration, 0, 8)
	for _, e := range r.connected {
		if e.state == r.Best() {
			penalties = append(penalties, e.penalty+e.race.lag(now))
		}
	}
	if len(penalties) == 0 {
		return 0
	}
	slices.Sort(penalties)
	return penalties[(len(penalties)-1)/2]
}

func (r *Router[T]) stateOf(e *Endpoint[T], now time.Duration) State {
	switch {
	case !e.notice.Serving:
		return NotServing
	case !r.pending(e.heardAt+SilentAfter, now):
		return Silent
	case !e.notice.HasLeader && !r.pending(r.electionEnds, now):
		return Leaderless
	}
	return r.reputation(e, now)
}

// reputation is the state to expect of an endpoint, whether or not it is connected.
func (r *Router[T]) reputation(e *Endpoint[T], now time.Duration) State {
	if slices.Contains(r.verdicts, e.member) || e.penalty+e.race.lag(now) >= slowUnits*r.unit() || r.isFar(e, now) {
		return Slow
	}
	return Healthy
}

// collectVerdicts lists the members to treat as slow. One replica's report is enough, unless a better informed
// one calls that replica slow: its news is old.
func (r *Router[T]) collectVerdicts(now time.Duration) {
	witnesses := make([]*Endpoint[T], 0, 8)
	for _, e := range r.endpoints {
		if e.phase == connected && len(e.notice.Slow) > 0 && now < e.heardAt+SilentAfter {
			witnesses = append(witnesses, e)
		}
	}
	slices.SortStableFunc(witnesses, func(a, b *Endpoint[T]) int {
		return cmp.Or(
			cmp.Compare(b.notice.Term, a.notice.Term),
			cmp.Compare(b.notice.Applied, a.notice.Applied),
			cmp.Compare(b.noticedAt, a.noticedAt),
		)
	})
	r.verdicts = r.verdicts[:0]
	for _, w := range witnesses {
		if !slices.Contains(r.verdicts, w.member) {
			r.verdicts = append(r.verdicts, w.notice.Slow...)
		}
	}
}
