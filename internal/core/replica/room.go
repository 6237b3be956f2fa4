package replica

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file joins package disklimit to the rest of the replica.

const (
	warnOfDisksEvery = time.Minute
	// loneCommandBytes is the log that a command takes beyond its body and credential, if it has an entry to itself.
	loneCommandBytes = 256
	// leastRationedRoom is a frontend's share of a disk that has no room. The log still has the rest of its segments.
	leastRationedRoom = 256 << 10
)

// logRoom is what this replica reports as such.
func (r *Replica) logRoom() int64 {
	if !r.checkpoints.Short() {
		return 0
	}
	return max(r.checkpoints.LogRoom(), 1)
}

// refuseBeyondRation answers a write that the log has no room for while puts are refused, and reports whether it did.
func (r *Replica) refuseBeyondRation(call *service.Call) bool {
	c := call.Command
	if !r.putsRefused() || !r.serving || service.IsRenewal(c) {
		return false
	}
	write := disklimit.Write{Bytes: loneCommandBytes + len(c.Credential), Adds: store.Adds(c), Sender: call.Holder()}
	refusal := service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: disklimit.StayAway}
	if write.Adds && r.putsWait() {
		// A sender with a session backs off by itself. If told to stay away, it would hold back its reads and deletes too.
		refusal.RetryAfter = 0
		if c.Session == 0 {
			refusal.RetryAfter = admission.RetryAfter // Package etcdapi then lets a large put wait.
		}
		r.frontend.TurnAway(r.frontendView(), call, refusal)
		return true
	}
	if !write.Adds {
		write.Bytes += len(c.Body)
	}
	share := r.diskView(make([]disklimit.Voter, 0, 8)).LogRoom() / int64(len(r.group.Peers())+1)
	if r.rations.Take(write, max(share, leastRationedRoom), r.now) {
		return false
	}
	if write.Adds && c.Session == 0 { // Otherwise a copy may run elsewhere, and only the log can tell.
		refusal = service.Answer{Err: rpctypes.ErrGRPCNoSpace}
	}
	r.frontend.TurnAway(r.frontendView(), call, refusal)
	return true
}

// limitEntry puts the leader's decision in an entry.
func (r *Replica) limitEntry(e *wire.Entry) {
	limit := r.leaderState.disks.Limit()
	e.NoSpace = e.NoSpace || limit.NoGrowth
	e.NoPuts = limit.NoPuts && !r.putsWait()
	if r.view().ClusterVersion() >= version.Third {
		e.KeptResultBytes = limit.KeptBytes
	}
}

// diskView appends the voters to the given memory.
func (r *Replica) diskView(voters []disklimit.Voter) disklimit.View {
	voters = append(voters, disklimit.Voter{
		Holds: r.checkpoints.DiskHolds(), NoRoomForBase: r.checkpoints.NoRoomForBase(), SyncDelay: r.diskDelay(),
		Unfit: r.unfit(), Present: true, Acknowledges: true, LogRoom: r.logRoom(),
	})
	for _, p := range r.group.Peers() {
		if p.Learner {
			continue
		}
		voters = append(voters, disklimit.Voter{
			Holds: p.Report.DiskHolds, NoRoomForBase: p.Report.NoRoomForBase, SyncDelay: time.Duration(p.Report.DiskDelay),
			Unfit: p.Report.Unfit, Present: p.Present(r.now), LogRoom: p.Report.LogRoom,
			Acknowledges: p.Admitted() && !p.Report.Importing,
		})
	}
	state := r.summary.ExportBytes
	return disklimit.View{
		Voters: voters, Quorum: r.group.Quorum(), StateBytes: state, KeptBytes: r.summary.KeptResultBytes,
		LeastHistory: min(max(state/64, int64(r.limits.BatchBytes)), r.limits.HistoryBytes),
		MostHistory:  r.limits.historyCeiling(r.summary.Footprint),
	}
}

