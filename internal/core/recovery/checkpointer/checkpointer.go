// Package checkpointer copies a replica's store to its disk, a chunk at a time between applies. A file
// holds what changed since the one before, until the chain is long enough to start again with a base.
// It also saves the state that is copied from a peer, and measures the room that all this needs.
//
// Invariants:
//   - One file is written at a time, and the next begins only when the disk has reported every chunk.
//   - The log is released only up to a file that is durably in the chain.
//   - The log and the increments leave room for a base, since only a base frees the disk.
//   - Where that room is lost all the same, they leave some for the deletes that make a base fit: see shortage.go.
package checkpointer

import (
	"errors"
	"log/slog"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	// ChunksInFlight is how many chunks of its own state a replica queues for the disk.
	ChunksInFlight = 4
	// retryBackoff is the pause after a checkpoint has failed, as on a full disk.
	retryBackoff = time.Second
	// troublingFailures is how many checkpoints must fail in a row for an operator to be told.
	troublingFailures = 5
)

// Limits are the replica's of the same names. A chunk is as large as a batch.
type Limits struct {
	ChunkBytes                int
	WindowBytes, BacklogBytes int64
	MinLogBytes, MaxLogBytes  int64
	HistoryBytes              int64
	HeavyLogBytesASecond      int64
	// ScrubEvery is the longest rest between two rounds of reading the files back.
	ScrubEvery time.Duration
}

// Hooks ask the replica what is seldom needed.
type Hooks struct {
	// Due reports whether a time has come, and otherwise asks for a Step when it does.
	Due func(at time.Duration) bool
	// LoopDelay is how long the replica has lately waited for a processor.
	LoopDelay func() time.Duration
	// UnsyncedLogBytes is how much log waits for the disk.
	UnsyncedLogBytes func() int
	// PutsRefused reports whether the leader is logging nothing that adds to the state.
	PutsRefused func() bool
	// OthersHaveItAll reports whether a quorum without this replica has every write that it has.
	OthersHaveItAll func() bool
	// MayBorrow is how much memory the store may set aside for exports.
	MayBorrow func() int64
	// Scrub, if not nil, has datadir.Scrubber.Check called, and done called later with its results. It must not block or call back.
	Scrub func(bytes int, done func(ended bool, damage string, now time.Duration))
}

// Config is what a Checkpointer needs for good.
type Config struct {
	Limits
	Hooks
	Disk  Disk
	Store *state.Summary // the replica keeps it current
	Owner *diskowner.Owner
	Log   *slog.Logger
}

// A View is what the replica knows at the time of a call.
type View struct {
	Now           time.Duration
	Applied       uint64
	SyncedCommit  uint64 // a restart would replay the log at least this far
	Rank, Members int    // this replica's place among the members, and their number
	PeersAtBases  int    // how many of the others are writing a base
	Copying       bool   // state is being copied from a peer, or is about to be
	CopyWaits     bool   // that copy lets a checkpoint end first
	Diverged      bool   // the store is known to be wrong
	FolderSpared  bool   // the folder is damaged, and must not be altered yet
}

func (v View) barsExport() bool { return (v.Copying && !v.CopyWaits) || v.Diverged || v.FolderSpared }

// A Checkpointer belongs to the consensus loop.
type Checkpointer struct {
	cfg Config

	latest     checkpoint.Meta
	chainBytes int64
	beforeLast checkpoint.Prefix
	// smallBytes is the leases and sessions in the latest file, which the next makes needless.
	smallBytes int64
	logBytes   int64 // of log written since latest
	written    int64 // the store's count, in the state that latest ends with
	// longestHistory is the most that the store has had while that log was kept.
	longestHistory int64
	disk           diskMeasure
	discarded      bool   // the chain was given up for a copy, which has yet to replace it
	discardedAt    uint64 // the applied index then
	notOverdueAt   time.Duration
	warnAt         time.Duration // when the log may next say that the disk is too small for its load
	failures       int           // of files, since the last that was written
	writeRate      float64
	lastOutdating  float64 // of the last base
	// wantedLogRate is the log's usual rate, or until slowedUntil the highest that it has had. Space is planned by it.
	// By the slowed rate the history would be let grow, which would slow the writers further.
	wantedLogRate float64
	slowedUntil   time.Duration

	file    file
	queued  []Chunk // with the disk
	failed  bool    // the file has been abandoned
	retryAt time.Duration

	scrub scrub

	load       load
	deferred   []file // oldest first
	publishing *file  // it is with the disk

	exporting bool
	awaited   bool // the state loop is making a chunk
	cursor    store.Cursor
	spare     [][]byte
}

