package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// An election on an operator's word begins an era of terms, whose history may lack what the last one committed.
// So the trust in a run, and in its record, holds for one era. It ends when the run takes part in such an election,
// or sees that one was won. A campaign alone shows nothing, and binds only those who took part.
//
// A member that took no part has promised nothing in the era. So its record counts again, if the era's floors allow it.

// electedTerm returns a term of the latest era that a message shows to have had a leader, or zero.
func electedTerm(m *wire.Message) uint64 {
	switch {
	case m.Report != nil && m.Report.Standing == wire.Standing_STANDING_UNCONFIRMED:
		return m.Report.LastTerm
	case m.Raft.GetUnanimous(), raftpb.MessageType(m.Raft.GetType()) == raftpb.MsgVoteResp:
		return 0
	}
	return max(m.Raft.GetTerm(), m.Report.GetTerm())
}

func (r *Replica) inLaterEra(term uint64) bool { return lineage.Era(term) > lineage.Era(r.term) }

// sentInEarlierEra reports whether a message has been on its way since before this era began.
func (r *Replica) sentInEarlierEra(m *wire.Message) bool {
	return m.Lineage.GetTerm() < lineage.Era(r.term)
}

// noteTerm ends the trust in this run and its record, if others may have gone on without it in that term.
// Until their first entry is logged, their lineage does not show whether its history conflicts.
func (r *Replica) noteTerm(term uint64) {
	k := &r.record
	laterStill := k.suspended != nil && lineage.Era(term) > k.suspendedIn
	if r.inLaterEra(term) && (r.recovery.admitted() || k.reached != nil || laterStill) {
		k.suspended, k.suspendedIn = cmp.Or(k.reached, k.suspended), term
		r.recovery, r.record.reached, r.gossip.urgent = recovery{}, nil, true
		r.election.leftIn = r.term
		r.keepRecord()
		r.updateServing()
		r.frontend.AbandonWrites(r.frontendView()) // Their senders meant them for this history.
	}
}

// renewClaim looks at p's latest report. Testimony from the later era refutes the old records
// of that era's electors, one of whom is in every quorum, so the old history stays ended.
func (r *Replica) renewClaim(p *peer) {
	k := &r.record
	if k.suspended == nil || !k.kept || p.report.Testimony == nil || p.report.LastTerm < lineage.Era(k.suspendedIn) {
		return
	}
	r.adoptTerm(p.report.LastTerm)
	if r.learnFloors(p.report.Testimony); k.rejoinMarks.allow(r.cfg.ID, k.suspended) {
		k.reached, k.suspended, r.gossip.urgent = k.suspended, nil, true
		r.keepRecord()
	}
}

// floorsOutlastRisk reports whether the voters in an election on an operator's word know of every floor that a missing member has.
// It took a quorum of the others to set one. A run stops vouching when it votes, but forgets nothing, so it counts for a retry too.
func (r *Replica) floorsOutlastRisk(voters []*peer) bool {
	remembering := 0
	count := func(run uint64, canAttest bool) {
		if canAttest && !slices.Contains(r.election.vouched, run) {
			r.election.vouched = append(r.election.vouched, run)
		}
		if slices.Contains(r.election.vouched, run) {
			remembering++
		}
	}
	count(r.incarnation, r.canAttest())
	for _, p := range voters {
		count(p.incarnation, p.report.Vouches)
	}
	return remembering >= len(r.voters)-r.quorum && len(voters)+1 < len(r.voters)
}

// mayVoteIn reports whether this replica may be asked for its vote in a term. For a new era it must see for itself
// that the election is needed and allowed, since the request may have been held up while the cluster mended.
func (r *Replica) mayVoteIn(term uint64) bool {
	if !r.inLaterEra(term) {
		return true
	}
	voters, obstacle := r.unanimousVoters()
	return voters != nil && obstacle == ""
}

// leftForLaterEra reports whether a voter has gone to a later era, and too few are heard in this one to rule out its election.
func (r *Replica) leftForLaterEra() bool {
	gone, staying := 0, 0
	if r.votes() {
		staying++
	}
	for _, p := range r.peers {
		switch {
		case p.Learner:
		case r.inLaterEra(p.report.Term):
			gone++
		case p.present(r.now):
			staying++
		}
	}
	return gone > 0 && staying < r.quorum
}

// awaitsEra reports whether this replica has stood or voted in an era, and nothing has come of that yet.
func (r *Replica) awaitsEra() bool {
	return !r.recovery.admitted() && lineage.Era(r.term) > lineage.Era(r.memLog.last().Term)
}

// abandonEra takes this replica back to its leader's term, if a quorum is confirmed in that term of an earlier era. None of them
// voted in the later one, so that had no leader. To go back is to forget votes, as an old disk does. So the replica
// is left with no record and no trusted disk until an entry confirms it.
func (r *Replica) abandonEra() {
	if !r.awaitsEra() || !r.walQueue.Idle() {
		return
	}
	i := slices.IndexFunc(r.peers, r.leadsEarlierEra)
	if i < 0 {
		return
	}
	leader := r.peers[i]
	r.log.Warn("an accepted risk came to nothing; rejoining those who went on without it")
	state := r.walQueue.State()
	state.Term, state.Vote, state.Provisional = leader.report.Term, leader.ID, true
	r.record.kept, r.record.rejoinMarks = false, rejoinMarks{new(wire.Floors)}
	r.queueRecord(wal.Record{}, state)
	r.role, r.leader, r.election = raft.StateFollower, raft.None, election{leftIn: state.Term}
	for _, p := range r.peers {
		p.warning = voterWarning{}
	}
	if err := r.startRaft(); err != nil {
		panic(err) // it took the same settings at the start
	}
	r.leadershipChanged()
}

func (r *Replica) leadsEarlierEra(leader *peer) bool {
	term, confirmed := leader.report.Term, 0
	for _, p := range r.peers {
		if p.attends(r.now) && p.report.Standing == wire.Standing_STANDING_CONFIRMED && p.report.Term == term {
			confirmed++
		}
	}
	return leader.report.Leading && confirmed >= r.quorum && term < lineage.Era(r.term) && term >= r.memLog.last().Term
}
