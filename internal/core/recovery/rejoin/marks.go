package rejoin

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// marks is a set of rejoin marks. They tell a member's current record from one that it left behind on a machine where it
// used to run. Whenever a process is admitted without a current record, its member gets a rejoin mark: a position in the log
// that this process must reach to be confirmed, and that no earlier process can have reached.
//
//   - A rejoin entry is that mark itself, and a quorum of the others records it before acknowledging it.
//   - A unanimous election's term is a mark for everyone, and each voter records it before its vote leaves.
//   - Marks only rise. They are passed on with votes, rejoin entries and rosters,
//     so a confirmed process knows of all that took effect with the help of its predecessors.
//
// A mark that never took effect costs the member its record and its standing (superseded.go), but only until its log passes it.
type marks struct {
	known *wire.RejoinMarks // replaced and never modified, since messages share it
}

func markOf(p wal.Position) *wire.Mark { return &wire.Mark{Term: p.Term, Index: p.Index} }

// precedes is Raft's order of logs. Nil precedes every entry.
func precedes(a, b *wire.Mark) bool {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex())) < 0
}

// everyone stands for a member's ID in a mark that holds for all.
const everyone = 0

// of returns the highest mark that holds for a member, or nil.
func (m *marks) of(member uint64) (highest *wire.Mark) {
	for _, mark := range m.known.GetList() {
		holds := mark.Member == member || mark.Member == everyone
		if holds && precedes(highest, mark.At) {
			highest = mark.At
		}
	}
	return highest
}

// own returns the mark that holds for one member alone, or nil.
func (m *marks) own(member uint64) *wire.Mark {
	for _, mark := range m.known.GetList() {
		if mark.Member == member {
			return mark.At
		}
	}
	return nil
}

// allow reports whether there is a recorded position, and no later process of the member is known of.
func (m *marks) allow(member uint64, recordedPosition *wire.Mark) bool {
	return recordedPosition != nil && !precedes(recordedPosition, m.of(member))
}

// raise sets a mark, unless one as high is known, and reports whether it did.
// A mark that names a process also supersedes the others, so a mark that names none does not stand in for it.
func (m *marks) raise(member uint64, to *wire.Mark) bool {
	own := m.own(member)
	namesIt := own.GetIncarnation() == 0 && to.GetIncarnation() != 0 && !precedes(to, own)
	if !precedes(own, to) && !namesIt || to.Incarnation == 0 && !precedes(m.of(member), to) {
		return false
	}
	list := slices.DeleteFunc(slices.Clone(m.known.GetList()), func(old *wire.RejoinMark) bool {
		return old.Member == member || member == everyone && old.At.Incarnation == 0 && !precedes(to, old.At)
	})
	m.known = &wire.RejoinMarks{List: append(list, &wire.RejoinMark{Member: member, At: to})}
	return true
}

// admissionsAfter returns the marks beyond a position that name a process, or nil.
func (m *marks) admissionsAfter(place *wire.Mark) *wire.RejoinMarks {
	var later marks
	for _, mark := range m.known.GetList() {
		if mark.At.Incarnation != 0 && precedes(place, mark.At) {
			later.raise(mark.Member, mark.At)
		}
	}
	return later.known
}

// merge takes in another replica's marks, and reports whether any was news. Those of removed members are dropped.
func (m *marks) merge(theirs *wire.RejoinMarks, removed []uint64) (raised bool) {
	needless := func(mark *wire.RejoinMark) bool { return slices.Contains(removed, mark.Member) }
	for _, mark := range theirs.GetList() {
		if !needless(mark) && m.raise(mark.Member, mark.At) {
			raised = true
		}
	}
	if raised {
		m.known.List = slices.DeleteFunc(m.known.List, needless) // nobody shares it yet
	}
	return raised
}

// Marks returns every rejoin mark that this process knows of, to go with a vote, a rejoin entry or a roster.
func (p *Process) Marks() *wire.RejoinMarks { return p.marks.known }

func (p *Process) raiseMark(v group.View, member uint64, to *wire.Mark) {
	if p.marks.raise(member, to) {
		p.saveRecord(v)
	}
}

// withinEpoch leaves out the marks of later epochs. This epoch may go on, and must not lose its own marks to them.
func withinEpoch(v group.View, all *wire.RejoinMarks) *wire.RejoinMarks {
	later := func(mark *wire.RejoinMark) bool { return v.InLaterEpoch(mark.At.GetTerm()) }
	if !slices.ContainsFunc(all.GetList(), later) {
		return all
	}
	return &wire.RejoinMarks{List: slices.DeleteFunc(slices.Clone(all.List), later)}
}

// LearnMarks takes in rejoin marks from another replica.
func (p *Process) LearnMarks(v group.View, theirs *wire.RejoinMarks) Decision {
	if !p.marks.merge(withinEpoch(v, theirs), v.Roster().Removed) {
		return Decision{}
	}
	return p.heedMarks(v)
}

// LearnMessageMarks takes in the marks of a peer's message. An unconfirmed process without a record ignores those of
// reports, since an empty replica hears other histories too. It gets its marks as it is admitted.
func (p *Process) LearnMessageMarks(v group.View, m *wire.Message) Decision {
	if m.Report != nil && !p.record.kept && !p.Admitted() {
		return Decision{}
	}
	return p.LearnMarks(v, cmp.Or(m.RejoinMarks, m.Report.GetAttestation()))
}

// LearnEntryMarks takes in the marks of an entry. It must come before the entry is appended to the log.
func (p *Process) LearnEntryMarks(v group.View, e *raftpb.Entry) Decision {
	if memlog.HoldsBatch(e) {
		return Decision{}
	}
	return p.LearnMarks(v, memlog.Decode(e).GetRejoinMarks())
}

// LearnRosterMarks takes in the marks of earlier voters, whose quorums need not meet the present ones.
// A process that keeps no record skips them, since it may have been shown the roster of another history.
func (p *Process) LearnRosterMarks(v group.View) Decision {
	if !p.record.kept {
		return Decision{}
	}
	p.marks.merge(v.Roster().RejoinMarks, v.Roster().Removed)
	return p.heedMarks(v)
}

// PassMarks leaves no mark ahead of a working replica's term, where it would refute every record until the next election.
// Such a mark is from a campaign whose voters have all forgotten it.
func (p *Process) PassMarks(v group.View) (d Decision) {
	pass := func(mark *wire.Mark) {
		if mark.GetTerm() > v.Term {
			d.AdoptTerms = append(d.AdoptTerms, mark.Term)
		}
	}
	switch {
	case v.Copying:
	case !p.Current():
		if v.ReportedLeader() != nil { // or else that leader could never admit this process
			pass(p.admission(v, v.ID()))
		}
	case withinEpoch(v, p.marks.known) != p.marks.known: // The later ones stand for none that this replica helped with beyond its own log.
		p.marks = marks{withinEpoch(v, p.marks.known)}
		p.assumeMarks(v)
	default:
		for _, mark := range p.marks.known.GetList() {
			pass(mark.At)
			p.nameOldMark(v, mark.Member, mark.At)
		}
	}
	return d
}

// assumeMarks stands in for marks that are not known: none that this disk helped with is beyond it.
func (p *Process) assumeMarks(v group.View) {
	p.marks.raise(everyone, markOf(v.Log.Last()))
	p.marks.raise(everyone, &wire.Mark{Term: v.Term})
}