type file struct {
	base, begun bool
	replaces    bool // the last increment
	smallBytes  int64
	own         bool // it is not a copy from a peer
	bytes       int64
	began, took time.Duration
	logSince    int64 // since it began
	// The state that it ends with, and how much of logBytes comes before that.
	checkpoint.Meta
	covers  int64
	written int64 // the store's count then

	lean     bool // its latest chunk was asked for as such
	fixed    bool // see asideBytes
	progress progress

	omittedUntil int64  // as in store.Chunk
	madeUpAt     uint64 // an entry after which that revision was compacted, or zero
	pastReads    uint64 // the store's count, in the state that the file ends with
	givenUp      bool
}

// New carries on from a recovered folder.
func New(cfg Config, from datadir.Recovered, now time.Duration) *Checkpointer {
	c := &Checkpointer{cfg: cfg, latest: from.Checkpoint, chainBytes: from.CheckpointBytes, logBytes: from.LogBytes, retryAt: now}
	c.beforeLast, c.smallBytes = from.BeforeLast, cfg.Store.SmallStateBytes
	c.load = load{since: now, written: cfg.Store.Written, pastReads: cfg.Store.PastReads, leanFrom: now}
	c.scrub = scrub{since: now, restFrom: now}
	c.startMeasuringDisk(now)
	return c
}

// LogGrew counts a record of the log.
func (c *Checkpointer) LogGrew(bytes int) {
	c.logBytes += int64(bytes)
	c.load.bytes += int64(bytes)
	c.file.logSince += int64(bytes)
}

// LogBytes is the size of the log since the latest checkpoint.
func (c *Checkpointer) LogBytes() int64 { return c.logBytes }

// Queued is how many chunks are with the disk.
func (c *Checkpointer) Queued() int { return len(c.queued) }

// FileBytes is the size so far of the file last begun.
func (c *Checkpointer) FileBytes() int64 { return c.file.bytes }

// FileIsBase reports whether that file needs no earlier one.
func (c *Checkpointer) FileIsBase() bool { return c.file.base }

// WritingBase reports whether a base of this replica's own state is under way.
func (c *Checkpointer) WritingBase() bool { return c.exporting && c.file.base }

// Failed reports whether that file has been abandoned.
func (c *Checkpointer) Failed() bool { return c.failed }

// Discarded reports whether the chain was given up for a copy, which has yet to replace it.
func (c *Checkpointer) Discarded() bool { return c.discarded }

// Troubles says what an operator should be told of the disk.
func (c *Checkpointer) Troubles(v View) (troubles []string) {
	if c.failures >= troublingFailures && c.due(v) {
		troubles = append(troubles, "checkpoints cannot be written, so the log only grows")
	}
	if c.scrub.damaged || c.scrub.unproven {
		troubles = append(troubles, "a file in the data folder is damaged; do not restart this replica until it has written and checked a new checkpoint")
	}
	if c.lacksForLoad() > 0 {
		troubles = append(troubles, "the disk is too small for this rate of writes, which may have to wait for checkpoints; its log says what size would do")
	}
	if c.losesToWrites(v.Now) {
		troubles = append(troubles, "checkpoints cannot keep up with this rate of writes, so the heaviest writers are slowed, or soon will be; the disk is too slow or too small")
	}
	return troubles
}

// Idle reports whether a file may begin.
func (c *Checkpointer) Idle() bool { return !c.awaited && len(c.queued) == 0 && c.cfg.Due(c.retryAt) }