func (r *Replica) stepDiskLimit() {
	o := &r.leaderState
	before := o.disks.Limit()
	o.disks.Decide(r.diskView(make([]disklimit.Voter, 0, 8)), r.now)
	limit := o.disks.Limit()
	if limit.NoGrowth && !before.NoGrowth && r.now >= o.warnOfDisksAt {
		o.warnOfDisksAt = r.now + warnOfDisksEvery
		r.log.Warn("a quorum's disks are too small for more data, so growth is refused: delete some, or give them room",
			"state_bytes", r.summary.ExportBytes)
	}
	r.gossip.urgent = r.gossip.urgent || limit.NoPuts != before.NoPuts
}

// historyCrowdsDisks reports whether a tick is needed soon, to lower the history's limit.
func (r *Replica) historyCrowdsDisks() bool {
	limit := r.leaderState.disks.Limit().HistoryBytes
	return limit < r.limits.historyCeiling(r.summary.Footprint) && min(r.summary.HistoryBytes, r.summary.HistoryLimit) > limit+limit/8
}

// historyOverflows reports whether ticks are needed soon, since each trims a little of a history that is far over its limit.
func (r *Replica) historyOverflows() bool {
	limit := r.summary.HistoryLimit
	return r.summary.HistoryBytes-limit > limit/8
}

// putsRefused reports whether the leader is logging nothing that adds to the state.
func (r *Replica) putsRefused() bool {
	leader := r.view().ReportedLeader()
	return r.leaderState.disks.Limit().NoPuts || leader != nil && leader.Report.RefusingPuts
}

// putsWait reports whether they are only held back so far.
func (r *Replica) putsWait() bool {
	return r.putsRefused() && r.diskView(make([]disklimit.Voter, 0, 8)).PutsMayWait()
}

// awaitsRoom reports whether a leader must drop a batch. Its frontend will send the rest again without the puts.
func (r *Replica) awaitsRoom(b wire.EncodedBatch) bool {
	return r.putsWait() && slices.ContainsFunc(b.Decode().GetCommands(), store.Adds)
}

// stuckForRoom reports whether only a copy can help. This replica takes no entries until it has written a base
// that does not fit, so it would never hear of a delete.
func (r *Replica) stuckForRoom() bool {
	return r.checkpoints.StuckForRoom() && r.view().OthersHaveItAll()
}

// copyBlocksQuorum reports whether a restarted voter can be admitted only by a unanimous election, and all are there for one.
// An entry cannot do it, since the quorum for that needs a voter whose copy of the state does not fit its disk.
func (r *Replica) copyBlocksQuorum() bool {
	acknowledging, restarted, stuck := 0, 0, 0
	count := func(standing wire.Standing, isStuck bool) {
		switch {
		case isStuck:
			stuck++
		case standing == wire.Standing_STANDING_UNCONFIRMED:
			restarted++
		default:
			acknowledging++
		}
	}
	count(r.rejoin.Standing(), r.fetcher.importing() && r.checkpoints.Short())
	for _, p := range r.group.Peers() {
		if p.Learner {
			continue
		}
		if !p.PresentVoter(r.now) || !p.Report.Whole || time.Duration(p.Report.DiskDelay) > group.LeaderTimeout {
			return false
		}
		count(p.Report.Standing, p.Report.Importing && (p.Report.NoRoomForBase || p.Report.LogRoom > 0))
	}
	return stuck > 0 && acknowledging < r.group.Quorum() && acknowledging+restarted >= r.group.Quorum()
}

// resignForShortDisk makes way for that election, and reports whether it did.
func (r *Replica) resignForShortDisk() bool {
	o := &r.leaderState
	if !r.copyBlocksQuorum() {
		o.unblockedAt = r.now
	}
	if r.now < max(o.unblockedAt, o.electedAt)+3*group.LeaderTimeout { // A voter with its record resumes sooner.
		return false
	}
	r.log.Warn("a restarted replica cannot be confirmed while another's disk is too small for its copy; resigning, so that all can elect a leader")
	r.adoptTerm(r.term + 1)
	return true
}
