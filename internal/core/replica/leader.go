package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/fanout"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

const (
	// rejoinEvery is how often a replica that still waits gets another rejoin entry. It may
	// have skipped the last, by copying state.
	rejoinEvery = 100 * time.Millisecond

	// batchesAnEntry is how many full batches one entry may hold.
	batchesAnEntry = 4
	// An entry waits for the last one's sync for at most spacingsASync times BatchSpacing.
	spacingsASync = 5
	// Beyond a full window, renewals have room of one part in renewalPart of it.
	renewalPart = 8
)

// A leaderState is what a replica does while it leads. It starts afresh with each term.
type leaderState struct {
	proposals  proposals
	proposedAt time.Duration
	readAt     time.Duration // when the latest round of reads started

	beyondBytes int // taken since the window last had room

	longWriteIndex uint64 // of the latest entry with one
	longWriteUntil time.Duration

	duplicates *duplicateFilter // nil until the first batch
	elider     *fanout.Elider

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

	readRounds readRounds
}

func (r *Replica) resetLeaderState() {
	r.leaderState = leaderState{electedAt: r.now, proposedAt: longAgo, readAt: longAgo, heartbeatAt: r.now + heartbeatEvery, elider: fanout.NewElider()}
}

// takeBatch queues a front door's batch for the log. It drops what there is no room for, and
// the door sends those commands again.
func (r *Replica) takeBatch(whole wire.EncodedBatch, appliedThere uint64, holders []uint64) {
	o := &r.leaderState
	if r.role != raft.StateLeader || r.fetcher.importing() || r.diskOverwhelmed() {
		return
	}
	full := o.proposals.takenBytes()+r.memLog.bytesAfter(r.applied()) >= r.limits.WindowBytes
	if full && o.beyondBytes >= r.limits.WindowBytes/renewalPart {
		return
	}
	id, next := whole.ID(), r.memLog.last().Index+1
	duplicates := r.duplicateFilter()
	var changes []*api.Command
	hasLongWrite := false
	omitted, err := whole.Refused(func(c *api.Command) bool {
		switch {
		case full && !service.IsRenewal(c): // Ticks go on, so renewals must.
			return false
		case r.isChange(c):
			changes = append(changes, proto.CloneOf(c))
			return false
		case !duplicates.take(c, id.Boot, appliedThere, next):
			return false
		}
		hasLongWrite = hasLongWrite || len(c.Body) >= longWriteBytes
		return true
	})
	if err != nil {
		return
	}
	r.takeChanges(id.Boot, changes)
	rest := whole.Without(omitted)
	if full {
		o.beyondBytes += len(rest) + entryOverhead
	} else {
		o.beyondBytes = 0
	}
	o.elider.Note(id, len(rest), omitted, holders)
	o.proposals.push(rest, hasLongWrite) // Even an empty batch shows its frontend what was lost.
}

func (r *Replica) takeReadRequest(request readRequest) {
	if r.role != raft.StateLeader {
		return
	}
	r.gossip.busyAt = r.now
	r.leaderState.readRounds.request(request)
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
	if r.stepHandOver() {
		return
	}
	r.proposeUpkeep()
	r.tendRoster()
	if r.awaitsStateLoop() {
		return
	}

	// A round of reads goes with an entry if there is one, to share its system calls.
	proposing := o.proposals.waiting() && r.due(r.nextEntryAt())
	canRead := o.readRounds.canStart() && r.committedInTerm()
	if canRead && (proposing || r.due(o.readAt+r.limits.BatchSpacing)) {
		o.readAt = r.now
		r.raft.ReadIndex(o.readRounds.start())
	}
	for proposing && o.proposals.waiting() {
		o.proposedAt = r.now
		r.proposeBatches()
	}
}

