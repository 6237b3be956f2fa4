package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replication/direct"
)

// A member's earlier run may still be alive when another is let in, and the two must not be in a quorum each.
// So a floor that names a run works like a change of the voters, which takes effect as soon as it is logged:
//
//   - Each message says how far its sender has got. One that is short of its member's floor is dropped, and the sender is told.
//   - A run that learns of such a floor gives up its standing, and asks to be let in like any other.
//   - Nobody passes a floor unawares. The entry shows it, and reports show it before a copy of state skips that.
//   - The entry lets its run in only in its own term. Every later log then holds it, so no other way leads past it.
//
// The earlier run thus has no part in the entry's quorum. A candidate that holds the entry does not count that run,
// and one that lacks it is refused by that quorum. model/twins.pml checks the rules.

// footing returns how far this run has got with no sign of another, or nil if its word does not count.
// So it does for one that trusts its disk, which may rightly be short of a floor.
func (r *Replica) progressMark() *wire.Mark {
	switch s := &r.recovery; {
	case !s.admitted() || s.trusted:
		return nil
	case s.admittedIn > r.record.reached.GetTerm():
		return &wire.Mark{Term: s.admittedIn}
	}
	return r.record.reached
}

// admission returns the floor at which a run was last let in for a member, or nil. One of a later era
// is left to eras.go, since this history may go on and never reach it.
func (r *Replica) admission(member uint64) *wire.Mark {
	if floor := r.record.rejoinMarks.own(member); floor.GetRun() != 0 && !r.inLaterEra(floor.Term) {
		return floor
	}
	return nil
}

// electorsIndex is that of the floors in the first entry after a unanimous election. No rejoin entry has it.
const electorsIndex = 1

// missedAdmission reports whether a run's word must no longer count.
func (r *Replica) missedAdmission(member, run uint64, progressMark *wire.Mark) bool {
	floor := r.admission(member)
	return progressMark != nil && precedes(progressMark, floor) && !namesElector(floor, run)
}

func namesElector(floor *wire.Mark, run uint64) bool {
	return floor.GetRun() == run && floor.GetIndex() == electorsIndex
}

// unknownRun is no run's number, since those are odd.
const unknownRun = 2

// nameOldFloor lets a floor of the last release oust too, once a later term has been committed and a confirmed run has passed it.
// Until then it could oust the very run that it let in, since such a leader raises it with every entry that names that run.
func (r *Replica) nameOldFloor(member uint64, at *wire.Mark) {
	if at == nil || at.Run != 0 || at.Term >= r.summary.Term {
		return
	}
	var reached *wire.Mark
	if p := r.peer(member); p != nil && p.report.Standing == wire.Standing_STANDING_CONFIRMED {
		reached = cmp.Or(p.progressMark, p.logEnd())
	} else if member == r.cfg.ID {
		reached = r.record.reached
	}
	if reached != nil && !precedes(reached, at) {
		r.raiseFloor(member, &wire.Mark{Term: at.Term, Index: at.Index, Run: unknownRun})
	}
}

func (p *peer) logEnd() *wire.Mark {
	return &wire.Mark{Term: p.report.LastTerm, Index: p.report.LastIndex}
}

// isOusted reports whether a message is from such a run, and answers its reports with the reason.
// A replica with neither standing nor claim hears them all. It is in no quorum, and its floors may be from a campaign that came to nothing.
func (r *Replica) isSuperseded(p *peer, m *wire.Message) bool {
	if !r.recovery.admitted() && r.claim() == nil || !r.missedAdmission(p.ID, m.Boot, m.Footing) {
		return r.mayBeOustedUnawares(p, m)
	}
	if m.Report != nil {
		p.ousted.hear(r.now)
		r.send(p, wire.Control, &wire.Message{ToBoot: m.Boot, Floors: r.record.rejoinMarks.admissionsAfter(m.Footing)})
	}
	return true
}

