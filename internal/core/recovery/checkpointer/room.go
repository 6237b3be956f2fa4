package checkpointer

import (
	"math"
	"time"
)

// This file measures the disk against what checkpoints need. Only a base frees a disk, and it has to fit
// beside the last one, so a state that has outgrown half of a disk could never be shrunk again.

const (
	// shortageNoticed is how long calls may wait for a loss of room to pass, as for a disk that hangs.
	shortageNoticed = 2 * time.Second
	// ShortageLasts is how long it must last before anything is given up for it, or a put is refused that could be logged.
	ShortageLasts    = 15 * time.Second
	shortageMeasures = int(ShortageLasts / measureEvery)
	measureEvery     = 100 * time.Millisecond
	// WarnEvery keeps a state that hovers at a limit from filling the server's log.
	WarnEvery = time.Minute
	// leastCapacity is less than any disk has, unless something else has filled it.
	leastCapacity = 1 << 20
	// One part in outdatingPart of the log is taken to outdate what a base has written already.
	outdatingPart = 4
)

// A diskMeasure is what a replica knows of its own disk. It counts measurements and not time, so that a pause proves nothing.
type diskMeasure struct {
	measuredAt time.Duration
	capacity   int64 // it rises at once, and falls to the highest of many measurements
	highest    int64
	lower      int // the measurements since it was last reached

	baseMayFit bool
	ranOut     bool  // a file has failed for want of room, none has been written since, and room is still short
	baseRanOut bool  // that was a base, so no increment shows that the shortage is over
	tight      int   // the measurements since there was room for a base
	leastUsed  int64 // by the chain and the log, since then
}

// startMeasuringDisk doubts a disk that is nearly full, as it would a fall.
func (c *Checkpointer) startMeasuringDisk(now time.Duration) {
	d := &c.disk
	d.capacity = c.cfg.Disk.DiskCapacity()
	d.measuredAt = now
	d.leastUsed = c.chainBytes + c.logBytes
	if c.cfg.Disk.DiskRoom() < d.capacity/3 || d.capacity < leastCapacity {
		d.capacity = math.MaxInt64
	}
}

func (c *Checkpointer) measureDisk(now time.Duration) {
	d := &c.disk
	d.ranOut = d.ranOut && c.roomShort() // With ample room, puts need not wait for a long file to prove it.
	d.baseMayFit = c.roomBeforeFile() >= c.cfg.Store.Bytes
	d.baseRanOut = d.baseRanOut && d.ranOut
	d.leastUsed = min(d.leastUsed, c.chainBytes+c.logBytes)
	if !c.shortage() {
		d.tight = 0
		d.leastUsed = c.chainBytes + c.logBytes
	}
	if now/measureEvery == d.measuredAt/measureEvery {
		return
	}
	d.measuredAt = now
	d.tight++
	d.lower++
	d.highest = max(d.highest, c.cfg.Disk.DiskCapacity())
	if d.highest >= d.capacity || d.lower > shortageMeasures {
		d.capacity = d.highest
		d.highest = 0
		d.lower = 0
	}
}

// roomBeforeFile counts what an unfinished file has taken, and would give back if it failed.
func (c *Checkpointer) roomBeforeFile() int64 {
	room := c.cfg.Disk.DiskRoom()
	if c.exporting || len(c.queued) > 0 {
		return max(room, room+c.file.bytes) // the sum may overflow
	}
	return room
}

// minLogBytes is the least log between two checkpoints. It must be small beside the disk.
func (c *Checkpointer) minLogBytes() int64 {
	return min(c.cfg.MinLogBytes, max(c.disk.capacity/16, int64(c.cfg.ChunkBytes)))
}

// DiskHolds returns the largest base of which this disk can hold two and a short log, or zero if the state is far from it.
func (c *Checkpointer) DiskHolds() int64 {
	capacity := c.disk.capacity
	// A window of entries may be taken after the log has become too long, and the state may grow by as much.
	// The last base may be larger by as much again, since it has the values that were overwritten as it was written.
	holds := (capacity - c.minLogBytes() - min(4*c.cfg.WindowBytes, capacity/8)) / 2
	if holds/4 > c.cfg.Store.ExportBytes+max(c.cfg.HistoryBytes, c.cfg.Store.HistoryBytes)+c.cfg.WindowBytes {
		return 0
	}
	return max(holds, 1)
}

// LogNeeds is the room that the log takes at its usual rate, during one base and one fault of ShortageLasts.
func (c *Checkpointer) LogNeeds() int64 {
	return int64(c.wantedLogRate * (c.baseSeconds() + ShortageLasts.Seconds()))
}

// baseSeconds is how long a base is planned to take beside that log.
func (c *Checkpointer) baseSeconds() float64 {
	return float64(c.wholeFileBytes()+c.wholeFileBytes()/outdatingPart) / c.cfg.Owner.SurePace(c.wantedLogRate)
}

// lacksForLoad is how much larger the disk would have to be, for the log never to wait for a base at its usual rate. It is zero if the disk suffices.
func (c *Checkpointer) lacksForLoad() int64 {
	holds := c.DiskHolds()
	if holds == 0 {
		return 0
	}
	return max(c.LogNeeds()-c.minLogBytes()-2*max(holds-c.wholeFileBytes(), 0), 0)
}

func (c *Checkpointer) warnOfLoad(now time.Duration) {
	if now < c.warnAt {
		return
	}
	if lacks := c.lacksForLoad(); lacks > 0 {
		c.warnAt = now + WarnEvery
		c.cfg.Log.Warn("the disk is too small for this rate of writes, so they may have to wait for checkpoints",
			"ample_disk_bytes", c.disk.capacity+lacks+c.LogNeeds(), // with which bases would take half of the time
			"log_bytes_a_second", int64(c.wantedLogRate), "base_bytes", c.wholeFileBytes())
	}
}

