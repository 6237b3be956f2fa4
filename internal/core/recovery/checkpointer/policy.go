package checkpointer

import "time"

// This file decides when a file is due, of which kind, and how pressing it is.

const (
	// urgentFactor times the largest log between checkpoints ends the pacing of one. Until then
	// the log may grow, which is how a busy disk is left to the clients.
	urgentFactor = 6
	// overdueFactor times the largest log between checkpoints stops the replica taking
	// entries, which lets the checkpoint finish and bounds the use of the disk.
	overdueFactor = 8
	// briefWait is how long the log may wait for a base as a matter of course.
	briefWait = time.Second
)

// LogLimit is the most log that may follow the latest checkpoint, on a disk of any size.
func (c *Checkpointer) LogLimit() int64 { return overdueFactor*c.cfg.MaxLogBytes + c.logForHistory() }

// logForHistory is the log that lean files keep, and as much again for writing a file in their place.
func (c *Checkpointer) logForHistory() int64 {
	if c.cfg.HeavyLogBytesASecond == 0 {
		return 0
	}
	return 2 * c.longestHistory
}

// Overdue reports whether the replica must take no entries until a checkpoint has ended. It is false
// when none could help, because nothing new is applied.
func (c *Checkpointer) Overdue(applied uint64) bool {
	return (c.logBytes > c.LogLimit() || c.logCrowdsCheckpoint()) && applied > c.latest.Index
}

// WaitsBriefly reports, of a replica that is Overdue, whether that has only just begun and a base is likely to end it.
// On small disks every replica does so in turn, and another leader would do no better.
func (c *Checkpointer) WaitsBriefly(now time.Duration) bool {
	return now-c.notOverdueAt < briefWait && !c.shortage() && c.logBytes <= c.LogLimit()
}

// urgent reports whether clients had better feel the checkpoint than have it become
// overdue on every replica. While this one is copying state, or waiting to, it has no clients.
func (c *Checkpointer) urgent(v View) bool {
	return c.logBytes > urgentFactor*c.cfg.MaxLogBytes+c.logForHistory() || c.roomNearlyOut() || v.Copying
}

// behind reports whether the file should have all that the disk can spare.
func (c *Checkpointer) behind() bool {
	return c.file.logSince > c.cfg.MaxLogBytes/2 || (c.file.base && c.roomShort())
}

func (c *Checkpointer) logBetweenFiles() int64 {
	return min(max(c.cfg.Store.Bytes/2, c.cfg.MinLogBytes), c.cfg.MaxLogBytes)
}

// due holds for a file that ran out of room, since only its success shows that the shortage is over.
func (c *Checkpointer) due(v View) bool {
	d := &c.disk
	retry := d.ranOut && (d.baseMayFit || !d.baseRanOut)
	return (c.logIsLong(v) || retry) && v.Applied > c.newest().Index
}

// logIsLong staggers the replicas, so that a quorum is seldom busy with checkpoints at once.
func (c *Checkpointer) logIsLong(v View) bool {
	limit := c.logBetweenFiles()
	limit -= limit * int64(v.Rank) / int64(2*max(v.Members, 1))
	if c.roomShort() {
		limit = min(limit, max(c.RoomBesideBase()/4, c.minLogBytes()))
	}
	if c.shortage() {
		limit = min(limit, max(c.LogRoom()/4, int64(c.cfg.ChunkBytes)))
	}
	return c.logBytes-c.newest().covers >= limit
}

// baseDue reports whether the chain should start again: it is long, or an increment, which is about as
// large as its log and the small state, would take the base's room. Where a base does not fit, an increment may.
func (c *Checkpointer) baseDue(v View) bool {
	chainBytes, rebased := c.futureChainBytes()
	if rebased || !c.disk.baseMayFit {
		return false
	}
	if c.disk.baseRanOut {
		return !c.incrementHasItsTurn(v)
	}
	// A new base, with all its history, must not already count as a long chain.
	baseBytes := max(c.nextBaseBytes(), c.cfg.Store.Bytes+min(c.cfg.HistoryBytes, c.cfg.MaxLogBytes))
	chainIsLong := chainBytes > 2*baseBytes
	roomAfterIncrement := c.RoomBesideBase() - (c.logBytes - c.newest().covers) - c.cfg.Store.SmallStateBytes
	return chainIsLong || roomAfterIncrement < c.logDuringBase()
}

// WorthAwaiting reports whether a copy of state should let a checkpoint end first. The copy has to
// go on from the latest, so it would otherwise fetch again all that the store has gained since then.
func (c *Checkpointer) WorthAwaiting(v View) bool {
	return (c.exporting || c.due(v)) && !c.failed && !v.Diverged && !c.roomShort()
}

// PrepareForCopy gives up the files that wait for more log, which will not come. It also gives up
// a base if an increment, which is no larger than its log, would end sooner.
func (c *Checkpointer) PrepareForCopy() {
	c.giveUpDeferred()
	if c.file.base && len(c.latest.Cursor) > 0 && c.wholeFileBytes()-c.file.bytes > c.logBytes {
		c.exporting = false
	}
}
