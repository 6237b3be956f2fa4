package feeds

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// This file decides which replica has each feed, and when it gets there. A feed that none will take waits.

const (
	// A feed stays away from the replicas that have turned it away for shortShun, or for longShun if another has taken it.
	shortShun = 500 * time.Millisecond
	longShun  = 5 * time.Second
	// noUpstreamAfter is how long a relay may reach no replica before it lets go of the clients that can do better elsewhere.
	noUpstreamAfter = 2 * time.Second

	// A stream costs a replica about as much as streamCost watches.
	streamCost = 2
	// Feeds are opened at movesASecond, in the units of feed.cost, so that a crowd's watches leave the replicas time
	// for calls. Streams' own feeds have as much again, since their clients may be waiting for an answer.
	movesASecond = 32_000
	// Leaving a replica that is only slow is optional, and is itself load. So it has a further limit, which allows
	// a large relay to move everything once, and keeps verdicts that come and go from causing a storm.
	optionalMovesASecond = 2_000
	optionalMovesAtOnce  = 32_000
	// When drainTries of a link's feeds in a row can do no better, it is left alone for drainBackoff.
	drainTries   = 64
	drainBackoff = 100 * time.Millisecond
)

// A mover is the part of a Set that paces its moves.
type mover struct {
	own, pooled line // wait for a link. The pace of the second is also for feeds that leave one for a better
	optional    pace

	best         routing.State // of any link
	noUpstreamAt time.Duration // routing.Never while some link is heard from
	keepsStreams bool
}

func newMover() mover {
	return mover{
		own: line{pace: newPace(movesASecond, poolWeight)}, pooled: line{pace: newPace(movesASecond, poolWeight)},
		optional: newPace(optionalMovesASecond, optionalMovesAtOnce),
		best:     routing.Absent, noUpstreamAt: routing.Never,
	}
}

// await has f given a link when its turn comes.
func (m *mover) await(f *feed) {
	switch {
	case f.waiting:
	case f.pool == nil:
		m.own.add(f)
	default:
		m.pooled.add(f)
	}
	f.waiting = true
}

// cost is what opening f takes of a pace. Topics beyond maxCreating go at the replica's own.
func (f *feed) cost() int { return streamCost + min(f.weight, maxCreating) }

func (set *Set) judgeLinks(now time.Duration) {
	m := &set.mover
	m.best = routing.Absent
	for _, l := range set.links {
		m.best = min(m.best, l.State())
	}
	if m.best < routing.Silent {
		m.noUpstreamAt = routing.Never
	} else {
		m.noUpstreamAt = min(m.noUpstreamAt, now+noUpstreamAfter)
	}
}

func (set *Set) cutOff() bool { return set.mover.best >= routing.Leaderless }

// move opens the feeds whose turns have come, and returns when the next one's will.
func (set *Set) move(now time.Duration) (due time.Duration) {
	m := &set.mover
	if m.best >= routing.Silent {
		return routing.Never
	}
	open := func(f *feed) (cost int) {
		f.waiting = false
		to := set.linkFor(f, now)
		if to == nil || !f.needsLink() {
			return 0 // Its next visit tries again.
		}
		f.open(to, now)
		return f.cost()
	}
	due = min(m.own.serve(now, open), m.pooled.serve(now, open))
	for _, l := range set.links {
		if l.State() > m.best {
			due = min(due, set.drain(l, now))
		}
	}
	return due
}

// drain moves feeds from l to better links. Each stays until its turn, so those that are left when l recovers never move.
func (set *Set) drain(l *link, now time.Duration) (due time.Duration) {
	m, optional := &set.mover, l.State() == routing.Slow
	for tries := 0; l.feeds.Len() > 0; tries++ {
		if tries >= min(drainTries, l.feeds.Len()) {
			l.drainAt = now + drainBackoff
		}
		due = max(l.drainAt, m.pooled.pace.readyAt())
		if optional {
			due = max(due, m.optional.readyAt())
		}
		if now < due {
			return due
		}
		f := l.feeds.Front().Value.(*feed)
		to := set.linkFor(f, now)
		if f.fragmenting != nil || to == nil || to.State() >= l.State() {
			l.feeds.MoveToBack(f.inLink)
			continue
		}
		tries = -1
		m.pooled.pace.spend(now, f.cost())
		if optional {
			m.optional.spend(now, f.cost())
		}
		f.shut()
		if f.needsLink() {
			f.open(to, now)
		}
	}
	return routing.Never
}

// linkFor returns the best link that f does not shun, or nil. A slow replica is better than one without room.
func (set *Set) linkFor(f *feed, now time.Duration) (best *link) {
	for _, l := range set.links {
		switch {
		case l.State() >= routing.Silent || f.shunned.Has(l, now):
		case best == nil, l.State() < best.State(), l.State() == best.State() && l.load < best.load:
			best = l
		}
	}
	return best
}

