package checkpointer

import "time"

// This file decides when a file is due, of which kind, and how pressing it is.

const (
	// urgentFactor times the largest log between checkpoints is where one is planned to have ended. Until then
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

// WaitsBriefly reports, of a replica that is Overdue, whether that has only just begun and a base is likely to end it soon.
// On small disks every replica does so in turn, and another leader would do no better.
func (c *Checkpointer) WaitsBriefly(now time.Duration) bool {
	endsSoon := !c.exporting || float64(c.left()) < c.cfg.Owner.Capacity()*briefWait.Seconds()
	return endsSoon && now-c.notOverdueAt < briefWait && !c.shortage() && c.logBytes <= c.LogLimit()
}

// urgent reports whether the log must be freed as soon as it can be.
func (c *Checkpointer) urgent(v View) bool {
	return c.logBytes > c.plannedLogLimit() || c.roomNearlyOut() || v.Copying
}

func (c *Checkpointer) plannedLogLimit() int64 {
	return urgentFactor*c.cfg.MaxLogBytes + c.logForHistory()
}

// awaitsTurn reports whether a base that is due should wait, because as many peers as a quorum can do without are writing theirs.
// It waits only while that costs it no haste later, so a peer that never ends delays nobody for long.
func (c *Checkpointer) awaitsTurn(v View) bool {
	canWait := c.FreeBytesBesideBase() > c.logDuringBase() && c.logBytes-c.newest().covers < 2*c.logBetweenFiles() && !c.shortage()
	return canWait && !c.scrub.damaged && v.PeersAtBases >= max((v.Members-1)/2, 1)
}

func (c *Checkpointer) logBetweenFiles() int64 {
	return min(max(c.cfg.Store.Bytes/2, c.cfg.MinLogBytes), c.cfg.MaxLogBytes)
}

// due holds for a file that ran out of room, since only its success shows that the shortage is over.
func (c *Checkpointer) due(v View) bool {
	d := &c.disk
	retry := d.ranOut && (d.baseMayFit || !d.baseRanOut)
	return (c.logIsLong(v) || retry) && v.Applied > c.newest().Index || c.repairDue(v)
}

// logIsLong staggers the replicas, so that a quorum is seldom busy with checkpoints at once.
func (c *Checkpointer) logIsLong(v View) bool {
	staggered := func(bytes int64) int64 { return bytes - bytes*int64(v.Rank)/int64(2*max(v.Members, 1)) }
	limit := staggered(c.logBetweenFiles())
	if c.roomShort() {
		// On a full disk the log stops at its least. A base that began before that would be outdated as it went, and might not fit.
		limit = min(limit, max(staggered(c.FreeBytesBesideBase()/4), c.minLogBytes()))
	}
	if c.shortage() {
		limit = min(limit, max(c.LogRoom()/4, int64(c.cfg.ChunkBytes)))
	}
	return c.logBytes-c.newest().covers >= limit
}

// baseDue reports whether the chain should start again: it is long, or an increment would take the base's room.
// Where a base does not fit, an increment may.
func (c *Checkpointer) baseDue(v View) bool {
	chainBytes, rebased := c.futureChainBytes()
	if rebased || !c.disk.baseMayFit {
		return false
	}
	if c.repairDue(v) {
		return true
	}
	if c.disk.baseRanOut {
		return !c.incrementHasItsTurn(v)
	}
	// A new base, with all its history, must not already count as a long chain.
	baseBytes := max(c.nextBaseBytes(), c.cfg.Store.Bytes+min(c.cfg.HistoryBytes, c.cfg.MaxLogBytes))
	chainIsLong := chainBytes > 2*baseBytes
	roomAfterIncrement := c.FreeBytesBesideBase() - c.incrementBytes()
	return chainIsLong || roomAfterIncrement < c.logDuringBase()
}

// incrementBytes estimates the next increment. It is about as large as its log, unless commands have added more to the history than they logged.
func (c *Checkpointer) incrementBytes() int64 {
	s, newest := c.cfg.Store, c.newest()
	return max(c.logBytes-newest.covers, min(s.Written-newest.written, c.wholeFileBytes())) + s.SmallStateBytes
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
	if c.file.base && len(c.latest.Cursor) > 0 && c.left() > c.logBytes {
		c.exporting = false
	}
}
