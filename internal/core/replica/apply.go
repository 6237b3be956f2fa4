package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/frontend"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/lognotes"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/serving"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// copyAwaited is how long log is kept for a peer that fell silent during a copy.
	copyAwaited = time.Minute
	// The state loop may hold entriesAhead entries, within one part in windowPart of the window. That is over 10 ms of its work
	// at the ceiling, where it would otherwise run dry each time that this loop waits for a core (journal/write-path.md).
	entriesAhead = 32
	windowPart   = 8
)

// An applier hands committed entries to the state loop, and acts on their results. An entry
// counts as applied only once those are back.
type applier struct {
	pending int            // entries with the state loop
	spare   []*state.Apply // some that have come back, for their memory
}

func (r *Replica) applied() uint64 { return r.fetcher.Applied(&r.summary) }

// supply keeps the state loop supplied with committed entries for two of its steps, and with more if they are few.
func (a *applier) supply(v group.View, loop *stateLoopQueue, f *frontend.Frontend, limits *Limits) {
	if v.Copying {
		return
	}
	for handed := v.Applied + uint64(a.pending); handed < v.Commit; handed++ {
		pendingBytes := v.Log.Total(handed) - v.Log.Total(v.Applied)
		hasTwoSteps := a.pending >= 2 && pendingBytes >= 2*limits.BatchBytes
		if hasTwoSteps && (a.pending >= entriesAhead || pendingBytes >= limits.WindowBytes/windowPart) {
			return
		}
		a.pending++
		loop.apply(a.requestFor(v.Log.At(handed+1), f))
	}
}

// requestFor also lists the commands whose results this replica's frontend awaits.
func (a *applier) requestFor(e *raftpb.Entry, f *frontend.Frontend) *state.Apply {
	request := a.newRequest()
	request.Index = e.GetIndex()
	request.Term = e.GetTerm()
	request.Entry = memlog.DecodeWith(&request.Decoder, e)
	request.Bytes = memlog.EntryBytes(e)
	noteAwaited := func(b *wire.Batch) {
		for _, command := range b.GetCommands() {
			if f.Awaits(command) {
				request.Awaited = append(request.Awaited, command)
			}
		}
	}
	for _, b := range request.Entry.GetBatches() {
		noteAwaited(b)
	}
	noteAwaited(request.Entry.GetChange().GetBatch())
	return request
}

func (a *applier) newRequest() *state.Apply {
	n := len(a.spare)
	if n == 0 {
		return new(state.Apply)
	}
	request := a.spare[n-1]
	a.spare = a.spare[:n-1]
	return request
}

func (a *applier) recycle(e *state.Apply) {
	if len(a.spare) < entriesAhead/4 {
		clear(e.Awaited)
		clear(e.Outcomes)
		e.Decoder.Reset()
		*e = state.Apply{Decoder: e.Decoder, Awaited: e.Awaited[:0], Outcomes: e.Outcomes[:0]}
		a.spare = append(a.spare, e)
	}
}

// takeApplied acts on the entries that one step of the state loop has applied.
func (r *Replica) takeApplied(entries []*state.Apply) {
	if len(entries) == 0 {
		return
	}
	var commands, logBytes, written int
	var took time.Duration
	clock, hadAuth := r.summary.Clock, r.summary.Auth.Enabled()
	for _, e := range entries {
		r.applier.pending--
		r.summary = e.After
		r.timing.Applying(e.Index)
		r.divergeIfMisread()
		if !r.diverged {
			r.answerEntry(e)
			commands += r.noteEntryApplied(e)
		}
		r.archive.Applied(wal.Position{Index: e.Index, Term: e.Term}, e.Bytes)
		r.notes.Add(e.Index, lognotes.Note{Revision: e.After.Revision, Hash: e.Hash, At: r.now}, e.BadTokens)
		logBytes += e.Bytes
		written += int(e.Written)
		took += e.Took
		r.applier.recycle(e)
	}
	if r.summary.Auth.Enabled() != hadAuth { // A restart without a quorum applies only what the log shows to be committed.
		r.wal.force(r.view(), wal.Record{}, r.walQueue.State())
	}
	r.dropUntracedEntries()
	r.background.Wrote(max(logBytes, written))
	r.donor.Wrote(logBytes, written, r.now)
	r.frontend.ClockMoved(clock, r.summary.Clock, r.now)
	r.monitor.Applied(commands, took, r.now)
	r.replacement.Applied(commands, r.now)
	r.tally.applied += commands
	r.memLog.MarkApplied(r.applied(), r.now)
	r.memLog.Trim(r.applied(), r.tailBytes())
	if r.applied() < r.raft.Commit() {
		r.again()
	}
}

