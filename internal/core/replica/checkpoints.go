package replica

import (
	"errors"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/background"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	// chunksInFlight is how many chunks of its own state a replica queues for the disk.
	chunksInFlight = 4
	// checkpointRetry is the pause after a checkpoint has failed, as on a full disk.
	checkpointRetry = time.Second
	// troublingFailures is how many checkpoints must fail in a row for an operator to be told.
	troublingFailures = 5
	// urgentFactor times the largest log between checkpoints ends the pacing of one. Until then
	// the log may grow, which is how a busy disk is left to the clients.
	urgentFactor = 6
	// overdueFactor times the largest log between checkpoints stops the replica taking
	// entries, which lets the checkpoint finish and bounds the use of the disk.
	overdueFactor = 8
)

// checkpoints copies the store to disk, a chunk at a time between applies. A file holds
// what changed since the one before, until the chain is long enough to be worth starting again.
type checkpoints struct {
	latest     checkpoint.Meta
	chainBytes int64
	logBytes   int64 // of log written since latest
	disk       diskMeasure
	discarded  bool // the chain was given up for a copy, which has yet to replace it
	failures   int  // of files, since the last that was written

	file    checkpointFile
	queued  []Chunk // with the disk
	failed  bool    // the file has been abandoned
	retryAt time.Duration

	exporting bool
	awaited   bool // the state loop is making a chunk
	cursor    store.Cursor
	spare     [][]byte
	// While the disk is busy, one chunk goes at a time, and none before restUntil.
	diskBusy  bool
	restUntil time.Duration
}

type checkpointFile struct {
	base, begun bool
	bytes       int64
	began       time.Duration
	// The state that it ends with, and what logBytes was then.
	index, term uint64
	covers      int64
}

func (r *Replica) startCheckpoints(from datadir.Recovered) {
	r.checkpoints = checkpoints{latest: from.Checkpoint, chainBytes: from.CheckpointBytes, logBytes: from.LogBytes, retryAt: r.now}
	r.startMeasuringDisk()
}

func (r *Replica) noteLogGrowth(bytes int) { r.checkpoints.logBytes += int64(bytes) }

// checkpointOverdue is false when no checkpoint could help, because nothing new is applied.
func (r *Replica) checkpointOverdue() bool {
	c := &r.checkpoints
	return (c.logBytes > overdueFactor*r.limits.MaxLogBytes || r.logCrowdsCheckpoint()) && r.applied() > c.latest.Index
}

// wholeFileBytes estimates a base, which is the most that any file needs once the log stands still.
func (r *Replica) wholeFileBytes() int64 { return r.summary.ExportBytes + r.summary.HistoryBytes }

// roomBesideBase is what the disk has beyond the needs of a base, and of the entries on their way to
// the log. Only a base shortens the chain, so a replica that lets this fall far below zero is full for good.
func (r *Replica) roomBesideBase() int64 {
	return r.cfg.Effects.DiskRoom() - r.wholeFileBytes() - int64(2*r.limits.BacklogBytes+r.limits.WindowBytes)
}

// roomShort reports whether the disk is too small for checkpoints to take their time.
func (r *Replica) roomShort() bool { return r.roomBesideBase() < r.wholeFileBytes() }

// logCrowdsCheckpoint reports whether more log would take the room of the checkpoint that has to free it.
// A short log is let be, or a small disk would have a checkpoint for every entry. On a disk that is
// quite full there is nothing to keep, and the log goes on to the end of its segment. Nor is there
// when most disks have no room for a base: only a delete can help then, and it has to be logged.
func (r *Replica) logCrowdsCheckpoint() bool {
	return r.checkpoints.logBytes > r.minLogBytes() && r.roomBesideBase() < 0 && r.cfg.Effects.DiskRoom() > 0 && !r.putsRefused()
}

