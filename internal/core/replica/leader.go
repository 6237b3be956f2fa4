package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
	"github.com/quarrystone/steadyhand/internal/core/replication/proposer"
	"github.com/quarrystone/steadyhand/internal/core/replication/readindex"
)

// rejoinEvery is how often a replica that still waits gets another rejoin entry. It may
// have skipped the last, by copying state.
const rejoinEvery = 100 * time.Millisecond

// A leaderState is what a replica does while it leads. It starts afresh with each term.
type leaderState struct {
	proposer *proposer.Proposer
	elider   *fanout.Elider

	longWriteIndex uint64 // of the latest entry with one
	longWriteUntil time.Duration

	electedAt   time.Duration
	heartbeatAt time.Duration
	tickIndex   uint64 // of the latest tick proposed
	tickedAt    time.Duration
	ceiling     lease.Ceiling
	firstTickAt time.Duration
	ticks       int // how many have been proposed that count time
	rejoinsAt   time.Duration
	changes     changes

	disks         disklimit.Limiter
	warnOfDisksAt time.Duration
	unblockedAt   time.Duration // see copyBlocksQuorum

	readRounds readindex.Rounds
	readAt     time.Duration // when the latest started
}

func (r *Replica) resetLeaderState() {
	elider := fanout.NewElider()
	r.leaderState = leaderState{
		electedAt: r.now, readAt: group.LongAgo, heartbeatAt: r.now + group.HeartbeatInterval, elider: elider,
		proposer: proposer.New(proposer.Config{
			WindowBytes: r.limits.WindowBytes, BatchBytes: r.limits.BatchBytes, Spacing: r.limits.BatchSpacing,
			Seed: r.incarnation, IsChange: r.isChange, Elider: elider,
		}),
	}
}

// takeBatch queues a frontend's batch for the log, or drops it.
func (r *Replica) takeBatch(f proposer.Forwarded) {
	if r.role != raft.StateLeader || r.fetcher.importing() || r.diskOverwhelmed() || r.awaitsRoom(f.Batch) {
		return
	}
	changes := r.leaderState.proposer.Take(f, r.memLog.Last().Index+1, r.memLog.BytesAfter(r.applied()))
	r.takeChanges(f.Batch.ID().Boot, changes)
}

func (r *Replica) takeReadRequest(request readindex.Request) {
	if r.role != raft.StateLeader {
		return
	}
	r.gossip.busyAt = r.now
	r.leaderState.readRounds.Ask(request)
}

func (r *Replica) stepLeader() {
	if r.role != raft.StateLeader {
		return
	}
	o := &r.leaderState
	if r.due(o.heartbeatAt) {
		o.heartbeatAt = r.now + r.heartbeatInterval()
		r.raft.Tick()
		if r.drainRaft(); r.role != raft.StateLeader {
			return
		}
	}
	r.noteLaggards()
	r.stepDiskLimit()
	if r.commit < o.longWriteIndex {
		o.longWriteUntil = r.now + longWriteLingers
	}
	if r.resignForShortDisk() || r.stepHandOver() {
		return
	}
	r.proposeUpkeep()
	r.tendRoster()
	if r.awaitsStateLoop() {
		return
	}

	// A round of reads goes with an entry if there is one, to share its system calls.
	proposing := o.proposer.Waiting() && r.due(r.nextEntryAt())
	canRead := o.readRounds.CanStart() && r.view().CommittedInTerm()
	if canRead && (proposing || r.due(o.readAt+r.limits.BatchSpacing)) {
		o.readAt = r.now
		r.raft.ReadIndex(o.readRounds.Start())
	}
	for proposing && o.proposer.Waiting() {
		r.noteLongWrite()
		r.propose(new(wire.Entry), o.proposer.Pop(r.now)...)
	}
}

// nextEntryAt lets the leader's disk stand for them all, unless a quorum's are quicker.
func (r *Replica) nextEntryAt() time.Duration {
	syncing := !r.walQueue.Idle() && r.commit < r.memLog.Last().Index
	return r.leaderState.proposer.DueAt(syncing)
}

// heartbeatInterval is longer for a distant leader that was elected unanimously, as one of two always is, until its
// first commit. Raft deposes a leader that has had no answers in twenty heartbeats, and nobody else could be elected.
func (r *Replica) heartbeatInterval() time.Duration {
	if r.electors() == nil && len(r.group.Voters()) > 2 || r.view().CommittedInTerm() {
		return group.HeartbeatInterval
	}
	return min(max(group.HeartbeatInterval, r.health.UsualReply(r.now)/8), group.LeaderTimeout/2)
}

func (r *Replica) propose(e *wire.Entry, batches ...wire.EncodedBatch) {
	o := &r.leaderState
	e.MaxWriteKeys, e.NoSpace = r.limits.MaxWriteKeys, r.limits.StateBytes > 0 && r.summary.Footprint >= r.limits.StateBytes
	r.limitEntry(e)
	e.DivideSessions, e.Rules = true, version.Rules
	if !r.fetcher.importing() {
		e.LeaderApplied, e.LeaderRevision = r.applied(), r.summary.Revision
	}
	e.MaxCost = r.limits.MaxCost
	e.DeleteSliceKeys = r.limits.DeleteSliceKeys
	e.ClockMicros = r.clockForJump()
	if e.Rejoins != nil || e.Change != nil {
		e.Floors = r.rejoin.Marks()
	}
	_ = r.raft.Propose(o.proposer.Encode(e, batches)) // raft copies it; if it is dropped, whoever wants it asks again
}

// proposeUpkeep logs the passing of time, and the return of restarted replicas.
func (r *Replica) proposeUpkeep() {
	o := &r.leaderState
	if r.diskOverwhelmed() || !r.view().CommittedInTerm() {
		return
	}
	e := wire.Entry{Tick: r.nextTick()}
	rejoinsDue := r.now >= o.rejoinsAt+r.handoff.delay(r.now)/2 // A stalled state loop frees none, so their gaps double while it lasts.
	if rejoinsDue && r.memLog.BytesAfter(r.commit) < r.limits.WindowBytes {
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
		r.proposeExpiries(e.Tick)
	}
	if r.drainRaft(); e.Tick != nil {
		if o.tickIndex == 0 {
			o.firstTickAt = r.now
		}
		o.tickIndex = r.memLog.Last().Index
		o.ceiling.Proposed(o.tickIndex, e.Tick.FromMs+e.Tick.ElapsedMs, o.tickedAt)
		r.tickOrigin.Proposed(lease.TickID{Term: r.term, Index: o.tickIndex}, r.now)
	}
}

func (r *Replica) answerReadRequest(to readindex.Request, index uint64) {
	reply := &wire.ReadRound{Number: to.Number, Index: index, ClockMs: r.leaderState.ceiling.At(r.commit, r.now)}
	if p := r.group.Peer(to.From); p != nil {
		r.send(p, wire.Log, &wire.Message{ToBoot: to.Boot, ReadReply: reply})
	} else if to.From == r.cfg.ID {
		r.takeReadReply(reply)
	}
}

func (r *Replica) takeReadReply(reply *wire.ReadRound) {
	r.direct.Close(reply.Number)
	r.frontend.ConfirmReads(reply.Number, reply.Index, reply.ClockMs)
}