// Step returns a job for the state loop, or nil. The job's chunk must be given to Exported.
func (c *Checkpointer) Step(v View) *state.Export {
	c.longestHistory = max(c.longestHistory, c.cfg.Store.HistoryBytes)
	c.measureDisk(v.Now)
	c.warnOfLoad(v.Now)
	c.paceWriters(v.Now)
	if !c.Overdue(v.Applied) {
		c.notOverdueAt = v.Now
	}
	c.stepDeferred(v)
	c.stepScrub(v)
	if v.barsExport() || c.failed {
		c.exporting = false
	}
	if !c.exporting {
		if v.barsExport() || !c.due(v) || !c.Idle() || c.awaitsRoom() {
			return nil
		}
		if c.defers() && !c.wantsLean(v) { // The history may take long to pass them.
			c.giveUpDeferred()
			return nil
		}
		if c.defers() && c.roomShort() { // The room is for the log, which has yet to make up for those files.
			return nil
		}
		base := c.baseDue(v) && !v.CopyWaits
		if base && c.awaitsTurn(v) {
			return nil
		}
		c.beginExport(base, v.Now)
	}
	if c.awaited || len(c.queued) >= ChunksInFlight || !c.cfg.Due(c.cfg.Owner.CheckpointReadyAt(c.demand(v), v.Now)) {
		return nil
	}
	c.awaited, c.file.lean = true, c.wantsLean(v)
	return &state.Export{Cursor: c.cursor, Buffer: c.takeBuffer(), Lean: c.file.lean, AsideBytes: c.asideBytes(v.Now)}
}

func (c *Checkpointer) beginExport(base bool, now time.Duration) {
	replaces := !base && c.replacementDue()
	c.cursor = c.begin(base, now)
	if replaces {
		c.cursor, c.file.replaces = c.beforeLast.Cursor, true
	}
	c.exporting = true
	c.file.own = true
}

func (c *Checkpointer) takeBuffer() []byte {
	n := len(c.spare)
	if n == 0 {
		return make([]byte, 0, c.cfg.ChunkBytes)
	}
	buffer := c.spare[n-1]
	c.spare = c.spare[:n-1]
	return buffer
}

// Exported takes the chunk that Step asked for.
func (c *Checkpointer) Exported(v View, chunk store.Chunk) {
	c.awaited = false
	if givenUp := !c.exporting || c.failed || v.barsExport(); givenUp {
		c.exporting = false
		return
	}
	c.cursor = chunk.Next
	c.exporting = !chunk.Final
	c.write(chunk, Chunk{Flush: c.cfg.Owner.Checkpointed(len(chunk.Data), chunk.Final, v.Now)})
	c.noteProgress(chunk, v.Now)
}

// BeginFile starts a file for a copy from a peer, and returns the cursor that its chunks must start from.
func (c *Checkpointer) BeginFile(base bool, now time.Duration) store.Cursor {
	c.giveUpDeferred()
	return c.begin(base, now)
}

func (c *Checkpointer) begin(base bool, now time.Duration) store.Cursor {
	from := c.newest().Cursor
	c.file = file{base: base || len(from) == 0, began: now, progress: progress{gainedAt: now}}
	c.failed = false
	c.exporting = false
	if c.file.base {
		return nil
	}
	return from
}

// WriteCopied adds a chunk from a peer to the file.
func (c *Checkpointer) WriteCopied(v View, chunk store.Chunk) {
	discard := !c.file.begun && c.file.base && c.shouldDiscardChain()
	c.write(chunk, Chunk{Discard: discard, Flush: c.cfg.Owner.Copied(len(chunk.Data), chunk.Final, c.cfg.LoopDelay(), v.Now)})
	if discard {
		c.cfg.Log.Warn("the copy does not fit beside this replica's checkpoints; giving those up, since a quorum has all that they hold")
		c.discarded, c.discardedAt = true, v.Applied
		c.latest = checkpoint.Meta{}
		c.beforeLast, c.chainBytes = checkpoint.Prefix{}, 0
	}
}