// checkpointUrgent reports whether clients had better feel the checkpoint than have it become
// overdue on every replica. While this one is copying state, or waiting to, it has no clients.
func (r *Replica) checkpointUrgent() bool {
	return r.checkpoints.logBytes > urgentFactor*r.limits.MaxLogBytes || r.roomShort() || r.fetcher.importing()
}

// checkpointDue staggers the replicas, so that a quorum is seldom busy with them at once.
func (r *Replica) checkpointDue() bool {
	c := &r.checkpoints
	limit := min(max(r.summary.Bytes/2, r.limits.MinLogBytes), r.limits.MaxLogBytes)
	limit -= limit * int64(r.rank(r.cfg.ID)) / int64(2*max(len(r.roster.Members), 1))
	if r.roomShort() {
		limit = min(limit, r.minLogBytes())
	}
	// One that ran out of room stays due, since only its success shows that the shortage is over.
	return (c.logBytes >= limit || c.disk.ranOut) && r.applied() > c.latest.Index
}

// baseDue reports whether the chain should start again: it is long, or an increment, which is about as
// large as its log, would take the base's room. Where a base surely cannot fit, an increment may.
func (r *Replica) baseDue() bool {
	c := &r.checkpoints
	return c.chainBytes > 2*(r.summary.Bytes+min(r.limits.HistoryBytes, r.limits.MaxLogBytes)) ||
		r.roomBesideBase() < c.logBytes && r.cfg.Effects.DiskRoom() > r.summary.Bytes
}

func (r *Replica) stepCheckpoints() {
	c := &r.checkpoints
	r.measureDisk()
	copyWaits := r.fetcher.phase == finishingCheckpoint
	barred := r.checkpointsBarred()
	if barred || c.failed {
		c.exporting = false
	}
	if !c.exporting {
		if barred || !r.checkpointDue() || !r.checkpointsIdle() || r.awaitsRoom() {
			return
		}
		c.exporting, c.cursor = true, r.beginFile(r.baseDue() && !copyWaits)
		if r.roomShort() {
			r.log.Warn("the disk is short of room, so checkpoints are frequent and writes may wait for them",
				"free_bytes", r.cfg.Effects.DiskRoom(), "state_bytes", r.wholeFileBytes())
		}
	}
	paced := !r.checkpointUrgent()
	if c.awaited || len(c.queued) >= chunksInFlight || paced && (r.checkpointRests() || !r.mayWork(background.Checkpoint)) {
		return
	}
	var buffer []byte
	if n := len(c.spare); n > 0 {
		buffer, c.spare = c.spare[n-1], c.spare[:n-1]
	} else {
		buffer = make([]byte, 0, r.limits.BatchBytes)
	}
	c.awaited = true
	r.handoff.start(&state.Export{Cursor: c.cursor, Buffer: buffer, Done: func(chunk store.Chunk, err error) {
		r.takeOwnChunk(chunk, paced, err)
	}})
}

func (r *Replica) takeOwnChunk(chunk store.Chunk, paced bool, err error) {
	c := &r.checkpoints
	c.awaited = false
	switch {
	case err != nil:
		r.log.Error("the state cannot be exported", "error", err)
		r.diverge()
	case !c.exporting || c.failed || r.checkpointsBarred(): // The file has been given up meanwhile.
		c.exporting = false
	default:
		c.cursor = chunk.Next
		c.exporting = !chunk.Final
		if paced {
			r.background.Spend(background.Checkpoint, len(chunk.Data))
		}
		r.writeChunk(chunk)
	}
}

func (r *Replica) checkpointsBarred() bool {
	return r.fetcher.phase > finishingCheckpoint || r.gossip.diverged || r.sparesFolder()
}

// checkpointWorthAwaiting reports whether a copy of state should let a checkpoint end first. The copy has to
// go on from the latest, so it would otherwise fetch again all that the store has gained since then.
func (r *Replica) checkpointWorthAwaiting() bool {
	c := &r.checkpoints
	return (c.exporting || r.checkpointDue()) && !c.failed && !r.gossip.diverged && !r.roomShort()
}

