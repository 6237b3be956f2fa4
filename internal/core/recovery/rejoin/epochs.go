package rejoin

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// An election that rests on an operator's acceptance of risk begins an epoch of terms, whose history may lack what the
// last epoch committed. So the trust in a process, and in its record, holds for one epoch. It ends when the process takes
// part in such an election, or sees that one was won. A campaign alone shows nothing, and binds only those who took part.
//
// A member that took no part has promised nothing in the epoch. So its record counts again, if the epoch's rejoin marks allow it.

// ElectedTerm returns a term of the latest epoch that a message shows to have had a leader, or zero.
func ElectedTerm(m *wire.Message) uint64 {
	switch {
	case m.Report != nil && m.Report.Standing == wire.Standing_STANDING_UNCONFIRMED:
		return m.Report.LastTerm
	case m.Raft.GetUnanimous(), raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgVoteResp:
		return 0
	}
	return max(m.Raft.GetTerm(), m.Report.GetTerm())
}

// NoteTerm ends the trust in this process and its record, if others may have gone on without it in that term.
// Until their first entry is logged, their lineage does not show whether its history conflicts.
func (p *Process) NoteTerm(v group.View, term uint64) Decision {
	r := &p.record
	laterStill := r.suspended != nil && lineage.Epoch(term) > r.suspendedIn
	if !v.InLaterEpoch(term) || !p.Admitted() && r.reached == nil && !laterStill {
		return Decision{}
	}
	r.suspended, r.suspendedIn = cmp.Or(r.reached, r.suspended), term
	p.standing, r.reached = standing{}, nil
	p.leftIn = v.Term
	p.saveRecord(v)
	return Decision{Announce: true, Unconfirmed: true, AbandonWrites: true}
}

// NoteConflict is given a message from another history. It ends the trust in this process's record, if an operator has let
// the sender go on without what this replica holds. Rejoin marks cannot show that: the only member that two quorums share
// may have gone on with another folder. The trust in the process itself ends only if a quorum has the other history,
// or one forgotten member could stop a working cluster.
func (p *Process) NoteConflict(v group.View, conflict lineage.Conflict, m *wire.Message) Decision {
	if conflict != lineage.Forks || p.Admitted() && forks.ConflictingVoters(v) < v.Quorum() {
		return Decision{}
	}
	return p.NoteTerm(v, ElectedTerm(m))
}

// MayRenewRecord reports whether a peer's latest report could let this process's suspended record count again. If so, the
// caller adopts the term of the peer's last entry, passes the report's attestation to LearnMarks, and calls RenewRecord.
//
// An attestation from the later epoch refutes the old records of that epoch's electors, one of whom is in every quorum,
// so the old history stays ended.
func (p *Process) MayRenewRecord(peer *group.Peer) bool {
	r := &p.record
	return r.suspended != nil && r.kept && peer.Report.Attestation != nil && peer.Report.LastTerm >= lineage.Epoch(r.suspendedIn)
}

// RenewRecord lets the suspended record count again, unless a rejoin mark refutes it.
func (p *Process) RenewRecord(v group.View) Decision {
	r := &p.record
	if !p.marks.allow(v.ID(), r.suspended) {
		return Decision{}
	}
	r.reached, r.suspended = r.suspended, nil
	p.saveRecord(v)
	return Decision{Announce: true}
}

// OthersLeftForLaterEpoch reports whether a voter has gone to a later epoch, and too few are heard in this one to rule out its election.
func OthersLeftForLaterEpoch(v group.View) bool {
	gone, staying := 0, v.OwnVote()
	for _, peer := range v.Peers() {
		switch {
		case peer.Learner:
		case v.InLaterEpoch(peer.Report.Term):
			gone++
		case peer.Present(v.Now):
			staying++
		}
	}
	return gone > 0 && staying < v.Quorum()
}

// AwaitsEpoch reports whether this replica has stood or voted in an epoch, and nothing has come of that yet.
func (p *Process) AwaitsEpoch(v group.View) bool {
	return !p.Admitted() && v.Epoch() > lineage.Epoch(v.Log.Last().Term)
}

// AbandonEpoch gives up the epoch that this replica awaits, if a quorum is confirmed under a leader of an earlier one.
// None of that quorum voted in the later epoch, so it had no leader. It returns the leader, or nil if nothing is given up.
// It must be called only while no write to the log is pending.
//
// The caller then restarts Raft in that leader's term, with a vote for it and its disk marked provisional. To go back is
// to forget votes, as an old disk does. So the process is left with no record until an entry confirms it.
func (p *Process) AbandonEpoch(v group.View) *group.Peer {
	if !p.AwaitsEpoch(v) {
		return nil
	}
	for _, leader := range v.Peers() {
		if leadsEarlierEpoch(v, leader) {
			p.cfg.Log.Warn("an accepted risk came to nothing; rejoining those who went on without it")
			p.record.kept, p.marks = false, marks{new(wire.RejoinMarks)}
			p.supersededIn, p.leftIn = 0, leader.Report.Term
			return leader
		}
	}
	return nil
}

func leadsEarlierEpoch(v group.View, leader *group.Peer) bool {
	term := leader.Report.Term
	confirmed := v.CountVoters(func(peer *group.Peer) bool { return peer.Confirmed() && peer.Report.Term == term })
	return leader.Report.Leading && confirmed >= v.Quorum() && term < v.Epoch() && term >= v.Log.Last().Term
}
