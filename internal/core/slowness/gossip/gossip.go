// Package gossip is how replicas measure each other. Each sends every peer a report many times a second.
//
// A report on the log's lane doubles as a probe. It goes the way of real requests, through the log's connection and the
// consensus loops at both ends, and the peer echoes it at once. A Schedule says when reports go. A Monitor puts this
// replica's measurements in them, and passes those of peers to package health, which makes the verdicts.
//
// Invariants:
//
//   - Each report says within what time the next will follow, so that silence can be told from a slower pace.
//   - The times on one process's reports are distinct and rise, so a late report never replaces a newer one.
//
// For example, under load a replica probes every 5 ms. When it begins to accuse the leader's disk, Monitor.Assess says that
// there is news, and the Schedule has a report sent on the control lane at the end of the same step.
package gossip

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A Schedule says when a replica sends its reports.
type Schedule struct {
	busyEvery, idleEvery time.Duration

	news     bool
	busyAt   time.Duration
	probedAt time.Duration
	interval time.Duration // until the next probe, as the last one promised
	sentAt   time.Duration
	nextAt   group.PerPeer[time.Duration] // no probe is sent sooner
}

// NewSchedule is given the time between probes while there are clients' requests, and while there are none.
func NewSchedule(busyEvery, idleEvery time.Duration) *Schedule {
	return &Schedule{busyEvery: busyEvery, idleEvery: idleEvery, busyAt: group.LongAgo}
}

// Announce is told that something has changed which the peers should hear of now.
func (s *Schedule) Announce() { s.news = true }

// AnnounceIf is Announce if news is true.
func (s *Schedule) AnnounceIf(news bool) { s.news = s.news || news }

// TakeNews reports whether anything has been announced since it was last called. If so, reports go on the control lane.
func (s *Schedule) TakeNews() (news bool) {
	news, s.news = s.news, false
	return news
}

// NoteRequest is told that this replica has seen a client's request, its own or another frontend's.
func (s *Schedule) NoteRequest(now time.Duration) { s.busyAt = now }

// QuietFor is how long ago that was.
func (s *Schedule) QuietFor(now time.Duration) time.Duration { return now - s.busyAt }

// Busy reports whether the cluster has lately had a client's request, as far as this replica knows.
func (s *Schedule) Busy(now time.Duration) bool { return s.QuietFor(now) < busyFor }

// ProbeIsDue reports whether reports should now go on the log's lane, and asks to be woken for the next ones.
func (s *Schedule) ProbeIsDue(v group.View) bool {
	every := s.idleEvery
	if s.Busy(v.Now) {
		every = s.busyEvery
	}
	if len(v.Peers()) == 0 || !v.Due(s.probedAt+min(every, s.interval)) {
		return false
	}
	s.probedAt, s.interval = v.Now, every
	v.Due(v.Now + every)
	return true
}

// BeginRound returns the time to put on one round of reports.
func (s *Schedule) BeginRound(now time.Duration) (sentAt time.Duration) {
	s.sentAt = max(now, s.sentAt+1)
	return s.sentAt
}

// Pace reports whether p gets a report in this round, and within what time it will have another.
//
// Busy probes and their answers take over half a megabit a second from each peer, which on a narrow link leaves
// too little for the log. They tell nothing new while many are unanswered, if either end has been found
// slow. So they then keep the idle pace, unless that would hide a slow leader's silence. They also do
// while most links are congested, which brings nobody a verdict.
func (s *Schedule) Pace(v group.View, p *group.Peer, lane wire.Lane) (interval time.Duration, due bool) {
	nextAt := s.nextAt.Of(p)
	periodic := lane == wire.Log && s.probedAt == v.Now
	if periodic && v.Now < *nextAt {
		return 0, false
	}
	slow := v.Health.Slow(p.ID) || (v.Health.Slow(v.ID()) && v.Leader != v.ID())
	unanswered := slow && v.Health.Reply(p.ID, v.Now)-p.Path.Distance() > s.idleEvery
	if periodic && (unanswered || v.Health.Congested(s.idleEvery, v.Now)) {
		*nextAt = v.Now + s.idleEvery - s.interval
	}
	return s.interval + max(*nextAt-v.Now, 0), true
}
