package replica

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/leaseclock"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
	"github.com/quarrystone/steadyhand/internal/core/replication/proposer"
	"github.com/quarrystone/steadyhand/internal/core/replication/readindex"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// rejoinEvery is how often the leader logs another rejoin entry for a process that is still unconfirmed.
// That process may have skipped the last entry by copying state.
const rejoinEvery = 100 * time.Millisecond

// A leaderState is what a replica does while it leads. It starts afresh with each term.
type leaderState struct {
	proposer *proposer.Proposer
	stripper *fanout.BatchStripper

	heartbeatAt time.Duration
	rejoinsAt   time.Duration

	readRounds readindex.Rounds
	readAt     time.Duration // when the latest started
}

func (r *Replica) resetLeaderState() {
	r.clock.NewTerm(r.now)
	r.disks.NewTerm(r.now)
	r.reconfig.NewTerm()
	stripper := fanout.NewBatchStripper(r.memLog.Checksum)
	r.leaderState = leaderState{
		readAt: group.LongAgo, heartbeatAt: r.now + group.HeartbeatInterval, stripper: stripper,
		proposer: proposer.New(proposer.Config{
			WindowBytes: r.limits.WindowBytes, BatchBytes: r.limits.BatchBytes, Spacing: r.limits.BatchSpacing,
			Seed: r.incarnation, IsChange: r.isChange, BatchStripper: stripper,
		}),
	}
}

// takeBatch queues a frontend's batch for the log, or drops it.
func (r *Replica) takeBatch(f proposer.Forwarded) {
	if !r.raft.Leads() || r.fetcher.importing() || r.disks.Overwhelmed(r.applied()) {
		return
	}
	if r.putsWait() && slices.ContainsFunc(f.Batch.Decode().GetCommands(), store.Adds) {
		return // Its frontend will send the rest again without the puts.
	}
	changes := r.leaderState.proposer.Take(f, r.memLog.Last().Index+1, r.memLog.BytesAfter(r.applied()))
	r.takeChanges(f.Batch.ID().Incarnation, changes)
}

func (r *Replica) takeReadRequest(request readindex.Request) {
	if !r.raft.Leads() {
		return
	}
	r.reports.NoteRequest(r.now)
	request.At = r.now
	r.leaderState.readRounds.Ask(request)
}

func (r *Replica) stepLeader() {
	if !r.raft.Leads() {
		return
	}
	o := &r.leaderState
	if r.due(o.heartbeatAt) {
		o.heartbeatAt = r.now + r.election.HeartbeatInterval(r.view())
		r.raft.Tick()
		if r.drainRaft(); !r.raft.Leads() {
			return
		}
	}
	r.noteCatchingUp()
	r.reports.AnnounceIf(r.disks.Decide(r.view(), r.cannotLead()))
	r.longWrite.Reached(r.raft.Commit(), r.now)
	if r.standstill.Step(r.view(), o.readRounds.Oldest(), r.walQueue.Delay(r.now)) {
		r.log.Warn("this leader has made no progress for seconds, though a quorum seems well; asking to be replaced")
	}
	if r.disks.MustResign(r.view(), r.rejoin.Admitted()) {
		r.adoptTerm(r.raft.Term() + 1)
		return
	}
	if paused, transferee := r.handover.Step(r.view()); paused {
		if transferee != nil {
			r.send(transferee, wire.Log, &wire.Message{Invitation: &wire.Invitation{Term: r.raft.Term(), LastIndex: r.memLog.Last().Index}})
		}
		return
	}
	r.proposeUpkeep()
	r.stepChanges()
	// A late state loop keeps ticks from being made. Until this leader is replaced, the cluster must not serve while its lease clock stands still.
	if r.stateLoopQueue.delay(r.now) > leaseclock.TickEvery {
		return
	}

	o.readRounds.AnswerWithoutRound(r.raft.Commit(), r.answerReadRequest)
	// A round of reads goes with an entry if there is one, to share its system calls.
	proposing := o.proposer.Waiting() && r.due(r.nextEntryAt())
	canRead := o.readRounds.CanStart() && r.view().CommittedInTerm()
	if canRead && (proposing || r.due(o.readAt+r.limits.BatchSpacing)) {
		o.readAt = r.now
		r.raft.ReadIndex(o.readRounds.Start())
	}
	// One entry in a step. A backlog would otherwise keep the leader silent, and the followers idle, until all of it was copied.
	if proposing {
		if o.proposer.HasLongWrite() && r.longWrite.Begin(r.nextIndex(), r.now) {
			r.broadcast(wire.Control)
		}
		r.propose(new(wire.Entry), o.proposer.Pop(r.now)...)
		if o.proposer.Waiting() {
			r.again()
		}
	}
}

