package replica

import (
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/watch"
)

const (
	// Progress is remembered at this grain, and for so many marks: longer than a far replica may lag.
	markEvery = time.Millisecond
	maxMarks  = 4096

	// copyAwaited is how long log is kept for a peer that fell silent during a copy.
	copyAwaited = time.Minute
)

// An applier feeds committed entries to the store.
type applier struct {
	tickAt     time.Duration // when the logged clock last moved
	tickCameAt time.Duration // when that tick entered the log here, which is no earlier than it was measured
	excess     int64         // cost of the commands applied in this step
	marks      []mark        // recent progress, by which others' lag is measured
}

type mark struct {
	index uint64
	at    time.Duration
}

func (r *Replica) applied() uint64 {
	if r.fetcher.importing() {
		return r.fetcher.leftAt
	}
	index, _ := r.summary.Index, r.summary.Term
	return index
}

// decodeEntry returns nil for an entry that holds nothing, or nothing readable. Every
// replica then skips it alike.
func decodeEntry(e *raftpb.Entry) *wire.Entry {
	decoded := new(wire.Entry)
	if len(e.Data) == 0 || decoded.UnmarshalVTUnsafe(e.Data) != nil {
		return nil
	}
	return decoded
}

func (r *Replica) stepApply() {
	if r.fetcher.importing() {
		return
	}
	before, commands := r.applied(), 0
	logBytes, clock := 0, r.summary.Clock
	written, added := r.state.Growth()
	r.applier.excess = 0
	began := r.cfg.Stopwatch()
	for budget := r.limits.BatchBytes; budget > 0 && r.applier.excess < costAStep && r.applied() < r.commit; {
		e := r.memLog.at(r.applied() + 1)
		leases := r.summary.Leases
		commands += r.apply(e)
		budget -= entryBytes(e)
		logBytes += entryBytes(e)
		r.noteFanOut(len(e.Data))
		endedMany := leases-r.summary.Leases > lease.ExpiriesPerTick/16
		if endedMany || r.state.Deleting() && r.summary.Clock != clock {
			break // each tick may write a slice, and a backlog can hold hundreds
		}
	}
	if r.applied() > before {
		r.dropUntracedEntries()
		writtenNow, _ := r.state.Growth()
		r.background.Wrote(max(logBytes, int(writtenNow-written)))
		r.noteClockMoved(clock)
		r.gossip.meter.Applied(commands, r.cfg.Stopwatch()-began, r.now)
		r.replacement.policy.Applied(commands, r.now)
		r.tally.applied += commands
		r.markProgress()
		r.memLog.trim(r.applied(), r.tailBytes())
	}
	if r.state.Upkeep(commands, added, r.now) || r.applied() < r.commit {
		r.again()
	}
}

// tailBytes is how much applied log to keep. A peer's copy is of no use unless the entries that follow it are still here.
// Such a peer need not be present, since it is silent while it rebuilds the small state.
func (r *Replica) tailBytes() int {
	keep := r.limits.TailBytes
	for _, p := range r.peers {
		if after := p.report.KeepAfter; after != 0 && after >= r.memLog.base.Index && r.now-p.heardAt < copyAwaited {
			keep = max(keep, min(r.memLog.total(r.applied())-r.memLog.total(after), r.limits.CatchUpTailBytes))
		}
	}
	return keep
}

func (r *Replica) apply(e *raftpb.Entry) (commands int) {
	decoded := decodeEntry(e)
	if r.gossip.diverged {
		r.state.Apply(e.GetIndex(), e.GetTerm(), decoded, nil)
		r.summary = r.state.Summary()
		return 0
	}
	r.summary.Index = e.GetIndex() // which its answers name
	r.state.Apply(e.GetIndex(), e.GetTerm(), decoded, func(b *wire.Batch, i int, result store.Result) {
		if result.Err == api.ErrForgotten { // It is judged by the users of that moment.
			r.summary.Auth = r.state.Summary().Auth
		}
		r.answerWrite(b, i, result)
	})
	r.summary = r.state.Summary()
	for _, b := range decoded.GetBatches() {
		r.noteBatchApplied(b)
		r.gossip.busyAt, commands = r.now, commands+b.Calls()
	}
	if decoded.GetChange() != nil {
		r.noteChangeApplied()
	}
	if decoded.GetTick() != nil {
		if e.GetIndex() > r.memLog.recovered { // or else it ended before this run began
			r.noteTickApplied(e.GetIndex(), decoded.Tick)
		}
		r.noteHash(e.GetIndex())
		r.again() // the leader may owe the next
	}
	r.noteApplied(e.GetTerm(), decoded)
	return commands
}

// noteStateReplaced is told that the store has jumped ahead, perhaps past ticks and past
// this door's own writes.
func (r *Replica) noteStateReplaced() {
	r.applier.tickAt, r.applier.tickCameAt = r.now, r.now
	r.adoptRoster(r.summary.Roster)
	r.frontend.doubtCalls()
	r.resendCalls()
}

func (r *Replica) markProgress() {
	a := &r.applier
	if n := len(a.marks); n > 0 && r.now-a.marks[n-1].at < markEvery {
		a.marks[n-1].index = r.applied()
		return
	}
	if a.marks = append(a.marks, mark{r.applied(), r.now}); len(a.marks) > maxMarks {
		a.marks = a.marks[1:]
	}
}

// lagOf is how long ago this replica applied what comes after index.
func (r *Replica) lagOf(index uint64) time.Duration {
	marks := r.applier.marks
	if i := sort.Search(len(marks), func(i int) bool { return marks[i].index > index }); i < len(marks) {
		return r.now - marks[i].at
	}
	return 0
}

// OpenWatch starts a watch stream, whose methods are events like any other. It returns nil,
// having ended the sink, if the replica is not serving.
func (r *Replica) OpenWatch(sink service.WatchSink) *watch.Stream {
	if !r.serving {
		sink.End(api.ErrNotServing)
		return nil
	}
	return r.state.Watches().Open(sink)
}
