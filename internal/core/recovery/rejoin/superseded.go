package rejoin

import (
	"cmp"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A member's earlier process may still be alive when another is admitted, and the two must not be in a quorum each.
// So a rejoin mark that names a process works like a change of the voters, which takes effect as soon as it is logged:
//
//   - Each message has its sender's progress mark. If that is short of its member's rejoin mark, the message is
//     dropped, and the sender is told.
//   - A process that learns of such a rejoin mark gives up its standing, and asks to be admitted like any other.
//   - Nobody passes a rejoin mark unawares. The entry shows it, and reports show it before a copy of state skips the entry.
//   - The entry admits its process only in its own term. Every later log then holds it, so no other way leads past it.
//
// The earlier process thus has no part in the entry's quorum. A candidate that holds the entry does not count that process,
// and a candidate that lacks it is refused by that quorum. model/twins.pml checks the rules.

// Progress returns the log position that this process has reached without seeing a newer process for the same member.
// It returns nil until the process is admitted, and while it relies on --trust-disk. Peers compare it with the member's
// rejoin mark to detect a superseded process.
func (p *Process) Progress() *wire.Mark {
	switch s := &p.standing; {
	case !p.Admitted() || s.trusted:
		return nil
	case s.admittedIn > p.record.reached.GetTerm():
		return &wire.Mark{Term: s.admittedIn}
	}
	return p.record.reached
}

// admission returns the mark at which a process was last admitted for a member, or nil. A mark of a later epoch
// is left to epochs.go, since this history may go on and never reach it.
func (p *Process) admission(v group.View, member uint64) *wire.Mark {
	if mark := p.marks.own(member); mark.GetIncarnation() != 0 && !v.InLaterEpoch(mark.Term) {
		return mark
	}
	return nil
}

// electorsIndex is the index of the marks in the first entry after a unanimous election. No rejoin entry has it.
const electorsIndex = 1

// MissedAdmission reports whether a process with that progress mark has been superseded, and must no longer count.
func (p *Process) MissedAdmission(v group.View, member, incarnation uint64, progress *wire.Mark) bool {
	mark := p.admission(v, member)
	return progress != nil && precedes(progress, mark) && !namesElector(mark, incarnation)
}

func namesElector(mark *wire.Mark, incarnation uint64) bool {
	return mark.GetIncarnation() == incarnation && mark.GetIndex() == electorsIndex
}

// unknownIncarnation is no process's, since those are odd.
const unknownIncarnation = 2

// nameOldMark is for a stored mark that names no process, as those of cae2f07e. It lets that supersede too, once a later term has been committed and a confirmed process has passed it.
// Until then it could supersede the very process that it admitted, since its leader raised it with every entry that named that process.
func (p *Process) nameOldMark(v group.View, member uint64, at *wire.Mark) {
	if at.Incarnation != 0 || at.Term >= v.Store.Term {
		return
	}
	var reached *wire.Mark
	if peer := v.Peer(member); peer != nil && peer.Confirmed() {
		reached = cmp.Or(peer.Progress, peer.LogEnd())
	} else if member == v.ID() {
		reached = p.record.reached
	}
	if reached != nil && !precedes(reached, at) {
		p.raiseMark(v, member, &wire.Mark{Term: at.Term, Index: at.Index, Incarnation: unknownIncarnation})
	}
}

// IsSuperseded reports whether a message is from a superseded process, and must be dropped. If the message is a
// report, it also returns the marks that tell the sender so.
//
// A replica with neither standing nor recorded position accepts every process. It is in no quorum, and its marks may be from a
// campaign that came to nothing.
func (p *Process) IsSuperseded(v group.View, peer *group.Peer, m *wire.Message) (superseded bool, reply *wire.RejoinMarks) {
	if !p.Admitted() && p.recordedPosition(v) == nil || !p.MissedAdmission(v, peer.ID, m.Boot, m.Progress) {
		return false, nil
	}
	if m.Report == nil {
		return true, nil
	}
	return true, p.marks.admissionsAfter(m.Progress)
}

// AdmissionsAheadOf returns the marks that go with a report to a peer, whose log has yet to pass them.
func (p *Process) AdmissionsAheadOf(peer *group.Peer) *wire.RejoinMarks {
	if !p.Admitted() {
		return nil // they may be from a campaign that came to nothing
	}
	return p.marks.admissionsAfter(peer.LogEnd())
}

// heedMarks is told that a mark may have risen. It comes before the log moves.
func (p *Process) heedMarks(v group.View) Decision {
	if !p.MissedAdmission(v, v.ID(), v.Incarnation(), cmp.Or(p.Progress(), p.standing.rejoinedAt)) {
		p.saveRecord(v)
		return Decision{DropPolls: true}
	}
	p.cfg.Log.Warn("another process was let in as this member, so this one must be confirmed again")
	p.standing, p.record.reached, p.supersededIn = standing{}, nil, v.Term
	p.saveRecord(v)
	d := Decision{Announce: true, DropPolls: true, Unconfirmed: true}
	if v.Leads() {
		d.AdoptTerms = []uint64{v.Term + 1} // the mark is of a later term
	}
	return d
}

// SupersededIn is the term in which this process last gave way to another, or zero. Its campaign in that term is void,
// and so are the votes that it has yet to send.
func (p *Process) SupersededIn() uint64 { return p.supersededIn }

// settleTrust holds a process that trusted its disk to later marks, once a leader has shown that it is short of none.
func (p *Process) settleTrust(v group.View) {
	if p.standing.trusted && (v.Leads() || v.ReportedLeader() != nil) {
		p.standing.trusted = p.MissedAdmission(v, v.ID(), v.Incarnation(), p.record.reached)
	}
}

// mayRejoinAt reports whether a committed entry that names this process admits it.
func (p *Process) mayRejoinAt(v group.View, entry *wire.Mark) bool {
	mark := p.admission(v, v.ID())
	return !precedes(p.record.reached, mark) || mark.Incarnation == v.Incarnation() && entry.Term == v.Term && !precedes(entry, mark)
}