// write completes a Chunk with the store's data, and queues it.
func (c *Checkpointer) write(chunk store.Chunk, write Chunk) {
	f := &c.file
	write.Begin, write.Base, write.Replace, write.Data = !f.begun, f.base, f.replaces, chunk.Data
	f.begun = true
	f.bytes += int64(len(chunk.Data))
	f.omittedUntil = max(f.omittedUntil, chunk.OmittedUntil)
	if chunk.Current {
		f.Index, f.Term = c.cfg.Store.Index, c.cfg.Store.Term
		f.covers, f.written = c.logBytes, c.cfg.Store.Written
		f.smallBytes = c.cfg.Store.SmallStateBytes
		f.pastReads = c.cfg.Store.PastReads
	}
	if chunk.Final {
		f.Cursor = chunk.Next
		write.Commit = new(f.Meta)
	}
	if chunk.Final && c.defers() {
		write.Action = Defer
	}
	c.enqueue(write)
}

func (c *Checkpointer) enqueue(chunk Chunk) {
	c.queued = append(c.queued, chunk)
	c.cfg.Disk.WriteChunk(chunk)
}

// Written takes the outcome of the oldest chunk not yet reported, and the time of its flush, if it had one.
func (c *Checkpointer) Written(err error, flushTook, now time.Duration) {
	done := c.queued[0]
	c.queued[0] = Chunk{}
	c.queued = c.queued[1:]
	if done.Flush > 0 && err == nil {
		c.cfg.Owner.Flushed(done.Flush, flushTook, now)
	}
	if done.Discard { // The log is of no use without the chain.
		c.cfg.Disk.ReleaseLog(c.discardedAt)
	}
	if c.exporting && cap(done.Data) >= c.cfg.ChunkBytes && len(c.spare) < ChunksInFlight {
		c.spare = append(c.spare, done.Data[:0:c.cfg.ChunkBytes])
	}
	switch {
	case c.failed:
	case err != nil:
		c.fail(err, now)
	case done.Action == Publish:
		c.published(now)
	case done.Commit != nil:
		c.ended(done.Action, now)
	}
}

func (c *Checkpointer) ended(action Action, now time.Duration) {
	c.file.took = now - c.file.began
	switch {
	case action == Write:
		c.committed(c.file, now)
	case !c.file.givenUp:
		c.deferred = append(c.deferred, c.file)
		c.file.omittedUntil = 0
	}
}

func (c *Checkpointer) fail(err error, now time.Duration) {
	c.failures++
	c.failed = true
	c.publishing = nil
	c.forgetDeferred() // as the chain has
	c.retryAt = now + retryBackoff
	// Writes may have made a base outgrow its room. It fits if the log stands still.
	outgrown := c.failures == 1 && c.file.own && c.file.base && c.file.logSince > 0 && c.file.bytes > c.wholeFileBytes()
	if full := errors.Is(err, vfs.ErrFull); full && outgrown {
		c.retryAt = now
	} else if full {
		c.disk.ranOut = true
		c.disk.baseRanOut = c.disk.baseRanOut || c.file.base
	}
	c.cfg.Log.Warn("a checkpoint failed, and will be tried again", "error", err)
}

// committed is told that a file has joined the chain.
func (c *Checkpointer) committed(f file, now time.Duration) {
	c.failures = 0
	c.disk.ranOut = c.disk.baseRanOut && !f.base
	if f.base {
		c.beforeLast = checkpoint.Prefix{}
		c.discarded = false
		c.rebased(now)
	} else if !f.replaces {
		c.beforeLast = checkpoint.Prefix{Cursor: c.latest.Cursor, Bytes: c.chainBytes}
	}
	c.latest, c.smallBytes, c.written = f.Meta, f.smallBytes, f.written
	c.chainBytes = c.beforeLast.Bytes + f.bytes
	c.logBytes -= f.covers
	if f.base { // A chain that was discarded for it left more room only for a moment.
		c.disk.leastUsed = c.chainBytes + c.logBytes
	}
	c.file.covers -= f.covers
	for i := range c.deferred {
		c.deferred[i].covers -= f.covers
	}
	if len(c.deferred) == 0 {
		c.longestHistory = c.cfg.Store.HistoryBytes
	}
	c.cfg.Disk.ReleaseLog(f.Index)
	message := "checkpoint written"
	if f.omittedUntil != 0 {
		message = "lean checkpoint written"
	}
	c.cfg.Log.Info(message, "index", f.Index, "bytes", f.bytes, "base", f.base, "took", f.took.Round(time.Millisecond))
}
