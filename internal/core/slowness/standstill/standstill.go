// Package standstill finds a leader that commits no entry, or confirms no read, although every other sign says that it could.
//
// Raft's leader steps down only when it hears nothing at all from a quorum, and the verdicts of package health rest on
// probes and reports. A leader that loses only its appends, or only their answers, passes both tests, and would stop all
// writes for ever. So the leader also checks the result: while a quorum is able, its oldest entry and round of reads must end.
//
// A standstill that has a cause in the reports, such as a slow disk, a copy or a long write, does not count. Another
// leader would do no better then, and a change would only throw away the work that is under way.
package standstill

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

const (
	// timeout is far longer than any delay that an able quorum can cause, since each of those is under group.LeaderTimeout.
	timeout = 5 * group.LeaderTimeout
	// barredFor lets a successor be elected first, however many elections that takes.
	barredFor = 2 * timeout
)

// A Watch follows one replica's work while it leads. The zero value is ready for use.
type Watch struct {
	entry, round wait
	barredUntil  time.Duration
}

// A wait is for one entry or one round of reads of one term. Number zero stands for none.
type wait struct {
	term, number uint64
	since        time.Duration
}

// overdue is told what is awaited now, and reports whether that has been the same for too long.
func (w *wait) overdue(v group.View, number uint64) bool {
	if number == 0 || number != w.number || v.Term != w.term {
		*w = wait{term: v.Term, number: number, since: v.Now}
	}
	return v.Now-w.since >= timeout
}

// Step is called at each of a leader's steps, with its oldest unfinished round of reads, or zero, and its own disk's delay.
// It reports whether it has just found a standstill.
func (w *Watch) Step(v group.View, round uint64, diskDelay time.Duration) (found bool) {
	var entry uint64
	if v.Commit < v.Log.Last().Index {
		entry = v.Commit + 1
	}
	if entry+round != 0 && !quorumIsAble(v, diskDelay) {
		entry, round = 0, 0
	}
	entryOverdue, roundOverdue := w.entry.overdue(v, entry), w.round.overdue(v, round)
	if !entryOverdue && !roundOverdue {
		return false
	}
	*w = Watch{barredUntil: v.Now + barredFor}
	return true
}

// BarsLeading reports whether the replica should leave leading to another, for now.
func (w *Watch) BarsLeading(now time.Duration) bool { return now < w.barredUntil }

func quorumIsAble(v group.View, diskDelay time.Duration) bool {
	able := v.CountVoters(func(p *group.Peer) bool {
		report := p.Report
		prompt := max(time.Duration(report.DiskDelay), p.Path.RoundTrip(), v.LagOf(report.Applied)) < group.LeaderTimeout
		return p.Confirmed() && prompt && !report.CannotLead && report.AwaitsRest == 0
	})
	if diskDelay < group.LeaderTimeout {
		able += v.OwnVote()
	}
	return able >= v.Quorum()
}
