package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// This file joins package serving to the rest of the replica.

func (r *Replica) updateServing() {
	changed, stopped := r.gate.Update(r.view())
	r.statusChanged = r.statusChanged || changed
	if stopped { // Reads go elsewhere, which costs them nothing. Writes stay: only their results can tell a client what became of them.
		r.frontend.RefuseReads(r.frontendView())
		r.stateLoopQueue.control(state.RefuseReads{})
		r.stateLoopQueue.control(state.EndWatches{})
	}
}

// StatusChanged reports whether anything that clients act on has changed since Status.
func (r *Replica) StatusChanged() bool { return r.statusChanged }

// Status describes the replica and its view of the cluster.
func (r *Replica) Status() *service.Status {
	r.statusChanged = false
	s := r.gate.Status(r.view(), append(r.checkpoints.Troubles(r.checkpointView()), r.fetcher.Troubles()...))
	s.ClusterID, s.Zone, s.Space = r.cfg.ClusterID, r.cfg.Zone, r.space()
	s.Swaps, s.SwapObstacle = r.group.Roster().Swaps, r.reconfig.SwapObstacle(r.view())
	s.HeldSwaps = r.reconfig.HeldSwaps(r.view())
	s.Stuck = r.stateLoopQueue.delay(r.now) >= hopelessStateDelay
	// It counts as overloaded only if it has no fault that would make another a better frontend.
	// Replicas that are all short of processor time find each other behind, or slow to sync, by turns.
	fault := r.health.Verdict(r.cfg.ID).Resource
	s.CPUOverloaded = r.frontend.CPUOverloaded(r.now) && !s.HasLowerCapacity && fault != health.Network && fault != health.Narrowed && fault != health.Cores
	s.HeaderClusterID = r.summary.Lineage.ClusterID(r.cfg.ClusterID, r.raft.Term())
	if leader := r.view().ReportedLeader(); s.HeaderClusterID == 0 && leader != nil { // It forwards calls while it catches up.
		s.HeaderClusterID = leader.Lineage.ClusterID(r.cfg.ClusterID, r.raft.Term())
	}
	return s
}

// AtRest reports whether the replica is well, has a leader, and has had nothing to do for a while.
func (r *Replica) AtRest() bool {
	led := r.raft.Leader() != raft.None && !r.gate.CutOff()
	return !r.reports.Busy(r.now) && r.gate.Serving() && led && !r.gate.Stalled(r.view()) && !r.health.Slow(r.cfg.ID)
}
