package group

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// A View is the group and this replica's place in it, at one moment. The replica makes one for each call of a
// policy, which must not keep it. A policy changes nothing through it but the Timer.
type View struct {
	*Group
	Now time.Duration

	// These are what Raft last said of itself. Leader is raft.None if it knows of none.
	Role                 raft.StateType
	Leader, Term, Commit uint64
	Log                  *memlog.Log

	Store   *state.Summary // as of the state loop's latest result
	Applied uint64
	Copying bool // the store is being replaced by a peer's, so Store describes an incomplete state
	// Diverged says that the store differs from the others', so it must not be answered from, saved or given away.
	Diverged bool

	Health *health.Detector
	Timer  *Timer
}

// A Timer is when the replica next has work to do.
type Timer struct{ At time.Duration }

// Due reports whether a time has come, and otherwise brings the timer forward to it.
func (t *Timer) Due(at, now time.Duration) bool {
	if now < at {
		t.At = min(t.At, at)
	}
	return now >= at
}

// Due reports whether a time has come, and otherwise asks for a step of the replica when it does.
func (v View) Due(at time.Duration) bool { return v.Timer.Due(at, v.Now) }

// Leads reports whether this replica is Raft's leader.
func (v View) Leads() bool { return v.Role == raft.StateLeader }

// Epoch is the first term since an operator last accepted the risk of losing writes. The history of a later epoch
// may lack entries that an earlier one committed.
func (v View) Epoch() uint64 { return lineage.Epoch(v.Term) }

// InLaterEpoch reports whether a term is of a later epoch than this replica's.
func (v View) InLaterEpoch(term uint64) bool { return lineage.Epoch(term) > v.Epoch() }

// AwaitsJump reports whether this replica is in a new history, and has yet to apply the jump in the revision that begins it.
func (v View) AwaitsJump() bool { return v.Store.JumpDue || v.Epoch() > lineage.Epoch(v.Store.Term) }

// ClusterVersion is the newest that is known to be committed. It is the gate for what a replica sends and proposes.
func (v View) ClusterVersion() uint32 {
	return max(members.ClusterVersion(v.roster), v.Store.ClusterVersion)
}

// CommittedInTerm reports whether the commit index covers all that earlier leaders committed.
func (v View) CommittedInTerm() bool {
	term, _ := v.Log.Term(v.Commit)
	return term == v.Term
}

// RosterIsRecent reports whether the log is at most one change ahead of the roster. Otherwise
// a quorum of this roster need not meet one that has committed something, and must not elect.
func (v View) RosterIsRecent() bool { return !v.HasUnappliedChange(v.roster.Version + 1) }

// HasUnappliedChange reports whether the log holds an unapplied change to the roster of that version, or a later one.
func (v View) HasUnappliedChange(version uint64) bool {
	return v.Log.HasChange(v.Applied, func(c *wire.Change) bool { return c.GetFrom() >= version })
}

// ReportedLeader returns the peer that says it leads, in a term no older than this replica's, or nil.
// It is how a replica that takes no part in consensus knows of a leader.
func (v View) ReportedLeader() (leader *Peer) {
	for _, p := range v.peers {
		if p.Report.Leading && p.Present(v.Now) && p.Report.Term >= v.Term && (leader == nil || p.Report.Term > leader.Report.Term) {
			leader = p
		}
	}
	return leader
}

// CompareLog is positive if p's log is better than this replica's by Raft's order, and negative if it is worse.
func (v View) CompareLog(p *Peer) int {
	last := v.Log.Last()
	return cmp.Or(cmp.Compare(p.Report.LastTerm, last.Term), cmp.Compare(p.Report.LastIndex, last.Index))
}

// CountVoters counts the peers that are present voters and match. This replica is not among them.
func (v View) CountVoters(matches func(*Peer) bool) (n int) {
	for _, p := range v.peers {
		if p.PresentVoter(v.Now) && matches(p) {
			n++
		}
	}
	return n
}

// OwnVote is what this replica adds to a count of voters: 1 if it is one, and otherwise 0.
func (v View) OwnVote() int {
	if v.Votes() {
		return 1
	}
	return 0
}

// HearsQuorum reports whether this replica is in touch with a majority.
func (v View) HearsQuorum() bool {
	return v.OwnVote()+v.CountVoters(func(*Peer) bool { return true }) >= v.quorum
}

// QuorumApplied returns the last entry that a quorum has applied without this replica, or zero.
func (v View) QuorumApplied() uint64 {
	var applied []uint64
	for _, p := range v.peers {
		if p.PresentVoter(v.Now) && p.Confirmed() {
			applied = append(applied, p.Report.Applied)
		}
	}
	if len(applied) < v.quorum {
		return 0
	}
	slices.Sort(applied)
	return applied[len(applied)-v.quorum]
}

// OthersHaveItAll reports whether a quorum works without this replica, and has committed more than it holds.
// Each of them then has on its disk every write that this replica has.
func (v View) OthersHaveItAll() bool {
	working := v.CountVoters(func(p *Peer) bool { return p.Confirmed() && !p.Report.Importing })
	leader := v.ReportedLeader()
	return working >= v.quorum && leader != nil && leader.Report.Applied > v.Log.Last().Index
}

// LagOf is how far behind this replica a peer is that has got to index: how long ago the next entry was applied here.
func (v View) LagOf(index uint64) time.Duration { return v.Log.LagOf(index, v.Now) }

// QuorumSyncTime is how long a quorum's disks take, or zero if that is unknown or no less than limit.
func (v View) QuorumSyncTime(limit time.Duration) time.Duration {
	if sync := v.Health.UsualDisk(v.Now); sync < limit {
		return sync
	}
	return 0
}

// QuorumSyncLatency is QuorumSyncTime without the part that load explains, given this replica's own such time.
func (v View) QuorumSyncLatency(own, limit time.Duration) time.Duration {
	latencies := append(make([]time.Duration, 0, 8), own)
	for _, p := range v.peers {
		if p.PresentVoter(v.Now) {
			latencies = append(latencies, time.Duration(cmp.Or(p.Report.SyncLatency, p.Report.DiskDelay)))
		}
	}
	if len(latencies) < v.quorum {
		return 0
	}
	slices.Sort(latencies)
	if latency := latencies[v.quorum-1]; latency < limit {
		return latency
	}
	return 0
}

// SlowToReach reports whether this replica accuses a member of anything that would delay a message.
func (v View) SlowToReach(id uint64) bool {
	return slices.ContainsFunc(v.Health.Accusations(), func(a health.Accusation) bool { return a.Member == id && delaysMessages(a.Resource) })
}

func delaysMessages(r health.Resource) bool { return r != health.Disk && r != health.Behind }

// SlowOnMostLinks reports whether a quorum finds a member slow to reach. A verdict would not do: one
// broken link also leaves a replica behind, and among three that is enough for a verdict.
func (v View) SlowOnMostLinks(id uint64) bool {
	links := 0
	if v.SlowToReach(id) {
		links++
	}
	for _, p := range v.peers {
		if !p.Present(v.Now) && (id != v.id || v.Now-p.HeardAt >= health.LastReportCounts) {
			continue // its last report would stand for ever
		}
		for _, a := range p.Report.Accusations {
			if a.Member == id && delaysMessages(health.Resource(a.Resource)) {
				links++
			}
		}
	}
	return links >= v.quorum
}