// open gives f a stream at a replica.
func (f *feed) open(l *link, now time.Duration) {
	set := f.set
	set.lastStream++
	f.id = set.lastStream
	set.linked[f.id] = f
	f.link = l
	f.awaitedBytes = 0
	f.inLink = l.feeds.PushBack(f)
	l.load += streamCost + f.weight
	f.freshAt = now
	f.credential = f.streams[0].credential
	l.Control(&api.WatchControl{
		Stream: f.id, Open: true, TakesRepeats: true, Shared: f.pool != nil && f.pool.mixed,
		Credential: f.credential, Receipt: set.host.Receipt(f.credential, api.Scope{}),
	})
	if f.pool != nil {
		f.pool.unused = nil
	}
	for _, t := range f.topics {
		f.moving = append(f.moving, t)
	}
	f.proceed()
}

// shut closes the stream at the replica, and takes back what that has not answered.
func (f *feed) shut() {
	l := f.link
	if l == nil {
		return
	}
	delete(f.set.linked, f.id)
	l.feeds.Remove(f.inLink)
	l.load -= streamCost + f.weight
	l.Control(&api.WatchControl{Stream: f.id, Close: true})
	var unanswered []request
	for _, c := range f.creating {
		if t := c.topic; t != nil && !t.cursor.Created {
			unanswered = append(unanswered, request{create: t.watches[0]})
		}
	}
	for len(f.held) > 0 {
		f.takeHeld()
	}
	f.queue = append(unanswered, f.queue...)
	f.asking = append(f.answering, f.asking...)
	f.link, f.inLink = nil, nil
	f.moving, f.creating, f.created = nil, nil, 0
	f.answering, f.probing = nil, false
	f.credit = 0
}

// part leaves the replica. The rest of a response in fragments could come from no other.
func (f *feed) part() {
	f.shut()
	if f.fragmenting != nil {
		f.leave(api.ErrNotServing)
	}
}

// leave ends a stream's own feed with an error. The streams of a pool each find out whether it concerns them.
func (f *feed) leave(err error) {
	if f.pool != nil {
		f.eachStream((*stream).split)
	} else {
		f.eachStream(func(s *stream) { s.leave(err) })
	}
}

// ended handles the end of the stream at the replica.
func (f *feed) ended(err error) {
	switch ending := watching.EndingOf(err); {
	case errors.Is(err, api.ErrWatchRevoked): // The replica has nothing against the other streams of a pool.
		f.part()
		f.proceed()
	case status.Code(err) == codes.Unimplemented && f.pool != nil: // The link leads to another relay.
		f.set.pools.byCredential = true
		f.leave(err)
	case ending == watching.Elsewhere:
		f.turnedAway(err, false)
	case ending == watching.NoRoom:
		f.turnedAway(err, f.isNew())
	default:
		f.leave(err)
	}
}

// isNew reports whether f's client has no watch yet, and so nothing to lose.
func (f *feed) isNew() bool { return f.pool == nil && len(f.streams[0].watches) == 0 }

// turnedAway tries another replica. If none is left, a final error goes to the client, and otherwise f waits.
// One without a leader does not count, since it may never learn why the others refuse.
func (f *feed) turnedAway(err error, final bool) {
	now := f.set.host.Now()
	f.shunned.Add(f.link, now, shortShun)
	f.set.visits.Set(&f.visitAt, f, now+shortShun)
	f.part()
	other := f.set.linkFor(f, now)
	if final && (other == nil || other.State() >= routing.Leaderless) {
		f.leave(err)
	} else if other != nil {
		f.shunned.Prolong(now, longShun)
	}
	f.proceed()
}

// visit looks after f at its time: it keeps its place fresh, and tries again if it has no link.
func (f *feed) visit(now time.Duration) {
	set, interval := f.set, watching.ProbeInterval
	if set.cutOff() || f.needsLink() {
		interval = shortShun
	}
	set.visits.Set(&f.visitAt, f, now+interval)

	// A replica that is cut off before f's place answers no probe, which a stream awaits before it is sent elsewhere.
	stuck := set.cutOff() && f.probing && now-f.freshAt > watching.ProbeInterval+noUpstreamAfter
	if !set.mover.keepsStreams && (stuck || now >= set.mover.noUpstreamAt) {
		f.letGo()
	}
	f.endUnread(now)
	f.cancelUnused()
	f.proceed()
	if !set.cutOff() || now-f.freshAt >= watching.ProbeInterval {
		f.probe()
	}
}

// KeepStreams has every stream wait while no link can serve it. It is for a sidecar, whose clients have nowhere else to go.
func (set *Set) KeepStreams() { set.mover.keepsStreams = true }

// letGo ends the streams that lose nothing by it: those still waiting for a first watch, and those whose clients resume.
func (f *feed) letGo() {
	awaitsFirst := f.isNew() && len(f.queue) > 0
	f.eachStream(func(s *stream) {
		if awaitsFirst || (s.resumes() && !s.full) {
			s.leave(api.ErrNotServing)
		}
	})
}