// nextEntryAt returns when the next entry may be proposed. It is later while the last entry is neither synced here
// nor committed, since the leader takes its own sync as a sign that the followers' disks are busy too.
func (r *Replica) nextEntryAt() time.Duration {
	syncing := !r.walQueue.Idle() && r.raft.Commit() < r.memLog.Last().Index
	return r.leaderState.proposer.DueAt(syncing)
}

func (r *Replica) propose(e *wire.Entry, batches ...wire.EncodedBatch) {
	o := &r.leaderState
	e.MaxWriteKeys, e.NoSpace = r.limits.MaxWriteKeys, r.limits.StateBytes > 0 && r.summary.Footprint >= r.limits.StateBytes
	r.disks.LimitEntry(e, r.putsWait())
	e.DivideSessions, e.Rules = true, version.Rules
	if !r.fetcher.importing() {
		e.LeaderApplied, e.LeaderRevision = r.applied(), r.summary.Revision
	}
	e.MaxCost, e.ProposedMicros = r.limits.MaxCost, r.cfg.TimeOfDay()
	e.DeleteSliceKeys = r.limits.DeleteSliceKeys
	if e.ClockMicros = clockForJump(r.view(), r.cfg.TimeOfDay, r.log); e.ClockMicros != 0 {
		e.ExactBump = r.election.ExactBump(r.view())
	}
	if !r.summary.HasTokenSecret && r.cfg.TokenSecret != nil {
		e.TokenSecret = r.cfg.TokenSecret()
	}
	if e.Rejoins != nil || e.Change != nil {
		e.RejoinMarks = r.rejoin.Marks()
	}
	r.raft.Propose(o.proposer.Encode(e, batches))
}

// proposeUpkeep logs the passing of time, and the return of restarted replicas.
func (r *Replica) proposeUpkeep() {
	o := &r.leaderState
	if r.disks.Overwhelmed(r.applied()) || !r.view().CommittedInTerm() {
		return
	}
	e := wire.Entry{Tick: r.nextTick()}
	rejoinsDue := r.now >= o.rejoinsAt+r.stateLoopQueue.delay(r.now)/2 // A stalled state loop frees none, so their gaps double while it lasts.
	if rejoinsDue && r.memLog.BytesAfter(r.raft.Commit()) < r.limits.WindowBytes {
		for _, p := range r.group.Peers() {
			if p.Present(r.now) && !p.Report.Importing && (!r.wantsEntries(p) || p.Report.Resumed) {
				r.readmit(p, &e)
				o.rejoinsAt = r.now + rejoinEvery
			}
		}
	}
	if e.Tick == nil && e.Rejoins == nil {
		return
	}
	r.propose(&e)
	if e.Tick != nil {
		for _, tick := range r.clock.ExpiryTicks(r.view(), e.Tick) {
			r.propose(&wire.Entry{Tick: tick})
		}
	}
	if r.drainRaft(); e.Tick != nil {
		r.clock.Proposed(r.view(), e.Tick)
	}
}

// nextTick returns a tick if one is due, with this leader's limits on the store.
func (r *Replica) nextTick() *wire.Tick {
	v := r.view()
	tick := r.clock.NextTick(v, leaseclock.Needs{RenewalWait: r.frontend.RenewalWait(), Trimming: r.disks.HistoryMustShrink(v)})
	if tick == nil {
		return nil
	}
	if lag := time.Duration(store.ExpiryLag(tick)) * time.Millisecond; lag > leaseclock.TickEvery {
		r.log.Debug("leases end late, since renewals may be waiting", "expiry_lag", lag)
	}
	tick.HistoryBytes, tick.QuotaBytes, tick.TrimTo = r.disks.HistoryLimit(), r.limits.QuotaBytes, r.readers.trimTo(v)
	if !r.summary.Lineage.Named() {
		tick.HistoryName, tick.OwnClusterId = r.incarnation, true
	}
	return tick
}

func (r *Replica) answerReadRequest(to readindex.Request, index uint64) {
	reply := &wire.ReadRound{Number: to.Number, Index: index, ClockMs: r.clock.Ceiling(r.raft.Commit(), r.now)}
	wait := r.timing.WaitForIndex(index, to.At, r.now)
	if p := r.group.Peer(to.From); p != nil {
		r.send(p, wire.Log, wait.AddTo(&wire.Message{ToBoot: to.Incarnation, ReadReply: reply}))
	} else if to.From == r.cfg.ID {
		r.takeReadReply(reply, wait)
	}
}

func (r *Replica) takeReadReply(reply *wire.ReadRound, wait timing.QuorumWait) {
	r.direct.Close(reply.Number)
	r.frontend.ConfirmReads(reply.Number, reply.Index, reply.ClockMs, timing.Confirmation{At: r.now, Wait: wait})
}
