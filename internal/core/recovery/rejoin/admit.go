package rejoin

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// This file is the part that leaders, candidates and voters play in admitting other processes.

// A Readmission says how a leader answers a peer whose process waits for a rejoin entry.
type Readmission uint8

const (
	// NotYet means that no entry is to name the process now.
	NotYet Readmission = iota
	// ByEntry means that the next entry is to name it.
	ByEntry
	// ByEntryAndMark means the same, after a call of MarkRejoin with a view whose log has every earlier proposal.
	ByEntryAndMark
)

// Readmit decides that for one peer. canCommit says whether a quorum is there to acknowledge the leader's entries.
func (p *Process) Readmit(v group.View, peer *group.Peer, canCommit bool) Readmission {
	mark := p.marks.of(peer.ID)
	// That entry may confirm the process, which a higher mark would then supersede.
	pending := mark.GetIncarnation() == peer.Incarnation && mark.Index > electorsIndex && mark.Term >= peer.Report.Term
	switch {
	case peer.Report.Resumed, p.marks.allow(peer.ID, peer.Report.RecordedPosition), pending && mark.Term == v.Term:
		return ByEntry
	case pending, !canCommit: // A mark that admits nobody would still shut out a process that can come back.
		return NotYet
	case peer.Report.LastTerm < v.Epoch(): // its record may yet be renewed
		return NotYet
	}
	return ByEntryAndMark
}

// MarkRejoin sets a peer's rejoin mark at the leader's next entry.
func (p *Process) MarkRejoin(v group.View, peer *group.Peer) {
	p.raiseMark(v, peer.ID, &wire.Mark{Term: v.Term, Index: v.Log.Last().Index + 1, Incarnation: peer.Incarnation})
}

// A Campaign describes a unanimous election that this replica is about to stand in.
type Campaign struct {
	Term   uint64
	Voters []*group.Peer // the others that are present
	// AtRisk says that it rests on an operator's acceptance of risk.
	AtRisk bool
	// SparesMissing says that the voters know of every mark that a missing member has, so that its record may count again.
	SparesMissing bool
}

// Newcomers returns the marks that a vote in a campaign sets. The acknowledgements of an unconfirmed process count as soon
// as the election is won, so the others must know by then. Each process reaches its mark by being admitted.
func (p *Process) Newcomers(v group.View, c Campaign) *wire.RejoinMarks {
	var set marks
	name := func(member, incarnation uint64, admitted bool) {
		if v.Log.Last().Index > 0 && (!admitted || c.AtRisk) {
			set.raise(member, &wire.Mark{Term: c.Term, Incarnation: incarnation})
		}
	}
	name(v.ID(), v.Incarnation(), p.Admitted())
	for _, peer := range c.Voters {
		name(peer.ID, peer.Incarnation, peer.Admitted())
	}
	if !c.SparesMissing {
		set.raise(everyone, &wire.Mark{Term: c.Term})
	}
	return set.known
}

// MarkElector gives a process that has elected this leader unanimously a mark that any entry of the term reaches,
// since a power cut may have taken the earlier marks.
func (p *Process) MarkElector(v group.View, member, incarnation uint64) {
	p.raiseMark(v, member, &wire.Mark{Term: v.Term, Index: electorsIndex, Incarnation: incarnation})
}

// MayAdmitElector reports whether a peer's present process is among this leader's electors, and may yet be admitted
// for that. A process that holds an entry of the term has had its chance.
func (p *Process) MayAdmitElector(v group.View, peer *group.Peer, electors []uint64) bool {
	hadItsChance := peer.Report.LastTerm >= v.Term
	return slices.Contains(electors, peer.Incarnation) && !hadItsChance && !p.MissedAdmission(v, peer.ID, peer.Incarnation, &wire.Mark{Term: v.Term})
}
