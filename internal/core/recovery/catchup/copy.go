package catchup

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// reloadAfter is how long a leader waits for a donor, before it goes back to the state on its own disk.
	reloadAfter = 3 * time.Second
	// A copy that has brought in hopelessFactor times the state is not gaining on the writes,
	// and its file would grow for as long as that lasts.
	hopelessFactor = 4
)

// A Phase is how far a copy of the state has got. They come in this order.
type Phase uint8

// The phases.
const (
	NoCopy              Phase = iota // entries are fetched whenever the leader cannot, or may not, send them
	FinishingCheckpoint              // state is needed, and less of it once the store as it stands is on disk
	AwaitingDisk                     // state is needed; the checkpoint in progress must drain first
	Receiving
	Sweeping // it has all come, and the keys that were deleted meanwhile are being removed
	Saving   // it is all in memory, but may not be vouched for until it is on disk
)

// A stateCopy goes to the store and to a checkpoint file as it arrives, and carries on from any donor
// at the same cursor. Only the small state, at its end, must come from one. The store is brought up to date
// in place, however old it is, and emptied only if it cannot be trusted.
type stateCopy struct {
	phase Phase
	// jobs are with the state loop. Until they are back the cursor and the summary are out of date, so
	// no fetch and no other attempt begins.
	jobs   int
	leftAt uint64 // the applied index when copying began
	cursor store.Cursor
	afresh bool        // empty the store, and copy everything
	rebase bool        // copy everything, for a new base file, but keep the store
	final  store.Chunk // while sweeping; it is written once the state has been checked
	donors []*Peer     // those that have given chunks to this attempt, the latest last

	// Of the latest chunk.
	lineage    lineage.Lineage
	donorTerm  uint64
	importedAt time.Duration
	fixed      bool

	hopefulAt time.Duration // the last time at which this was not a leader in want of a donor
	installed bool          // it has ended, and the entries after it are still being fetched
	course    course
}

// Phase returns that of the copy.
func (f *Fetcher) Phase() Phase { return f.copy.phase }

// Copying reports whether the store is being replaced, and so must be left alone.
func (f *Fetcher) Copying() bool { return f.copy.phase != NoCopy }

// Applied is the last entry that the replica may say it has applied.
func (f *Fetcher) Applied(summary *state.Summary) uint64 {
	if f.Copying() {
		return f.copy.leftAt
	}
	return summary.Index
}

// KeepAfter is the entry after which a copy will need the log, until it has had that; or zero.
func (f *Fetcher) KeepAfter(summary *state.Summary, commit uint64) uint64 {
	switch c := &f.copy; {
	case c.phase > AwaitingDisk:
		return summary.Imported
	case c.phase == NoCopy && c.installed:
		return commit
	}
	return 0
}

// MustReload reports whether the replica has long led with a part of a copy that no peer can complete.
func (f *Fetcher) MustReload(now time.Duration) bool {
	return f.Copying() && now-f.copy.hopefulAt > reloadAfter
}

// tied reports whether giving up a fetch would lose what has arrived of the small state, or the copy's fixed end.
func (c *stateCopy) tied() bool { return c.phase == Receiving && (c.fixed || store.Tied(c.cursor)) }

func (f *Fetcher) beginCopy(v *View) {
	f.inbox = inbox{}
	f.copy.leftAt = v.Summary.Index
	f.copy.lineage = f.host.Lineage()
	f.restartCopy(v, false)
	f.copy.phase = FinishingCheckpoint
	f.host.CopyBegan()
}

func (f *Fetcher) restartCopy(v *View, afresh bool) {
	c := &f.copy
	c.phase = AwaitingDisk
	c.afresh = afresh
	c.rebase = false
	c.final = store.Chunk{}
	f.closeStream(v.Now)
	f.host.Announce()
}

// restartFile gives up the checkpoint file for a new base, but not what the store has received.
func (f *Fetcher) restartFile(v *View) {
	f.restartCopy(v, false)
	f.copy.rebase = true
}

// historyBytes is about the most history that a copy has to bring. The limit may be far above that, since it follows the free memory.
func (v *View) historyBytes() int64 {
	largest := int64(store.DefaultHistoryBytes)
	for _, p := range v.Peers {
		largest = max(largest, p.Report.HistoryBytes)
	}
	return min(largest, v.Summary.HistoryLimit)
}