// mayBeOustedUnawares reports whether a message would count in a quorum, and may be from such a run of the last release. That shows
// no footing, so its latest report stands in. It cannot be told either, so it may need a restart to count again (B1348).
func (r *Replica) mayBeOustedUnawares(p *peer, m *wire.Message) bool {
	if m.Footing != nil || m.Raft == nil && m.Durable == nil || r.clusterVersion() >= version.Third || !r.recovery.admitted() {
		return false
	}
	floor := r.admission(p.ID)
	if floor == nil || floor.Run == m.Boot {
		return false
	}
	counts := p.report.NewestVersion < version.Third && p.report.Standing == wire.Standing_STANDING_CONFIRMED
	return m.Boot != p.incarnation || counts && precedes(p.logEnd(), floor)
}

// admissionsAheadOf returns the floors that go with a report to p, whose log has yet to pass them.
func (r *Replica) admissionsAheadOf(p *peer) *wire.Floors {
	if !r.recovery.admitted() {
		return nil // they may be from a campaign that came to nothing
	}
	return r.record.rejoinMarks.admissionsAfter(&wire.Mark{Term: p.report.LastTerm, Index: p.report.LastIndex})
}

// heedFloors is told that a floor has risen. It comes before the log moves.
func (r *Replica) heedFloors() {
	r.direct = direct.Tally{} // an open poll may have counted a run that is now ousted
	if !r.missedAdmission(r.cfg.ID, r.incarnation, cmp.Or(r.progressMark(), r.recovery.enteredAt)) {
		r.keepRecord()
		return
	}
	r.log.Warn("another process was let in as this member, so this one must be confirmed again")
	r.recovery, r.record.reached, r.gossip.urgent = recovery{}, nil, true
	r.election.oustedIn = r.term
	r.keepRecord()
	if r.role == raft.StateLeader {
		r.adoptTerm(r.term + 1) // the floor is of a later one
	}
	r.updateServing()
}

// settleTrust holds a run that trusted its disk to later floors, once a leader has shown that it is short of none.
func (r *Replica) settleTrust() {
	if r.recovery.trusted && (r.role == raft.StateLeader || r.reportedLeader() != nil) {
		r.recovery.trusted = r.missedAdmission(r.cfg.ID, r.incarnation, r.record.reached)
	}
}

// mayEnterAt reports whether a committed entry that names this run lets it in.
func (r *Replica) mayEnterAt(entry *wire.Mark) bool {
	floor := r.admission(r.cfg.ID)
	return !precedes(r.record.reached, floor) || floor.Run == r.incarnation && entry.Term == r.term && !precedes(entry, floor)
}

// nameNewcomers returns the floors that a vote in a unanimous election sets. The word of an unconfirmed run counts as soon as it
// is won, so the others must know by then. Each reaches its floor by being admitted.
func (r *Replica) nameNewcomers(u *unanimousVote, sparesMissing bool) *wire.Floors {
	var set rejoinMarks
	name := func(member, run uint64, standing wire.Standing) {
		if r.memLog.last().Index > 0 && (standing == wire.Standing_STANDING_UNCONFIRMED || u.riskUntil != 0) {
			set.raise(member, &wire.Mark{Term: u.term, Run: run})
		}
	}
	name(r.cfg.ID, r.incarnation, r.recovery.level)
	for _, p := range u.present {
		name(p.ID, p.incarnation, p.report.Standing)
	}
	if !sparesMissing {
		set.raise(everyone, &wire.Mark{Term: u.term})
	}
	return set.known
}

// nameElectors gives each run that has elected this leader unanimously a floor that any entry of the term reaches, since a power cut may have
// taken the earlier ones. It returns the floors for the first such entry, or nil after any other election, or a founding, before which no run was confirmed.
func (r *Replica) nameElectors() *wire.Floors {
	if r.electors() == nil || r.memLog.last().Index == 0 {
		return nil
	}
	for i, run := range r.electors() {
		member := r.cfg.ID
		if i > 0 {
			member = r.election.unanimous.grants[i-1].GetFrom()
		}
		r.raiseFloor(member, &wire.Mark{Term: r.term, Index: electorsIndex, Run: run})
	}
	r.learnFloors(r.election.unanimous.newcomers)
	return r.record.rejoinMarks.known
}