// KeepsLogForPeers reports whether the disk can hold the log that a lagging peer lacks, at every point in the round of its checkpoints:
// beside the longest chain, which is two bases, the next base, and as much again. The room of the moment would come and go with each base.
func (c *Checkpointer) KeepsLogForPeers() bool {
	return c.disk.capacity/4 > c.wholeFileBytes()+c.logBetweenFiles()/2 && c.FreeBytesBesideBase() > c.wholeFileBytes()
}

// wholeFileBytes estimates a base, which is the most that any file needs once the log stands still.
func (c *Checkpointer) wholeFileBytes() int64 {
	return c.cfg.Store.WholeExportBytes
}

// FreeBytesBesideBase is what the disk has beyond the needs of a base, and of the entries on their way to
// the log. Only a base shortens the chain, so a replica that lets this fall far below zero is full for good.
func (c *Checkpointer) FreeBytesBesideBase() int64 {
	onTheirWay := min(2*c.cfg.BacklogBytes+c.cfg.WindowBytes, c.disk.capacity/8+int64(c.cfg.UnsyncedLogBytes()))
	return c.cfg.Disk.DiskRoom() - max(c.wholeFileBytes()-c.baseWritten(), 0) - onTheirWay
}

// baseWritten is how much of the next base has its room already. What writes have outdated does not count,
// nor do the chunks that may yet be on their way to the disk.
func (c *Checkpointer) baseWritten() int64 {
	for i := range c.deferred {
		if c.deferred[i].base {
			return c.deferred[i].bytes
		}
	}
	if f := &c.file; f.base && f.own && !f.givenUp && (c.exporting || len(c.queued) > 0) {
		written := c.wholeFileBytes() - c.left()
		if f.lean { // It may be given up for one that omits nothing.
			written = min(written, f.bytes)
		}
		return max(written-ChunksInFlight*int64(c.cfg.ChunkBytes), 0)
	}
	return 0
}

// logDuringBase is the room that the log should have while a base is written at leisure.
func (c *Checkpointer) logDuringBase() int64 {
	return max(int64(c.wantedLogRate*c.baseSeconds()), min(c.wholeFileBytes()/4, 2*c.cfg.MaxLogBytes)) + c.lastRoom()
}

// lastRoom is what the log should still have when a checkpoint ends.
func (c *Checkpointer) lastRoom() int64 { return min(c.wholeFileBytes()/8, c.cfg.MaxLogBytes) }

// hasRoomToDefer reports whether the log could also be kept for as long as lean files need it.
func (c *Checkpointer) hasRoomToDefer() bool {
	return c.defers() || c.exporting && c.file.lean || c.FreeBytesBesideBase() > c.lastRoom()+2*c.cfg.Store.HistoryBytes+c.logBetweenFiles()
}

// roomShort reports whether the disk lacks room for two more bases, so that files have to be planned by it.
func (c *Checkpointer) roomShort() bool {
	return c.FreeBytesBesideBase()-c.baseWritten() < c.wholeFileBytes()
}

// roomNearlyOut reports whether the log has reached the room that slowing the writers should have kept.
func (c *Checkpointer) roomNearlyOut() bool { return c.FreeBytesBesideBase() < c.lastRoom()/4 }

// logCrowdsCheckpoint reports whether more log would take the room of the checkpoint that has to free it.
// A short log is let be, or a small disk would have a checkpoint for every entry. On a disk that is
// quite full there is nothing to keep, and the log goes on to the end of its segment. Nor is there
// when most disks have no room for a base: only a delete can help then, and it has to be logged.
func (c *Checkpointer) logCrowdsCheckpoint() bool {
	long := c.logBytes > c.minLogBytes() || c.atReserve()
	return long && c.FreeBytesBesideBase() < 0 && c.cfg.Disk.DiskRoom() > 0 && !c.cfg.PutsRefused()
}

// Short reports whether no base has fitted for more than a moment.
func (c *Checkpointer) Short() bool { return c.disk.tight > int(shortageNoticed/measureEvery) }

// NoRoomForBase reports whether the state has outgrown the disk all the same, as when another program has taken its space.
func (c *Checkpointer) NoRoomForBase() bool { return c.disk.tight > shortageMeasures }

// StuckForRoom reports whether the log waits for a base that fits only in the place of the chain.
func (c *Checkpointer) StuckForRoom() bool {
	// If all the disks shrank together, the leader is about to refuse puts, and the log can then go on.
	leaderHasDecided := c.disk.tight > shortageMeasures+int(time.Second/measureEvery)
	return leaderHasDecided && c.logCrowdsCheckpoint() && c.chainTakesTheRoom()
}

// chainTakesTheRoom is false for a disk with next to no room. Something else has filled that, which may pass.
func (c *Checkpointer) chainTakesTheRoom() bool {
	room, needed := c.cfg.Disk.DiskRoom(), c.cfg.Store.Bytes
	return c.chainBytes > 0 && room > needed/4 && room > needed-c.chainBytes-c.logBytes
}

// shouldDiscardChain reports whether a copy needs the room of this replica's own checkpoints, and may have it.
func (c *Checkpointer) shouldDiscardChain() bool {
	return c.disk.ranOut && c.NoRoomForBase() && c.chainTakesTheRoom() && c.cfg.OthersHaveItAll()
}
