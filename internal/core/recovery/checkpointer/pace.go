package checkpointer

import (
	"cmp"
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file closes the loop between a file and the writes that it has to outrun. See journal/write-rate.md.
//
// After each chunk the store says how much of the file is left. The room that is left for the log, divided by that, is how many
// bytes clients may write for each byte of the file. That one ratio gives the file its least pace, and the writers their greatest.
// If the file falls behind for any reason, the room shrinks faster than what is left, and both paces follow.
//
// For example, a base has 1 GB left, the log has room for 1 GB, and no write outdates the base. Clients may then write a byte for each
// byte of the base, so a log of 20 MB a second needs a base of 20. If every write adds as much to the base, they may write a third of one.

// progress is what the store has said of the file under way.
type progress struct {
	store.Progress       // the latest, but with all that has been outdated since the file began
	known          bool  // a chunk has come
	began          int64 // the Head then
	endsAt         int64 // the Head at which the export has settled its end, or zero
	planned        int64 // the file's size, as first estimated
	size           int64 // as last estimated
	lean           bool  // that estimate was of a lean file
	grown          int64 // the part of the difference that writes have caused

	least    int64 // the nearest that it has come to its end
	gainedAt time.Duration
}

// noteProgress is told of a chunk of this replica's own state, once the file has it.
func (c *Checkpointer) noteProgress(chunk store.Chunk, now time.Duration) {
	f := &c.file
	p := &f.progress
	first := !p.known
	if first { // What was outdated before belongs to another file.
		p.known, p.began, chunk.Progress.Outdated = true, chunk.Progress.Head, 0
	}
	chunk.Progress.Outdated += p.Outdated
	p.Progress = chunk.Progress
	if chunk.Current {
		p.endsAt = p.Head
	}
	distance := p.distance()
	if f.base {
		distance = c.left()
	}
	size := f.bytes + c.left()
	if first {
		p.planned = size
	} else if p.lean == f.lean {
		p.grown += size - p.size
	}
	p.size, p.lean = size, f.lean
	if first || distance < p.least || store.Tied(chunk.Next) {
		p.least, p.gainedAt = distance, now
	}
}

// distance is the history between the cursor and the file's end.
func (p *progress) distance() int64 {
	if p.endsAt >= p.Reached {
		return p.endsAt - p.Reached
	}
	return p.Head - p.Reached
}

// left is the bytes that the file under way has yet to take, if nothing more is written. It errs on the large side.
func (c *Checkpointer) left() int64 {
	f := &c.file
	left := c.wholeFileBytes()
	if f.lean {
		left = min(left, c.cfg.Store.ExportBytes)
	}
	switch {
	case f.base:
		left = max(left-max(f.bytes-f.progress.Outdated, 0), 0)
	case !f.progress.known:
		left = min(left, c.incrementBytes())
	}
	if f.progress.known {
		left = min(left, f.progress.distance()+c.cfg.Store.SmallStateBytes)
	}
	return left
}

// writesAByte is how many bytes clients may write for each byte of the file, so that it ends before the log has used its room.
// It also returns how much each of those bytes adds to the file.
// The last of that room is left out. It is for renewals and ticks, which are never slowed, and for the writers' least rate.
func (c *Checkpointer) writesAByte() (writes, adds float64) {
	f, p := &c.file, &c.file.progress
	left, grown := c.left(), max(p.grown, 0)
	// Growth counts as if it had been logged too. Otherwise the file could take all the room, and leave none for the next base.
	room := c.FreeBytesBesideBase() - c.lastRoom()/2 - max(grown-f.logSince, 0)
	if !f.base {
		room -= left
	}
	if f.lean { // It frees nothing until the history has passed it. Sooner than stop the writers for that, it is given up.
		room = max(room-c.cfg.Store.HistoryBytes, room/4)
	}
	room = max(min(room, c.plannedLogLimit()-c.logBytes-grown), 1)
	// If both were planned to reach zero, the least error in either would decide the last seconds' rate.
	margin := max(p.planned/8, int64(c.cfg.ChunkBytes))
	left += margin

	// Each byte written takes one of room, and adds so much to the file. The margin is added, so that the first chunks prove nothing.
	adds = min(float64(grown)/float64(p.Head-p.began+margin), 1)
	if !f.lean { // Once the cursor is within the history, every write adds its whole size.
		adds = max(adds, min(float64(c.cfg.Store.HistoryBytes)/float64(left), 1))
	}
	// With room for over twice what is left, writes may outrun the file for now. That leaves a busy disk to a burst.
	return float64(room) / ((1+adds)*float64(left) + adds*float64(min(room, 2*left))), adds
}

// usualWriteRate is the bytes a second that clients have lately logged, or added to the history if that is more.
func (c *Checkpointer) usualWriteRate(now time.Duration) float64 {
	return max(c.cfg.Owner.UsualLogRate(now), c.load.historyRate)
}

// demand tells the disk's owner the pace that the file under way needs beside the present writes.
func (c *Checkpointer) demand(v View) diskowner.Demand {
	writes, adds := c.writesAByte()
	var least float64
	if writes*adds <= 1 { // Otherwise that pace would gain nothing, and the room allows the file to wait for the disk to be spare.
		least = min(c.usualWriteRate(v.Now), cmp.Or(c.writeRate, math.Inf(1))) / writes
	}
	return diskowner.Demand{
		Least:     least,
		Chasing:   c.file.logSince > c.cfg.MaxLogBytes/2,
		LoopDelay: c.cfg.LoopDelay(),
		Alone:     v.Copying || c.Overdue(v.Applied),
	}
}

// paceWriters brings WriteRate up to date. In a shortage no pace would help, and package disklimit rations the log.
func (c *Checkpointer) paceWriters(now time.Duration) {
	writesAByte := math.Inf(1)
	if c.exporting && !c.shortage() {
		writesAByte, _ = c.writesAByte()
	}
	c.writeRate = c.cfg.Owner.WriteRate(writesAByte, c.wholeFileBytes(), now)
	if c.slowsWriters(now) {
		c.slowedUntil = now + WarnEvery
	}
	if usual := c.cfg.Owner.UsualLogRate(now); usual > c.wantedLogRate || now >= c.slowedUntil {
		c.wantedLogRate = usual
	}
}

// slowsWriters reports whether the file under way allows less than clients have lately written.
func (c *Checkpointer) slowsWriters(now time.Duration) bool {
	return c.exporting && c.writeRate > 0 && c.writeRate < c.usualWriteRate(now)
}

// WriteRate is the most bytes a second that clients should write for the sake of this replica's disk, or zero for any number.
func (c *Checkpointer) WriteRate() float64 { return c.writeRate }

// losesToWrites reports whether the file under way has stopped gaining, or can end only if writes are slowed.
func (c *Checkpointer) losesToWrites(now time.Duration) bool {
	return c.exporting && !c.shortage() && (c.slowsWriters(now) || now-c.file.progress.gainedAt > ShortageLasts)
}
