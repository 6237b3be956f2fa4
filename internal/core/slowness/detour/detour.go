// Package detour finds a way round a broken or slow link between two replicas.
//
// When two replicas cannot reach each other but both reach a third, each sends its messages for
// the other to that third one, which passes them on. The protocol already tolerates loss,
// duplication and reordering, so this needs no safety argument, and everything that depends on the
// link (appends, forwarded writes, read rounds, votes) carries on unchanged.
//
// The evidence is silence, or a delay that the way through the third replica does not have (delay.go).
//
// The package does no I/O and reads no clock.
package detour

import (
	"slices"
	"time"
)

// holdFactor times the silence timeout is how long a detour outlasts the evidence for it. A link
// that loses most of its packets delivers now and then, and each return to it would stall calls.
const holdFactor = 16

// A Table holds one replica's routes to its peers.
type Table struct {
	self    uint64
	timeout time.Duration
	peers   []*peer
	updated time.Duration
}

type peer struct {
	id      uint64
	rank    int           // of its ID among the members'
	heardAt time.Duration // the latest message that came over the direct link

	unheard    []uint64 // those from whom it says that it has no direct message
	reportedAt time.Duration

	// broken is true while the direct link is silent and some other peer could stand in for it.
	broken      bool
	brokenSince time.Duration
	holdUntil   time.Duration
	failedAt    time.Duration // when the direct link was last found not to work
	via         uint64
	down        bool // the detour is for silence

	timer    timer
	lateness lateness
	timings  Timings // its own
	trial    trial
	failures map[uint64]failure // by intermediary

	// brokenFor adds up the spells in which it was broken, until there has been none for as long as a detour is held.
	brokenFor time.Duration
	brokenAt  time.Duration // the end of the latest
}

// NewTable returns a table without peers. A link counts as silent after the timeout, so replicas
// must send each other something directly well within it, even while they use a detour.
func NewTable(self uint64, timeout time.Duration) *Table {
	return &Table{self: self, timeout: timeout}
}

// SetPeers replaces the peers, and keeps what is known of those that stay.
func (t *Table) SetPeers(ids []uint64, now time.Duration) {
	var peers []*peer
	members := slices.Sorted(slices.Values(append([]uint64{t.self}, ids...)))
	for _, id := range ids {
		p := t.find(id)
		if p == nil {
			p = &peer{id: id, heardAt: now - t.timeout, reportedAt: now - t.timeout, holdUntil: now}
		}
		p.rank, p.timings.RoundTrips = slices.Index(members, id), nil
		p.failures = map[uint64]failure{}
		if !slices.Contains(ids, p.via) {
			p.via, p.down = 0, false
		}
		peers = append(peers, p)
	}
	t.peers = peers
}

