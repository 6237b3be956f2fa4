package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// leftBehindAfter is how long a replica serves while the others go on and its disk keeps it from following.
// Its clients need the rest of their leases' time to renew them elsewhere.
const leftBehindAfter = 1500 * time.Millisecond

// noteLeftBehind times how long this replica has taken no entries because of its disk, while a quorum goes on without it.
// That it could take some does not end this, since that is so for a moment whenever a checkpoint fills the disk.
func (r *Replica) noteLeftBehind() {
	switch {
	case r.leftBehindAt == 0:
		if r.disks.Overwhelmed(r.applied()) && r.view().OthersHaveItAll() {
			r.leftBehindAt = r.now
		}
	case r.clock.TickAt() > r.leftBehindAt || r.view().QuorumApplied() <= r.memLog.Last().Index:
		r.leftBehindAt = 0
	}
}

func (r *Replica) updateServing() {
	if cutOff := !r.view().HearsQuorum(); cutOff != r.cutOff {
		r.cutOff, r.statusChanged = cutOff, true
	}
	r.noteLeftBehind()
	stage := r.lifecycle()
	serving := stage == lifeServing
	changed := serving != r.serving
	r.serving, r.statusChanged = serving, r.statusChanged || changed
	if r.staleness.update(stage, r.applied(), r.view().QuorumApplied, r.now) {
		r.statusChanged = true
	}
	if serving || !changed {
		return
	}
	// Writes stay: only their results can tell a client what became of them.
	r.refuseReads()
	r.handoff.control(state.EndWatches{})
}

// stalled reports whether the log stands still under a leader. Even an idle one logs a tick twice a second.
func (r *Replica) stalled() bool {
	return r.serving && r.leader != raft.None && !r.cutOff && r.now-max(r.clock.TickAt(), r.election.LeaderKnownAt()) >= group.StalledAfter
}

// troubles says what is wrong that needs no verdict. There is none when a majority has the same fault.
func (r *Replica) troubles() (troubles []string) {
	if r.stalled() {
		troubles = append(troubles, "no write has completed for several seconds")
	}
	if r.walQueue.Syncing(r.now) >= group.StalledAfter {
		troubles = append(troubles, "the disk is full or hung")
	}
	if r.checkpoints.KeepsFailing(r.checkpointView()) {
		troubles = append(troubles, "checkpoints cannot be written, so the log only grows")
	}
	if r.rejoin.RecordFailed() && len(r.group.Voters()) > group.FewVoters {
		troubles = append(troubles, "--runtime-dir cannot hold its record, so a restart would count as a reboot")
	}
	for _, a := range r.summary.Alarms {
		if said := "the alarm " + a.Type.String() + " is raised, and writes are refused"; r.serving && !slices.Contains(troubles, said) {
			troubles = append(troubles, said)
		}
	}
	for _, p := range r.group.Peers() {
		if p.HasTwin(r.now) {
			troubles = append(troubles, "two processes claim to be "+p.Name+"; stop the one that is not at its peer URL")
		}
	}
	return troubles
}

// StatusChanged reports whether anything that clients act on has changed since Status.
func (r *Replica) StatusChanged() bool { return r.statusChanged }

// Status describes the replica and its view of the cluster.
func (r *Replica) Status() *service.Status {
	r.statusChanged = false
	s := &service.Status{
		ClusterID: r.cfg.ClusterID, MemberID: r.cfg.ID, Leader: r.leader, Term: r.term,
		Commit: r.commit, Applied: r.applied(), Revision: r.summary.Revision,
		StateBytes: r.summary.Bytes, QuotaBytes: r.summary.Quota, Space: r.space(), Alarms: r.summary.Alarms,
		Serving: r.serving, Waiting: r.whyNotServing(), CutOff: r.cutOff, Behind: r.staleness.behind,
		Lagging: r.staleness.lags(r.now),
	}
	s.Troubles, s.Stalled, s.CPUOverloaded = r.troubles(), r.stalled(), r.swampedLikeItsPeers()
	s.Stuck = r.handoff.delay(r.now) >= hopelessStateDelay
	s.Lesser = r.health.Lesser(r.cfg.ID)
	s.HeaderClusterID = r.summary.Lineage.ClusterID(r.cfg.ClusterID, r.term)
	if leader := r.view().ReportedLeader(); s.HeaderClusterID == 0 && leader != nil { // It forwards calls while it catches up.
		s.HeaderClusterID = leader.Lineage.ClusterID(r.cfg.ClusterID, r.term)
	}
	if r.serving {
		s.HistoryID, s.Ancestry = r.summary.Lineage.ID(), r.summary.Lineage.Ancestry()
		s.Lineage, _ = r.summary.Lineage.Encode().MarshalVT() // it cannot fail
	}
	if r.group.Roster().Version > members.Founders {
		s.ClusterVersion = r.view().ClusterVersion()
	}
	s.OtherHistory = r.forks.Outgrown() || forks.ConflictingVoters(r.view()) > 0
	s.Members = make([]service.Member, 0, len(r.group.Roster().Members))
	if r.cutOff {
		s.Leader = raft.None // whatever raft still believes, clients would do better elsewhere
	}
	if s.Leader == raft.None && r.group.Self() != nil && !r.stopping && !r.diverged && !r.forks.MayBeAbandoned(r.view()) {
		obstacle := r.election.Obstacle(r.view())
		if obstacle != "" && forks.ConflictingVoters(r.view()) > 0 {
			s.Waiting = r.forks.Describe(r.view()) + "; meanwhile " + obstacle
		} else if obstacle != "" {
			s.Waiting = obstacle
		} else if r.cutOff {
			s.Waiting = "cut off from the majority"
		} else if s.Waiting == "" {
			s.Waiting = "electing a leader"
		}
	}
	if stuck := r.election.StuckVoter(r.view()); stuck != "" && !r.rejoin.Admitted() && !s.OtherHistory {
		s.Waiting = stuck
	}
	for _, m := range r.group.Roster().Members {
		v := r.health.Verdict(m.Id)
		lasting := r.health.Lasting(m.Id) && (m.Id != r.cfg.ID || !r.onlyRestarted())
		s.Members = append(s.Members, service.Member{
			ID: m.Id, Name: m.Name, PeerURLs: m.PeerUrls, ClientURLs: m.ClientUrls, Learner: m.Learner,
			Slow: v.Resource.String(), Evidence: v.Evidence(), Lasting: lasting, Harmless: r.health.Harmless(m.Id, r.now),
		})
		r.observe(&s.Members[len(s.Members)-1])
	}
	return s
}
