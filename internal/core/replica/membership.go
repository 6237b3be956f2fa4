package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/serving"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

func (r *Replica) startMembership() {
	first, unstored := r.firstRoster()
	if r.adoptRoster(first); unstored {
		r.keepRoster(nil)
	}
}

// RemovedAndEmpty reports whether this replica has been removed, and has neither state nor log.
func (r *Replica) RemovedAndEmpty() bool {
	return r.group.Removed() && r.applied() == 0 && r.memLog.Last().Index == 0
}

// noteChangeApplied syncs the commit index at once. Were the change forgotten in a power cut,
// the next election would wait for a member that may be gone for good.
func (r *Replica) noteChangeApplied() {
	voters := r.group.Voters()
	if r.adoptRoster(r.summary.Roster); !slices.Equal(voters, r.group.Voters()) {
		r.queueRecord(wal.Record{}, r.walQueue.State())
	}
}

// receiveRoster takes a committed roster from a peer. A leader never adopts one that way, since Raft
// would count the acknowledgements that it already has under the new voters, and could commit entries
// that a later leader has replaced. If its own log has a change to come, it waits to apply that.
// Otherwise it lacks a committed entry, so it has been deposed, and steps down first.
func (r *Replica) receiveRoster(next *wire.Roster) {
	r.drainRaft()
	if r.role == raft.StateLeader && next.Version > r.group.Roster().Version && members.WellFormed(next) {
		if r.view().HasUnappliedChange(r.group.Roster().Version) {
			return
		}
		r.adoptTerm(r.term + 1)
	}
	if next.Version > r.group.Roster().Version && members.WellFormed(next) {
		r.obey(r.rejoin.NoteTerm(r.view(), next.Lineage.GetCommittedTerm()))
		r.obey(r.rejoin.DoubtElection(r.view(), next))
		r.obey(r.rejoin.NoteLaterRoster(r.view()))
	}
	before := r.group.Roster()
	r.adoptRoster(next)
	r.keepRoster(before)
}

// adoptRoster moves to a committed roster, if it is newer. The version of one from another history, which
// an empty replica can have been shown, counts for nothing.
func (r *Replica) adoptRoster(next *wire.Roster) {
	if next.GetVersion() <= r.group.Roster().Version && !r.forks.IsForeign(r.view(), r.group.Roster()) || !members.WellFormed(next) {
		return
	}
	if !r.meetVersion(next.ClusterVersion) {
		return
	}
	r.drainRaft() // those who are leaving should still hear of the commit
	before, voters := r.group.Roster(), r.group.Voters()
	r.group.Adopt(next, r.memLog.Last().Index+1)
	r.statusChanged = true
	r.reports.Announce()
	r.obey(r.rejoin.LearnRosterMarks(r.view()))
	r.router.RosterChanged(r.now)
	r.cfg.Effects.SetRoster(next)
	r.health.SetMembers(r.group.Voters(), members.Learners(next), r.now)
	if !slices.Equal(voters, r.group.Voters()) {
		r.leaderState.readRounds.Abandon() // they may await answers that no longer come
	}
	r.configureRaft(before)
	if r.leader != raft.None && (r.group.Self() == nil || !slices.Contains(r.group.Voters(), r.leader)) {
		r.forgetLeader()
	}
	switch {
	case r.group.Removed():
		r.log.Warn(serving.RemovedAdvice)
	case before.Version != 0 && (!slices.Equal(voters, r.group.Voters()) || len(before.Members) != len(next.Members)):
		r.log.Info("the members have changed", "voters", len(r.group.Voters()), "learners", len(next.Members)-len(r.group.Voters()))
	}
	r.again()
}

// configureRaft takes raft from one roster to the present one. They may be many changes apart,
// so it passes through their joint configuration, which is stricter than either.
func (r *Replica) configureRaft(before *wire.Roster) {
	var changes []*raftpb.ConfChangeSingle
	change := func(kind raftpb.ConfChangeType, id uint64) {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: &id})
	}
	if before.Version == 0 { // a joint configuration needs a voter on each side
		change(raftpb.ConfChangeAddNode, r.group.Voters()[0])
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Changes: changes})
	}
	for _, m := range r.group.Roster().Members {
		switch was := members.Find(before, m.Id); {
		case was != nil && was.Learner == m.Learner:
		case m.Learner:
			change(raftpb.ConfChangeAddLearnerNode, m.Id)
		default:
			change(raftpb.ConfChangeAddNode, m.Id)
		}
	}
	for _, m := range before.Members {
		if members.Find(r.group.Roster(), m.Id) == nil {
			change(raftpb.ConfChangeRemoveNode, m.Id)
		}
	}
	if len(changes) > 0 {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
		r.memLog.SetConfState(r.raft.ApplyConfChange(&raftpb.ConfChangeV2{}))
		r.drainRaft()
	}
}

// A roster from a peer is stored beside the log, and the next run begins with it. Otherwise former
// voters would only have to restart, while the present ones are down, to elect a leader among themselves.

// firstRoster returns the newest that this run starts with, and whether it has yet to be stored.
func (r *Replica) firstRoster() (first *wire.Roster, unstored bool) {
	first = r.cfg.Roster
	if stored := r.summary.Roster; stored.GetVersion() > first.GetVersion() {
		first = stored
	}
	heard := new(wire.Roster)
	if heard.UnmarshalVTUnsafe(r.cfg.HeardRoster) == nil && heard.Version > first.GetVersion() && members.WellFormed(heard) && !r.forks.IsForeign(r.view(), heard) {
		return heard, false
	}
	return first, first == r.cfg.Roster
}

// keepRoster stores the present roster, if the state lacks it and it has other members than the one before.
func (r *Replica) keepRoster(before *wire.Roster) {
	sameSeat := func(a, b *wire.Member) bool { return a.Id == b.Id && a.Learner == b.Learner }
	known := r.group.Roster().Version <= max(r.summary.Roster.GetVersion(), members.Founders)
	if known || r.cfg.KeepRoster == nil || slices.EqualFunc(before.GetMembers(), r.group.Roster().Members, sameSeat) {
		return
	}
	if r.forks.Lineage(r.view()).JustRestored() {
		return // It may be from a forgotten member of an earlier restore of the same file.
	}
	encoded, _ := r.group.Roster().MarshalVT() // it cannot fail
	r.cfg.KeepRoster(encoded)
}