// nextEntryAt is later while the last entry is being synced. Another would only wait at every disk, and have
// cost its own messages. The leader's disk stands for them all, unless a quorum's are quicker.
func (r *Replica) nextEntryAt() time.Duration {
	syncing := !r.walQueue.Idle() && r.commit < r.memLog.last().Index
	if syncing {
		return r.leaderState.proposedAt + spacingsASync*r.limits.BatchSpacing
	}
	return r.leaderState.proposedAt + r.limits.BatchSpacing
}

// heartbeatInterval is longer for a distant leader that was elected unanimously, as one of two always is, until its
// first commit. Raft deposes a leader that has had no answers in twenty heartbeats, and nobody else could be elected.
func (r *Replica) heartbeatInterval() time.Duration {
	if r.electors() == nil && len(r.voters) > 2 || r.committedInTerm() {
		return heartbeatEvery
	}
	return min(max(heartbeatEvery, r.health.UsualReply(r.now)/8), leaderTimeout/2)
}

// committedInTerm reports whether the leader's commit index covers all earlier leaders'.
func (r *Replica) committedInTerm() bool {
	term, _ := r.memLog.Term(r.commit)
	return term == r.term
}

func (r *Replica) proposeBatches() {
	waiting := &r.leaderState.proposals
	batches := waiting.peek(batchesAnEntry * r.limits.BatchBytes)
	r.noteLongWrite()
	r.propose(new(wire.Entry), batches...)
	waiting.drop(len(batches))
}

func (r *Replica) propose(e *wire.Entry, batches ...wire.EncodedBatch) {
	o := &r.leaderState
	e.MaxWriteKeys, e.NoSpace = r.limits.MaxWriteKeys, r.limits.StateBytes > 0 && r.summary.Footprint >= r.limits.StateBytes
	e.NoSpace = e.NoSpace || o.disks.Limit().NoGrowth
	e.NoPuts = o.disks.Limit().NoPuts
	e.DivideSessions, e.Rules = true, version.Rules
	if !r.fetcher.importing() {
		e.LeaderApplied, e.LeaderRevision = r.applied(), r.summary.Revision
	}
	e.MaxCost = r.limits.MaxCost
	e.DeleteSliceKeys = r.limits.DeleteSliceKeys
	e.ClockMicros = r.clockForJump()
	if e.Rejoins != nil || e.Change != nil {
		e.Floors = r.record.floors.known
	}
	_ = r.raft.Propose(o.proposals.encode(e, batches)) // raft copies it; if it is dropped, whoever wants it asks again
}

// proposeUpkeep logs the passing of time, and the return of restarted replicas.
func (r *Replica) proposeUpkeep() {
	o := &r.leaderState
	if r.diskOverwhelmed() || !r.committedInTerm() {
		return
	}
	e := wire.Entry{Tick: r.nextTick()}
	if r.now >= o.rejoinsAt && r.memLog.bytesAfter(r.commit) < r.limits.WindowBytes {
		for _, p := range r.peers {
			if p.present(r.now) && !p.report.Importing && (!r.wantsEntries(p) || p.report.Resumed) {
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
		o.tickIndex = r.memLog.last().Index
		o.ceiling.Proposed(o.tickIndex, e.Tick.FromMs+e.Tick.ElapsedMs, o.tickedAt)
		r.tickOrigin.Proposed(lease.TickID{Term: r.term, Index: o.tickIndex}, r.now)
	}
}

func (r *Replica) answerReadRequest(to readRequest, index uint64) {
	reply := &wire.ReadRound{Number: to.number, Index: index, ClockMs: r.leaderState.ceiling.At(r.commit, r.now)}
	if p := r.peer(to.from); p != nil {
		r.send(p, wire.Log, &wire.Message{ToBoot: to.boot, ReadReply: reply})
	} else if to.from == r.cfg.ID {
		r.takeReadReply(reply)
	}
}

func (r *Replica) takeReadReply(reply *wire.ReadRound) {
	r.direct.Close(reply.Number)
	r.frontend.ConfirmReads(reply.Number, reply.Index, reply.ClockMs)
}