// tailBytes is how much applied log to keep. A peer's copy is of no use unless the entries that follow it are still here.
// Such a peer need not be present, since it is silent while it rebuilds the small state.
// Where the disk has no room for what a lagging peer lacks, that is kept here too.
func (r *Replica) tailBytes() int {
	keep := r.limits.RetainedLogBytes
	onDisk := r.checkpoints.KeepsLogForPeers()
	for _, p := range r.group.Peers() {
		after := p.Report.KeepAfter
		lacks := r.memLog.Total(r.applied()) - r.memLog.Total(p.Report.Applied)
		if after == 0 && !onDisk && int64(lacks) <= r.archive.CheaperThanACopy() {
			after = p.Report.Applied
		}
		if after != 0 && after >= r.memLog.Base().Index && r.now-p.HeardAt < copyAwaited {
			keep = max(keep, min(r.memLog.Total(r.applied())-r.memLog.Total(after), r.limits.CatchUpTailBytes))
		}
	}
	return keep
}

func (r *Replica) answerEntry(e *state.Apply) {
	v := r.frontendView()
	for i := range e.Outcomes {
		outcome := &e.Outcomes[i]
		if outcome.Renewed != nil {
			r.frontend.AnswerRenewals(v, outcome.Batch, outcome.Renewed)
			continue
		}
		if outcome.Auth != r.summary.Auth { // A refusal is judged by the users that it met.
			r.summary.Auth = outcome.Auth
			v = r.frontendView()
		}
		r.frontend.Wrote(outcome.Batch, outcome.Command, outcome.Written)
		r.frontend.AnswerWrite(v, outcome.Batch, outcome.Command, outcome.Result)
	}
	r.summary.Auth = e.After.Auth
}

func (r *Replica) noteEntryApplied(e *state.Apply) (commands int) {
	for _, b := range e.Entry.GetBatches() {
		if b.Incarnation == r.incarnation {
			behind := r.memLog.BytesAfter(r.applied()) > r.memLog.BytesAfter(r.raft.Commit())+r.limits.BatchBytes
			r.frontend.BatchApplied(r.frontendView(), b.Number, behind)
		}
		r.reports.NoteRequest(r.now)
		commands += b.Calls()
	}
	if e.Entry.GetChange() != nil {
		r.noteChangeApplied()
	}
	if tick := e.Entry.GetTick(); tick != nil {
		if !r.memLog.Recovered(e.Index) { // or else it ended before this process began
			r.clock.TickApplied(r.view(), e.Term, e.Index, tick)
		}
		r.hashes.Add(e.Index, e.Hash)
		r.again() // the leader may owe the next
	}
	if r.rejoin.IsRejoinEntry(r.view(), e.Term, e.Index, e.Entry) {
		r.wal.markNoKnownLoss(r.view(), false)
		r.rejoin.CaughtUp(e.Term, e.Index, r.walQueue.Written())
	}
	return commands
}

// noteStateReplaced is told that the store has jumped ahead, perhaps past ticks and past
// this frontend's own writes.
func (r *Replica) noteStateReplaced() {
	r.clock.StateReplaced(r.now)
	r.adoptRoster(r.summary.Roster)
	r.frontend.MarkMayHaveRun()
	r.frontend.ResendWrites(r.frontendView())
}

const misreadAdvice = "a command has read history that this replica lacks, as after a start with less memory: first try one restart"

func (r *Replica) divergeIfMisread() {
	if r.summary.Misread && !r.diverged {
		r.log.Error(misreadAdvice)
		r.diverge()
	}
}

// diverge takes this replica out of service for good, since its state differs from the others'.
func (r *Replica) diverge() {
	if !r.diverged {
		r.diverged = true
		r.reports.Announce()
		r.log.Error(serving.DivergedAdvice, "index", r.applied())
	}
}

// LendToPeers says whether their catch-ups may hold memory beyond the tail's share. If not, what they hold is taken back.
func (r *Replica) LendToPeers(lend bool) {
	r.limits.CatchUpTailBytes = r.cfg.Limits.CatchUpTailBytes
	if lend {
		return
	}
	r.limits.CatchUpTailBytes = r.limits.RetainedLogBytes
	if !r.fetcher.importing() {
		r.memLog.Trim(r.applied(), r.tailBytes())
	}
	r.OnStateLoop((*state.Loop).EndStalledExports, 0)
}
