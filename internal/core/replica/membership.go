package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/serving"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// RemovedAndEmpty reports whether this replica has been removed, and has neither state nor log.
func (r *Replica) RemovedAndEmpty() bool {
	return r.group.Removed() && r.applied() == 0 && r.memLog.Last().Index == 0
}

// noteChangeApplied syncs the commit index at once. Were the change forgotten in a power cut,
// the next election would wait for a member that may be gone for good.
func (r *Replica) noteChangeApplied() {
	voters := r.group.Voters()
	if r.adoptRoster(r.summary.Roster); !slices.Equal(voters, r.group.Voters()) {
		r.wal.force(r.view(), wal.Record{}, r.walQueue.State())
	}
}

// receiveRoster takes a committed roster from a peer. A leader never adopts one that way, since Raft
// would count the acknowledgements that it already has under the new voters, and could commit entries
// that a later leader has replaced. If its own log has a change to come, it waits to apply that.
// Otherwise it lacks a committed entry, so it has been deposed, and steps down first.
func (r *Replica) receiveRoster(next *wire.Roster) {
	r.drainRaft()
	if r.raft.Leads() && next.Version > r.group.Roster().Version && members.WellFormed(next) {
		if r.view().HasUnappliedChange(r.group.Roster().Version) {
			return
		}
		r.adoptTerm(r.raft.Term() + 1)
	}
	if next.Version > r.group.Roster().Version && members.WellFormed(next) {
		r.applyRejoinDecision(r.rejoin.NoteTerm(r.view(), next.Lineage.GetCommittedTerm()))
		r.applyRejoinDecision(r.rejoin.DistrustElection(r.view(), next))
		r.applyRejoinDecision(r.rejoin.NoteLaterRoster(r.view()))
	}
	before := r.group.Roster()
	r.adoptRoster(next)
	r.forks.StoreRoster(r.view(), before, r.cfg.KeepRoster)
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
	r.applyRejoinDecision(r.rejoin.LearnRosterMarks(r.view()))
	r.router.RosterChanged(r.now)
	r.cfg.Effects.SetRoster(next)
	r.health.SetMembers(r.group.Voters(), members.Learners(next), r.now)
	if !slices.Equal(voters, r.group.Voters()) {
		r.leaderState.readRounds.Abandon() // they may await answers that no longer come
	}
	if r.raft.Configure(before, next) {
		r.drainRaft()
	}
	if r.raft.Leader() != raft.None && (r.group.Self() == nil || !slices.Contains(r.group.Voters(), r.raft.Leader())) {
		r.forgetLeader()
	}
	if news := members.SwapNews(before, next); news != "" {
		r.log.Info("a swap of votes", "what", news)
	}
	switch {
	case r.group.Removed():
		r.log.Warn(serving.RemovedAdvice)
	case before.Version != 0 && (!slices.Equal(voters, r.group.Voters()) || len(before.Members) != len(next.Members)):
		r.log.Info("the members have changed", "voters", len(r.group.Voters()), "learners", len(next.Members)-len(r.group.Voters()))
	}
	r.again()
}
