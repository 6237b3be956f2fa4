package serving

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
)

// The replica also logs these two, when they become true.
const (
	DivergedAdvice = "this replica's state differs from the majority's: stop it, empty its data folder and start it again"
	RemovedAdvice  = "this replica has been removed from the cluster: stop it. To use the machine again, " +
		"add it as a new member, and start it on an empty data folder with --initial-cluster-state existing"
)

var reasons = [...]string{
	Stopping:     "stopping",
	Outdated:     "stopping: this program is too old for the cluster's version",
	Removed:      RemovedAdvice,
	Joining:      "joining: waiting to hear from the members",
	Leaving:      "leaving: this replica is about to be removed",
	Diverged:     DivergedAdvice,
	Copying:      "catching up: copying state from a peer",
	Unconfirmed:  "restarted: waiting to catch up and be confirmed by the others",
	AwaitingJump: "beginning a new history: waiting for its first entry to be committed",
	BehindLeader: "catching up: too far behind the leader",
	BehindDisk:   "catching up: the disk is too slow, or too short of room, to take more of the log",
}

// Status describes the replica and its view of the cluster, as far as the view and the Gate's parts show them.
// checkpointsFail says that checkpoints keep failing.
func (g *Gate) Status(v group.View, diskTroubles []string) *service.Status {
	s := &service.Status{
		MemberID: v.ID(), Leader: v.Leader, Term: v.Term, Commit: v.Commit, Applied: v.Applied,
		Revision: v.Store.Revision, StateBytes: v.Store.Bytes, QuotaBytes: v.Store.Quota, Alarms: v.Store.Alarms,
		Serving: g.serving, CutOff: g.cutOff, Behind: g.staleness.behind, Lagging: g.staleness.lags(v.Now),
		Stalled: g.Stalled(v), Troubles: g.troubles(v, diskTroubles), HasLowerCapacity: v.Health.HasLowerCapacity(v.ID()),
		OtherHistory: g.cfg.Forks.Outgrown() || forks.ConflictingVoters(v) > 0,
		Members:      make([]service.Member, 0, len(v.Roster().Members)),
	}
	if g.cutOff {
		s.Leader = raft.None // whatever Raft still believes, clients would do better elsewhere
	}
	s.Waiting = g.waiting(v, s.Leader != raft.None)
	if stuck := g.cfg.Election.StuckVoter(v); stuck != "" && !g.cfg.Process.Admitted() && !s.OtherHistory {
		s.Waiting = stuck
	}
	if g.serving {
		s.HistoryID, s.Ancestry = v.Store.Lineage.ID(), v.Store.Lineage.Ancestry()
		s.Lineage, _ = v.Store.Lineage.Encode().MarshalVT() // it cannot fail
	}
	if v.Roster().Version > members.Founders {
		s.ClusterVersion = v.ClusterVersion()
	}
	for _, m := range v.Roster().Members {
		verdict := v.Health.Verdict(m.Id)
		member := service.Member{
			ID: m.Id, Name: m.Name, Zone: m.Zone, PeerURLs: m.PeerUrls, ClientURLs: m.ClientUrls,
			Learner: m.Learner, Standby: m.Standby, Applied: v.Applied,
			Slow: verdict.Resource.String(), Evidence: verdict.Evidence(), Harmless: v.Health.Harmless(m.Id, v.Now),
			Lasting: v.Health.Lasting(m.Id) && (m.Id != v.ID() || !g.onlyRestarted(v)),
		}
		if p := v.Peer(m.Id); p != nil {
			member.Applied, member.Via = p.Report.Applied, g.cfg.Routes.Via(m.Id)
		}
		member.SlowFor, member.QuietFor = v.Health.SlowPeriod(m.Id, v.Now)
		s.Members = append(s.Members, member)
	}
	return s
}

// waiting tells an operator what the replica waits for. It is empty while the replica serves under a leader.
func (g *Gate) waiting(v group.View, led bool) string {
	stage := g.Stage(v)
	reason := reasons[stage]
	if stage == Abandoned {
		reason = g.cfg.Forks.Describe(v)
	} else if stage == Unconfirmed && v.Store.LacksHistory && g.cfg.Process.Current() {
		reason = "restarted: it lacks the oldest history, and waits for the leader to trim that, or for a compaction"
	}
	if led || v.Self() == nil || g.stopping || v.Diverged || g.cfg.Forks.MayBeAbandoned(v) {
		return reason
	}
	switch obstacle := g.cfg.Election.Obstacle(v); {
	case obstacle != "" && forks.ConflictingVoters(v) > 0:
		return g.cfg.Forks.Describe(v) + "; meanwhile " + obstacle
	case obstacle != "":
		return obstacle
	case g.cutOff:
		return "cut off from the majority"
	case reason == "":
		return "electing a leader"
	}
	return reason
}

// troubles says what is wrong that needs no verdict. There is no verdict when a majority has the same fault.
func (g *Gate) troubles(v group.View, diskTroubles []string) (troubles []string) {
	if g.Stalled(v) {
		troubles = append(troubles, "no write has completed for several seconds")
	}
	if g.cfg.WAL.Syncing(v.Now) >= group.StalledAfter {
		troubles = append(troubles, "the disk is full or hung")
	}
	troubles = append(troubles, diskTroubles...)
	if g.cfg.Process.RecordFailed(v) {
		troubles = append(troubles, "--runtime-dir cannot hold its record, so a restart would count as a reboot")
	}
	for _, a := range v.Store.Alarms {
		if said := "the alarm " + a.Type.String() + " is raised, and writes are refused"; g.serving && !slices.Contains(troubles, said) {
			troubles = append(troubles, said)
		}
	}
	for _, p := range v.Peers() {
		if p.HasDuplicateProcess(v.Now) {
			troubles = append(troubles, "two processes claim to be "+p.Name+"; stop the one that is not at its peer URL")
		}
	}
	return troubles
}

// onlyRestarted reports whether nobody has accused this replica since just after it caught up.
// Any verdict against it is then for its absence, and no reason to turn clients away.
func (g *Gate) onlyRestarted(v group.View) bool {
	_, quiet := v.Health.SlowPeriod(v.ID(), v.Now)
	process := g.cfg.Process
	return process.Confirmed() && !v.Health.Accused(v.ID()) && v.Now-quiet < process.ConfirmedAt()+accusationsLinger
}