// reviewCopy begins a copy, or starts it again, if the disk or the history calls for that.
func (f *Fetcher) reviewCopy(v *View) {
	c := &f.copy
	f.reviewCopyAsLeader(v)
	if c.phase > AwaitingDisk && f.disk.File().Failed {
		f.restartFile(v)
	}
	if c.phase > AwaitingDisk && f.host.Outdated(c.lineage) {
		f.log.Info("the leader is in another epoch; copying everything")
		f.restartCopy(v, true)
	}
	hopelessBytes := hopelessFactor*max(v.Summary.Footprint+v.historyBytes(), c.course.stateBytes) + f.limits.MaxLogBytes
	if c.phase == Receiving && f.disk.File().Bytes > hopelessBytes {
		f.log.Warn("the copy is slower than the writes; starting it again, to free the disk", "bytes", f.disk.File().Bytes)
		f.restartFile(v)
	}
	if c.phase == Receiving && !f.disk.File().Base && f.disk.ShortOfRoom() {
		f.log.Warn("the disk is short of room; copying everything, which replaces the checkpoints")
		f.restartFile(v)
	}
	if c.phase == NoCopy && !v.Diverged && !v.Applying && f.disk.StuckForRoom() {
		f.beginCopy(v)
	}
}

// reviewCopyAsLeader deals with a replica that was elected while it copied. Its log has all that is committed, so it needs
// no copy, and there may be nobody to give one: those behind its log in memory can get the state only from it.
func (f *Fetcher) reviewCopyAsLeader(v *View) {
	c := &f.copy
	untouched := c.jobs == 0 && c.phase <= Receiving && v.Summary.Whole && v.Summary.Index == c.leftAt
	if v.Leading && f.Copying() && untouched {
		f.log.Info("elected before any state had come; the copy is given up")
		c.phase = NoCopy
		f.closeStream(v.Now)
		f.host.Announce()
		f.host.Again()
	}
	couldGive := func(p *Peer) bool {
		return p.Present && !p.Report.Importing && p.Report.Applied >= max(c.leftAt, v.Summary.Imported)
	}
	leads := v.Leading && f.Copying()
	if !leads || c.jobs > 0 || c.phase == Sweeping || f.disk.File().Queued > 0 || slices.ContainsFunc(v.Peers, couldGive) {
		c.hopefulAt = v.Now
	}
}

// stepCopy moves on a copy that has no job with the state loop.
func (f *Fetcher) stepCopy(v *View) {
	switch c := &f.copy; c.phase {
	case NoCopy, Receiving:
	case FinishingCheckpoint:
		if !f.disk.WorthAwaiting() {
			c.phase = AwaitingDisk
			f.host.Again()
		}
	case AwaitingDisk:
		if f.disk.Idle() {
			f.startReceiving(v)
		}
	case Sweeping:
		f.startJob(new(state.Sweep))
	case Saving:
		if f.disk.File().Queued == 0 && f.host.Install(c.donorTerm) {
			f.endCopy(v)
		}
	}
}

func (f *Fetcher) startReceiving(v *View) {
	c := &f.copy
	if c.afresh {
		c.lineage = lineage.Lineage{}
	}
	c.cursor = f.disk.Begin(c.afresh || c.rebase)
	everything := f.disk.File().Base
	if everything {
		f.startJob(&state.Rewind{Empty: c.afresh})
	}
	c.phase = Receiving
	f.trial = trial{}
	c.donors, c.fixed = nil, false
	c.course = course{began: v.Now, steppedAt: v.Now}
	if !c.afresh {
		c.course.sweptBefore = v.Summary.Swept
	}
	f.log.Info("copying state from a peer", "applied", c.leftAt, "everything", everything)
	f.host.Again()
}

// takeChunk passes a piece of state to the store, if it can go on top of what that holds.
func (f *Fetcher) takeChunk(v *View, donor *Peer, piece *wire.Piece) {
	c := &f.copy
	if c.ofAnotherEpoch(donor) {
		f.restartCopy(v, true)
		return
	}
	c.donors = append(slices.DeleteFunc(c.donors, func(p *Peer) bool { return p == donor }), donor)
	c.lineage = donor.Lineage
	c.donorTerm = piece.Term
	c.fixed = piece.Fixed
	c.importedAt = v.Now
	c.course.stateBytes = max(c.course.stateBytes, piece.StateBytes)
	f.startJob(&state.Import{Data: piece.Chunk})
}