// dropLongBase gives up a base if an increment, which is no larger than its log, would end sooner.
func (r *Replica) dropLongBase() {
	c := &r.checkpoints
	if c.file.base && len(c.latest.Cursor) > 0 && r.wholeFileBytes()-c.file.bytes > c.logBytes {
		c.exporting = false
	}
}

func (r *Replica) checkpointRests() bool {
	c := &r.checkpoints
	return c.diskBusy && (len(c.queued) > 0 || !r.due(c.restUntil))
}

// checkpointsIdle reports whether a file may begin.
func (r *Replica) checkpointsIdle() bool {
	return !r.checkpoints.awaited && len(r.checkpoints.queued) == 0 && r.due(r.checkpoints.retryAt)
}

// beginFile starts a checkpoint file, and returns the cursor that its chunks must start from.
func (r *Replica) beginFile(base bool) store.Cursor {
	c := &r.checkpoints
	base = base || len(c.latest.Cursor) == 0
	c.file, c.failed, c.exporting = checkpointFile{base: base, began: r.now}, false, false
	if base {
		return nil
	}
	return c.latest.Cursor
}

// writeChunk adds to the file.
func (r *Replica) writeChunk(chunk store.Chunk) {
	c := &r.checkpoints
	write := Chunk{Begin: !c.file.begun, Base: c.file.base, Data: chunk.Data, Urgent: r.checkpointUrgent()}
	write.LoopDelay = r.loopDelay()
	if write.Begin && write.Base && r.fetcher.phase > awaitingDisk && r.shouldDiscardChain() {
		r.log.Warn("the copy does not fit beside this replica's checkpoints; giving those up, since a quorum has all that they hold")
		write.Discard, c.discarded, c.latest, c.chainBytes = true, true, checkpoint.Meta{}, 0
	}
	c.file.begun, c.file.bytes = true, c.file.bytes+int64(len(chunk.Data))
	if chunk.Current {
		c.file.index, c.file.term = r.summary.Index, r.summary.Term
		c.file.covers = c.logBytes
	}
	if chunk.Final {
		write.Commit = &checkpoint.Meta{Index: c.file.index, Term: c.file.term, Cursor: chunk.Next}
	}
	c.queued = append(c.queued, write)
	r.cfg.Effects.WriteChunk(write)
}

// ChunkWritten reports the outcome of the oldest chunk not yet reported, and for how long the disk
// should now be left to the log.
func (r *Replica) ChunkWritten(err error, rest, now time.Duration) {
	r.advance(now)
	c := &r.checkpoints
	c.diskBusy, c.restUntil = rest > 0, now+rest
	done := c.queued[0]
	c.queued[0], c.queued = Chunk{}, c.queued[1:]
	if c.exporting && cap(done.Data) >= r.limits.BatchBytes && len(c.spare) < chunksInFlight {
		c.spare = append(c.spare, done.Data[:0:r.limits.BatchBytes])
	}
	switch {
	case c.failed:
	case err != nil:
		c.failures++
		if c.failed, c.retryAt = true, now+checkpointRetry; errors.Is(err, vfs.ErrFull) {
			c.disk.ranOut = true
		}
		r.log.Warn("a checkpoint failed, and will be tried again", "error", err)
	case done.Commit != nil:
		c.failures = 0
		if c.disk.ranOut = false; c.file.base {
			c.chainBytes, c.discarded = 0, false
		}
		c.latest, c.chainBytes, c.logBytes = *done.Commit, c.chainBytes+c.file.bytes, c.logBytes-c.file.covers
		r.cfg.Effects.ReleaseLog(c.latest.Index)
		r.log.Info("checkpoint written", "index", c.latest.Index, "bytes", c.file.bytes, "base", c.file.base,
			"took", (r.now - c.file.began).Round(time.Millisecond))
	}
}
