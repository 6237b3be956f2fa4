package replica

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A report with another boot number usually means a restart. But it may be late, or come from a twin: a
// second process under the member's name, which can send, though nothing reaches it. So a run that has been
// superseded is believed again only once it answers a probe that was sent since.

const (
	maxFormerRuns = 8
	// A run is taken for a twin once it has gone on reporting for twinAfter, and until it is silent for as long.
	twinAfter = 2 * time.Second
)

// A formerRun is one of a peer's that another has superseded.
type formerRun struct {
	boot         uint64
	supersededAt time.Duration
	// The latest spell of its reports since then.
	heardSince, heardAt time.Duration
}

// supersede is told that a report has come from a new run.
func (p *peer) supersede(now time.Duration) {
	if p.boot != 0 {
		p.former = append(p.former[max(0, len(p.former)+1-maxFormerRuns):], formerRun{p.boot, now, longAgo, longAgo})
	}
}

// hearsFormerRun notes a report, and reports whether it is from a run that has been superseded.
func (p *peer) hearsFormerRun(boot uint64, now time.Duration) bool {
	i := slices.IndexFunc(p.former, func(f formerRun) bool { return f.boot == boot })
	if i < 0 {
		return false
	}
	p.former[i].hear(now)
	return true
}

func (f *formerRun) hear(now time.Duration) {
	if now-f.heardAt >= twinAfter {
		f.heardSince = now
	}
	f.heardAt = now
}

// isOusted reports whether a message is from a run that still counts itself as confirmed, though another has since been let
// in for its member. The two could be in a quorum each. But every quorum of the first has a member that knows the second's floor.
func (r *Replica) isOusted(p *peer, m *wire.Message) bool {
	switch {
	case m.Report == nil:
	case r.missedAdmission(p, m):
		p.ousted.boot = m.Boot
		p.ousted.hear(r.now)
	case m.Boot == p.ousted.boot:
		p.ousted = formerRun{}
	}
	return p.ousted.boot != 0 && m.Boot == p.ousted.boot
}

// missedAdmission reports whether a report is from a confirmed run whose log ends before another was let in.
func (r *Replica) missedAdmission(p *peer, m *wire.Message) bool {
	floor, last := r.record.floors.own(p.ID), &wire.Mark{Term: m.Report.LastTerm, Index: m.Report.LastIndex}
	if !m.Report.LetIn || floor.GetRun() == 0 || floor.Run == m.Boot || !precedes(last, floor) {
		return false
	}
	term, _ := r.memLog.Term(r.commit) // Zero passes no floor.
	return !precedes(&wire.Mark{Term: term, Index: r.commit}, floor)
}

// nameElectors gives each run that has elected this leader unanimously a floor that any entry of the term reaches.
// It returns the floors for the first such entry, or nil after any other election, or a founding, before which no run was confirmed.
func (r *Replica) nameElectors() *wire.Floors {
	if r.electors() == nil || r.memLog.last().Index == 0 {
		return nil
	}
	for i, run := range r.electors() {
		member := r.cfg.ID
		if i > 0 {
			member = r.election.unanimous.grants[i-1].GetFrom()
		}
		r.raiseFloor(member, &wire.Mark{Term: r.term, Index: 1, Run: run})
	}
	return r.record.floors.known
}

// noteEcho is told that a run has answered the probe that was sent at some time.
func (p *peer) noteEcho(boot uint64, sentAt time.Duration) {
	p.former = slices.DeleteFunc(p.former, func(f formerRun) bool { return f.boot == boot && sentAt >= f.supersededAt })
}

func (p *peer) hasTwin(now time.Duration) bool {
	lasts := func(f formerRun) bool { return f.heardAt-f.heardSince >= twinAfter && now-f.heardAt < twinAfter }
	return lasts(p.ousted) || slices.ContainsFunc(p.former, lasts)
}
