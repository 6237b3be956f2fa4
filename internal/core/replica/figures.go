package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replication/readindex"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// Figures copies what the replica has counted, and measures its queues. Its cost does not
// depend on how much they hold.
func (r *Replica) Figures() *service.Figures {
	link := r.monitor.Link()
	traffic := r.frontend.Traffic()
	traffic.LeaderChanges = r.leaderChanges
	f := &service.Figures{
		Traffic: traffic, DiskDelay: r.walQueue.Delay(r.now), LoopDelay: r.monitor.LoopDelay(r.now),
		LinkCapacity: link.Capacity, LinkWait: max(link.QuorumWait, link.AnswerWait),
		DiskRates: r.disk.Rates(r.now), DamagedFiles: r.checkpoints.DamagedFiles(),
		Pending: r.frontend.PendingWrites(), Compacted: r.summary.Compacted, Leases: r.summary.Leases, Expired: r.summary.Expired,
		HistorySpan: r.summary.Horizon.Span, HistoryPeriod: r.summary.Horizon.Period,
		Copying: r.fetcher.importing(), Queues: slices.Concat(r.queues(), r.space(), r.stateLoopQueue.queues),
		Quotas: r.summary.QuotaFigures, Throttled: r.throttle.Counts(),
		Archived: r.group.Roster().GetArchived(), ArchiveRetirements: r.group.Roster().GetArchiveRetirements(),
		WatchStreams: r.stateLoopQueue.gauges.WatchStreams, LaggingWatchers: r.stateLoopQueue.gauges.LaggingWatchers,
	}
	if r.fetcher.Phase() >= catchup.Receiving {
		f.CopiedBytes = r.checkpoints.FileBytes()
	}
	for _, p := range r.group.Peers() {
		f.Peers = append(f.Peers, service.PeerFigures{ID: p.ID, RoundTrips: r.monitor.RoundTrips(p)})
	}
	return f
}

func (r *Replica) queues() []service.Queue {
	l, applied := &r.limits, r.applied()
	chunks := service.Items("checkpoint_chunks", r.checkpoints.Queued(), checkpointer.ChunksInFlight)
	if r.fetcher.importing() {
		chunks.Limit = int64(2 * l.FetchBytes / l.BatchBytes)
	}
	queues := []service.Queue{
		service.Bytes("door", r.frontend.Held(admission.Ordinary), l.FrontendBytes),
		service.Bytes("renewals", r.frontend.Held(admission.Renewal), l.RenewalBytes),
		service.Bytes("proposals", r.leaderState.proposer.TakenBytes()+r.memLog.BytesAfter(applied), l.WindowBytes),
		service.Bytes("unapplied", r.memLog.Total(r.raft.Commit())-r.memLog.Total(applied), l.WindowBytes),
		service.Bytes("unsynced_log", r.walQueue.BacklogBytes(), l.BacklogBytes),
		service.Bytes("log_since_checkpoint", r.checkpoints.LogBytes(), r.checkpoints.LogLimit()),
		service.Bytes("tail", r.memLog.Total(applied)-r.memLog.Total(0), l.RetainedLogBytes).Retaining(),
		service.Bytes("held_appends", r.restorer.Bytes(), l.WindowBytes/2),
		service.Items("held_messages", r.walQueue.Held(), walqueue.MaxHeld),
		service.Items("read_rounds", r.leaderState.readRounds.InProgress(), readindex.MaxRounds),
		service.Items("long_reads", r.stateLoopQueue.gauges.LongReads, state.MaxLongReads),
		chunks,
		r.throttle.Queue(),
	}
	if r.raft.Leads() {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if id != r.cfg.ID {
				inFlight := 0
				if p.State == tracker.StateReplicate {
					inFlight = r.memLog.Total(p.Next-1) - r.memLog.Total(p.Match)
				}
				queues = append(queues, service.Bytes("in_flight", inFlight, l.WindowBytes).For(id))
			}
		})
	}
	return queues
}

// space measures the state against each limit that refuses its growth. They are the leader's limits, which apply to all.
func (r *Replica) space() []service.Queue {
	space := []service.Queue{service.Bytes(service.QuotaSpace, r.summary.Bytes, r.summary.Quota)}
	memory := r.limits.StateBytes
	if leader := r.view().ReportedLeader(); leader != nil {
		memory = leader.Report.MemoryHolds
	}
	if memory > 0 {
		space = append(space, service.Bytes(service.MemorySpace, r.summary.Footprint, memory))
	}
	if disk, limited := r.disks.Space(r.view(), r.cannotLead()); limited {
		space = append(space, disk)
	}
	return space
}