func (c *stateCopy) ofAnotherEpoch(p *Peer) bool {
	return !c.lineage.Empty() && !lineage.SameEpoch(c.lineage, p.Lineage)
}

// orphaned reports whether the copy has long been ahead of a donor that is level with the leader. It then starts
// again, since the others may need this replica in order to get as far as its last donor had.
func (f *Fetcher) orphaned(v *View, donor *Peer) bool {
	copied := !v.Summary.Whole || (f.Copying() && v.Summary.Index > f.copy.leftAt)
	level := v.Leader != nil && !donor.Report.Importing && donor.Report.Applied >= v.Leader.Report.Applied
	return copied && level && v.Now-f.copy.importedAt > longStall
}

func (f *Fetcher) startJob(job state.Job) {
	f.copy.jobs++
	f.host.StartJob(job)
}

// TakeJob is given each of the copy's jobs once it is done. The view's summary must be no older than a sweep's.
func (f *Fetcher) TakeJob(v *View, job state.Job) {
	c := &f.copy
	c.jobs--
	if c.phase == AwaitingDisk {
		return // That attempt has been given up.
	}
	switch job := job.(type) {
	case *state.Rewind:
		c.cursor = job.Cursor
	case *state.Import:
		f.takeImport(v, job)
	case *state.Sweep:
		f.takeSweep(v, job)
	}
}

func (f *Fetcher) takeImport(v *View, job *state.Import) {
	c := &f.copy
	if v.Summary.Whole {
		f.host.Announce() // The first chunk tells which entries must be kept.
	}
	if job.Err != nil {
		f.reject(v, job.Err, c.donors[len(c.donors)-1:])
		return
	}
	if !store.Tied(c.cursor) {
		c.course.tiedAt = v.Now
	}
	c.cursor = job.Next
	chunk := store.Chunk{Data: job.Data, Next: job.Next, Current: job.Final, Final: job.Final}
	if !job.Final {
		f.disk.Write(chunk)
		if job.Crowded {
			f.askForLists(v)
		}
		return
	}
	c.phase = Sweeping
	f.trial = trial{}
	c.final = chunk
	c.course.receivedAt = v.Now
	f.closeStream(v.Now)
	f.tiedTimeout = 0
}

// askForLists goes on with a stream that says which of the store's old values may go.
func (f *Fetcher) askForLists(v *View) {
	if cursor, changed := store.WithLists(f.copy.cursor); changed {
		f.copy.cursor = cursor
		f.closeStream(v.Now)
	}
}

func (f *Fetcher) takeSweep(v *View, job *state.Sweep) {
	c := &f.copy
	switch {
	case job.Err != nil: // A wrong hash at the end does not show whose chunk was wrong.
		f.reject(v, job.Err, c.donors)
	case job.Done:
		if swept := v.Summary.Swept - c.course.sweptBefore; swept > 0 {
			f.log.Info("removed keys whose deletions the donor had forgotten", "keys", swept)
		}
		f.disk.Write(c.final)
		c.phase = Saving
		c.final = store.Chunk{}
	}
}

func (f *Fetcher) reject(v *View, err error, suspects []*Peer) {
	f.log.Warn("copied state does not fit; starting again from nothing", "error", err)
	for _, p := range suspects {
		f.fail(v, p, "its state was rejected", v.Now-f.copy.course.began)
	}
	f.restartCopy(v, true)
}

func (f *Fetcher) endCopy(v *View) {
	c := &f.copy
	c.phase = NoCopy
	c.installed = true
	f.askAt = v.Now
	f.host.Announce()
	f.host.CopyEnded()
	f.log.Info("state copied", "index", v.Summary.Index, "bytes", f.disk.File().Bytes,
		"took", (v.Now - c.course.began).Round(time.Millisecond), "waited_for_disk", c.course.diskWait.Round(time.Millisecond),
		"small_state_took", (c.course.receivedAt - c.course.tiedAt).Round(time.Millisecond),
		"installing_took", (v.Now - c.course.receivedAt).Round(time.Millisecond),
		"fetches", c.course.fetches, "abandoned", c.course.abandoned)
	f.host.Again()
}