func (t *Table) find(id uint64) *peer {
	for _, p := range t.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// Heard records a message that came from a peer over the direct link.
func (t *Table) Heard(id uint64, now time.Duration) {
	if p := t.find(id); p != nil {
		p.heardAt = now
	}
}

// Reported records a peer's own Unheard, by whichever way it came. The table keeps the slice.
func (t *Table) Reported(id uint64, unheard []uint64, now time.Duration) {
	if p := t.find(id); p != nil {
		p.unheard = unheard
		p.reportedAt = now
	}
}

// Unheard lists the peers whose direct link to this replica is silent, for the others to be told.
func (t *Table) Unheard(now time.Duration) []uint64 {
	var ids []uint64
	for _, p := range t.peers {
		if now-p.heardAt >= t.timeout {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// Unreliable lists the peers whose links are bypassed for silence, or would be if their recent outages had come in one.
// Outages that are too short to be silence count once they have made the link slow.
func (t *Table) Unreliable(now time.Duration) (ids []uint64) {
	for _, p := range t.peers {
		if t.unreliable(p, now) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (t *Table) unreliable(p *peer, now time.Duration) bool {
	stalls := p.lateness.slow && now < p.lateness.stallsUntil
	return p.down || stalls || p.brokenFor >= t.timeout && now-p.brokenAt < holdFactor*t.timeout
}

// Mending reports whether a link that still counts as unreliable has worked ever since the given time.
func (t *Table) Mending(since, now time.Duration) bool {
	return slices.ContainsFunc(t.peers, func(p *peer) bool { return t.unreliable(p, now) && p.failedAt < since })
}

// Via returns the peer that should be given messages for id, or 0 if they go directly.
func (t *Table) Via(id uint64) uint64 {
	if p := t.find(id); p != nil {
		return p.via
	}
	return 0
}

// Down reports whether id's detour is for a link that is silent, and not merely slow.
func (t *Table) Down(id uint64) bool {
	p := t.find(id)
	return p != nil && p.down
}

// Update chooses the routes, and returns the peers whose route has changed. It prefers an
// intermediary that is not to be avoided. A replica that is slow on most links, as one is that is starved
// or loses packets, falls silent on one after another. A detour would only put its backlog in a healthy
// replica's way, so its silence is no evidence against a link.
func (t *Table) Update(now time.Duration, avoid, slow func(id uint64) bool) (changed []uint64) {
	elapsed := min(now-t.updated, smoothing)
	t.updated = now
	for _, p := range t.peers {
		p.timer.advance(elapsed, now)
		if now-p.reportedAt >= holdFactor*t.timeout {
			p.timings = Timings{}
		}
	}
	for _, p := range t.peers {
		excused := slow(p.id) || slow(t.self)
		if excused {
			p.broken = false
		}
		t.weigh(p, excused, elapsed, now)
		via := t.route(p, now, avoid)
		if p.down = via != 0; !p.down {
			via = t.routeRoundDelay(p, now, avoid, slow)
		} else {
			p.trial = trial{}
		}
		if via != p.via {
			p.via = via
			changed = append(changed, p.id)
		}
	}
	return changed
}

func (t *Table) route(to *peer, now time.Duration, avoid func(id uint64) bool) uint64 {
	direct := t.works(to, now)
	if !direct {
		to.failedAt = now
	}
	if direct && now >= to.holdUntil {
		to.broken = false
		return 0
	}
	via := t.intermediary(to, now, avoid, func(*peer) bool { return true })
	broken := !direct && via != 0
	if broken && !to.broken {
		to.brokenSince = now
	}
	if broken {
		if to.broken {
			to.brokenFor += now - to.brokenAt
		} else if now-to.brokenAt >= holdFactor*t.timeout {
			to.brokenFor = 0
		}
		to.brokenAt = now
	}
	to.broken = broken
	// A peer that stops or resumes does so on all its links, but each replica notices at a slightly
	// different time. Only a difference that lasts shows that the link itself is at fault.
	if broken && now-to.brokenSince >= t.timeout {
		to.holdUntil = now + holdFactor*t.timeout
	}
	if now >= to.holdUntil {
		return 0
	}
	return via
}

// works reports whether the direct link to p carries messages both ways, as far as is known.
func (t *Table) works(p *peer, now time.Duration) bool {
	return now-p.heardAt < t.timeout && !t.saysUnheard(p, t.self, now)
}

func (t *Table) saysUnheard(p *peer, id uint64, now time.Duration) bool {
	return now-p.reportedAt < t.timeout && slices.Contains(p.unheard, id)
}

// intermediary returns an eligible peer with working links to both ends, or 0. Among equals it keeps the
// present one, since each change reorders messages.
func (t *Table) intermediary(to *peer, now time.Duration, avoid func(id uint64) bool, eligible func(*peer) bool) uint64 {
	var best uint64
	bestRank, bestCost := -1, unknownCost
	for _, p := range t.peers {
		if !t.reachesBoth(p, to, now) || !eligible(p) {
			continue
		}
		rank, cost := 0, p.costTo(to)
		if !t.slowLeg(p, to) {
			rank += 8
		}
		if !avoid(p.id) {
			rank += 4
		}
		if p.id == to.via {
			rank += 2
		}
		if p.id == to.trial.via {
			rank++
		}
		if rank > bestRank || rank == bestRank && cost < bestCost {
			best, bestRank, bestCost = p.id, rank, cost
		}
	}
	return best
}

// reachesBoth reports whether p has working links to this replica and to another peer.
func (t *Table) reachesBoth(p, to *peer, now time.Duration) bool {
	return p != to && now-p.reportedAt < t.timeout && t.works(p, now) && !t.saysUnheard(p, to.id, now) && !t.saysUnheard(to, p.id, now)
}
