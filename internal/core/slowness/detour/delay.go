package detour

import (
	"math"
	"slices"
	"time"
)

// A link is slow if its round trips are far longer than those of two links by way of a third replica. Load, pauses
// and distance do not make it so: whatever delays a machine also delays its link to that third one.

const (
	// A link is late while it takes half as long again as the best detour, and lateMargin more.
	lateMargin = 2 * time.Millisecond
	// lossCosts is what a lost packet counts for. TCP mends most losses too soon for an average to show them, but not all.
	lossCosts = 200 * time.Millisecond
	// worstLasts is how long a pause counts against an intermediary.
	worstLasts = 5 * time.Second
	// smoothing is the time over which delays are averaged.
	smoothing = 100 * time.Millisecond
	// A link is slow once it has been late for tolerance. Time in which it is not late counts against that,
	// at one part in forgiveness, and it stays slow until none is left.
	tolerance   = time.Second
	forgiveness = 5
	// A link has stalled if its probes go unanswered for leastStall more than twice its latest round trip.
	leastStall = 100 * time.Millisecond
)

// A timer follows the round trips of one direct link. An unanswered probe counts by its age.
type timer struct {
	probedAt       time.Duration
	awaitedSince   time.Duration // or zero
	latest, mean   time.Duration
	loss           float64
	worst, worstAt time.Duration // the highest mean, until none has come near it for worstLasts
}

func (m *timer) advance(elapsed, now time.Duration) {
	delay := m.latest
	if m.awaitedSince != 0 {
		delay = max(delay, now-m.awaitedSince)
	}
	delay += time.Duration(m.loss * float64(lossCosts))
	m.mean += (min(delay, tolerance) - m.mean) * elapsed / smoothing
	if m.mean >= m.worst/2 {
		m.worst, m.worstAt = max(m.worst, m.mean), now
	} else if now-m.worstAt >= worstLasts {
		m.worst = m.mean
	}
}

func (m *timer) stalled(now time.Duration) bool {
	return m.awaitedSince != 0 && now-m.awaitedSince > leastStall+2*m.latest
}

// lateness is what is held against one direct link.
type lateness struct {
	level time.Duration
	late  bool          // at the moment
	slow  bool          // as this end sees it
	cost  time.Duration // its round trip when either end found it slow, which a detour must beat

	// While it is slow, it counts as one with outages until then.
	stallsUntil time.Duration
}

// Timings are what a replica tells the others of its direct links.
type Timings struct {
	// Slow lists the peers whose links it finds slow.
	Slow []uint64
	// RoundTrips has one for each member, by rising ID, in microseconds. Zero means unknown.
	RoundTrips []uint32
}

// Probed records a probe that was sent to a peer over the direct link.
func (t *Table) Probed(id uint64, sentAt time.Duration) {
	if p := t.find(id); p != nil {
		p.timer.probedAt = sentAt
		if p.timer.awaitedSince == 0 {
			p.timer.awaitedSince = sentAt
		}
	}
}

// Echoed records an answer to such a probe that came back the same way.
func (t *Table) Echoed(id uint64, sentAt, now time.Duration) {
	if p := t.find(id); p != nil && 0 < sentAt && sentAt <= now {
		p.timer.latest, p.timer.awaitedSince = now-sentAt, 0
		if sentAt < p.timer.probedAt {
			p.timer.awaitedSince = p.timer.probedAt
		}
	}
}

// Losing records the share of packets that the direct link to a peer now loses.
func (t *Table) Losing(id uint64, share float64) {
	if p := t.find(id); p != nil {
		p.timer.loss = share
	}
}

// Timings returns this replica's own.
func (t *Table) Timings() Timings {
	own := Timings{Slow: t.Slow(), RoundTrips: make([]uint32, len(t.peers)+1)}
	for _, p := range t.peers {
		own.RoundTrips[p.rank] = uint32(p.timer.mean.Microseconds())
	}
	return own
}

// Slow lists the peers whose links this replica finds slow.
func (t *Table) Slow() (ids []uint64) {
	for _, p := range t.peers {
		if p.lateness.slow {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// Timed records a peer's Timings, and keeps the slices. It must be given no round trips of another roster.
func (t *Table) Timed(id uint64, timings Timings) {
	if p := t.find(id); p != nil {
		p.timings = timings
	}
}

// weigh compares the link to a peer with the best detour, unless one of its ends is slow on most links.
func (t *Table) weigh(to *peer, excused bool, elapsed, now time.Duration) {
	best := unknownCost
	for _, p := range t.peers {
		if t.reachesBoth(p, to, now) {
			best = min(best, p.costTo(to))
		}
	}
	l := &to.lateness
	if !t.slowLink(to) {
		l.cost = to.timer.mean
	}
	l.late = to.timer.mean > farSlowerThan(best)
	if l.late && !excused {
		l.level = min(l.level+elapsed, tolerance)
	} else {
		l.level = max(l.level-elapsed/forgiveness, 0)
	}
	l.slow = l.level == tolerance || l.slow && l.level > 0
	if l.late && !excused && to.timer.stalled(now) {
		to.failedAt, l.stallsUntil = now, now+holdFactor*t.timeout
	}
}

func farSlowerThan(cost time.Duration) time.Duration { return lateMargin + cost + cost/2 }

// unknownCost is beyond any other, and leaves room to add to it.
const unknownCost = time.Duration(math.MaxInt64 / 4)

// costTo is the round trip to another peer by way of p.
func (p *peer) costTo(to *peer) time.Duration {
	trips := p.timings.RoundTrips
	if to.rank >= len(trips) || trips[to.rank] == 0 {
		return unknownCost
	}
	return p.timer.mean + time.Duration(trips[to.rank])*time.Microsecond
}

// slowLink reports whether either end finds the link to p slow. Both then keep off it, since the
// acknowledgements of each one's packets share the way of the other's.
func (t *Table) slowLink(p *peer) bool {
	return p.lateness.slow || slices.Contains(p.timings.Slow, t.self)
}

// slowLeg reports whether the way to a peer through p has a slow link.
func (t *Table) slowLeg(p, to *peer) bool {
	return t.slowLink(p) || slices.Contains(p.timings.Slow, to.id) || slices.Contains(to.timings.Slow, p.id)
}
