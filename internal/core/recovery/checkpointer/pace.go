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

	planned, size int64 // the file's size, as first and as last estimated
	lean          bool  // the last was of a lean file
	grown         int64 // the part of their difference that writes have caused

	least, most int64 // its distance from its end when it last gained, and the greatest since
	gainedAt    time.Duration
}

// noteProgress is told of a chunk of this replica's own state, once the file has it.
func (c *Checkpointer) noteProgress(chunk store.Chunk, now time.Duration) {
	f := &c.file
	p := &f.progress
	first := !p.known
	if first { // What was outdated before belongs to another file.
		p.known, p.began, chunk.Progress.Outdated = true, chunk.Progress.Head, store.Outdated{}
	}
	chunk.Progress.Replaced += p.Replaced
	chunk.Progress.Freed += p.Freed
	if p.Progress = chunk.Progress; chunk.Final {
		p.Distance = 0
	}

	size := f.bytes + c.leftOfPresent()
	if p.Settled && !chunk.Current {
		size = min(size, p.size)
	}
	if first {
		p.planned = size
	} else if p.lean == f.lean {
		p.grown += size - p.size
	}
	p.size, p.lean = size, f.lean

	if chunk.Final && f.base {
		c.lastOutdating = c.outdating()
	}
	distance := p.Distance
	if f.base { // Its cursor is among old keys for most of the time.
		distance = c.left()
	}
	if p.most = max(p.most, distance); first || distance < max(p.least, p.most-c.margin()) || p.Settled && !chunk.Current {
		p.least, p.most, p.gainedAt = distance, distance, now
	}
}

// left is the bytes that the file under way has yet to take, if nothing more is written. It errs on the large side.
func (c *Checkpointer) left() int64 {
	if p := &c.file.progress; p.Settled {
		return min(c.leftOfPresent(), max(p.size-c.file.bytes, c.cfg.Store.SmallStateBytes))
	}
	return c.leftOfPresent()
}

// leftOfPresent goes by the size that the state has now.
func (c *Checkpointer) leftOfPresent() int64 {
	f := &c.file
	left, outdated := c.wholeFileBytes(), f.progress.Freed
	if f.lean {
		left, outdated = min(left, c.cfg.Store.ExportBytes), f.progress.Replaced
	}
	switch {
	case f.base:
		left = max(left-max(f.bytes-outdated, 0), 0)
	case !f.progress.known:
		left = min(left, c.incrementBytes())
	}
	if f.progress.known {
		left = min(left, f.progress.Distance+c.cfg.Store.SmallStateBytes)
	}
	return left
}

// asideBytes is what the store may set aside so that a lean file ends at a fixed point, or zero if it should go on to the present.
// A fixed file has nothing to outrun, but it costs memory, and leaves the log since that point on the disk. So a file is fixed only
// once writers are close to being slowed, and if that lets them write more. Where a few keys take most writes, that would be at
// the next file's expense, unless this one is near its end.
func (c *Checkpointer) asideBytes(now time.Duration) int64 {
	f := &c.file
	pressed := c.writeRate > 0 && c.writeRate < c.usualWriteRate(now)*5/4
	isEven, nearsEnd := max(c.outdating(), c.lastOutdating) > 0.5/outdatingPart, c.left() < 2*c.margin()
	if f.lean && pressed && !f.progress.Settled && (isEven || nearsEnd) {
		chasing, _ := c.writesAByteChasing()
		f.fixed = f.fixed || c.writesAByteFixed(c.logBytes) > chasing
	}
	if f.fixed = f.fixed && f.lean; f.fixed {
		return c.cfg.MayBorrow()
	}
	return 0
}

// outdating is the part of the writes that adds to the file under way, or would if its end were not fixed.
func (c *Checkpointer) outdating() float64 {
	p := &c.file.progress
	return min(float64(max(p.grown, p.Replaced))/float64(p.Head-p.began+c.margin()), 1)
}

// writesAByte is how many bytes clients may write for each byte of the file, so that it ends before the log has used its room.
// It also returns how much each of those bytes adds to the file.
func (c *Checkpointer) writesAByte() (writes, adds float64) {
	if f := &c.file; f.fixed && f.progress.Settled {
		return c.writesAByteFixed(f.covers), 0
	}
	return c.writesAByteChasing()
}

// writesAByteFixed is for a file that covers so much of the log. The rest will stay, and must leave the next file room for the same rate.
func (c *Checkpointer) writesAByteFixed(covers int64) float64 {
	room, left := c.withinLogLimit(c.roomForLog()), c.left()+c.margin()
	return min(float64(room)/float64(left), float64(room+covers)/float64(left+c.file.progress.planned+c.margin()))
}

// writesAByteChasing is for a file that ends at the present. Each byte written then takes one of room, and adds to the file too.
func (c *Checkpointer) writesAByteChasing() (writes, adds float64) {
	f, p := &c.file, &c.file.progress
	room, history, left := c.roomForLog(), c.cfg.Store.HistoryBytes, float64(c.left()+c.margin())
	// With the margin, the first chunks prove nothing.
	adds = min(float64(max(p.grown, 0))/float64(p.Head-p.began+c.margin()), 1)
	if f.lean { // It frees nothing until the history has passed it. Sooner than stop the writers for that, it is given up.
		room = max(room-history, room/4)
	} else { // Once the cursor is within the history, every write adds its whole size.
		adds = max(adds, min(float64(history)/left, 1))
	}
	// With room for over twice what is left, writes may outrun the file for now. That leaves a busy disk to a burst.
	usable := float64(c.withinLogLimit(room))
	return usable / ((1+adds)*left + adds*min(usable, 2*left)), adds
}

// margin is added to what is left. If that and the room were planned to reach zero together, the least error
// in either would decide the last seconds' rate.
func (c *Checkpointer) margin() int64 { return max(c.file.progress.planned/8, int64(c.cfg.ChunkBytes)) }

// roomForLog is what writes may take of the disk until the file ends. The last of the room is left out. It is for renewals
// and ticks, which are never slowed, and for the writers' least rate.
func (c *Checkpointer) roomForLog() int64 {
	f := &c.file
	// Growth counts as if it had been logged too. Otherwise the file could take all the room, and leave none for the next base.
	room := c.FreeBytesBesideBase() - c.lastRoom()/2 - max(f.progress.grown-f.logSince, 0)
	if !f.base {
		room -= c.left()
	}
	return room
}

// withinLogLimit bounds some room, so that the folder's size is bounded on a disk of any size.
func (c *Checkpointer) withinLogLimit(room int64) int64 {
	return max(min(room, c.plannedLogLimit()-c.logBytes-max(c.file.progress.grown, 0)), 1)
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
