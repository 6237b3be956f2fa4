package checkpointer

// In a shortage no base fits, so only deletes can help. They have to be logged, and a base has to follow them.
//
//   - While puts are taken, the log and the chain may use half of the room that was left. The rest is the reserve.
//   - While puts are refused, the frontends ration the reserve: see disklimit.Governor.Ration.
//   - Increments free the log meanwhile. Each repeats the small state, so one that holds little else is replaced by the next.

func (c *Checkpointer) shortage() bool { return !c.disk.baseMayFit || c.disk.ranOut }

// LogRoom is what the log can take in a shortage. It leaves room for the small state, which is all
// that a base holds once every key is deleted. If even that does not fit, it has to shrink by entries too.
func (c *Checkpointer) LogRoom() int64 {
	room := c.roomBeforeFile()
	return max(room-c.cfg.Store.SmallStateBytes, room/8)
}

func (c *Checkpointer) atReserve() bool {
	taken := c.chainBytes + c.logBytes - c.disk.leastUsed
	return c.shortage() && taken > max(c.LogRoom(), int64(c.cfg.ChunkBytes))
}

// awaitsRoom reports whether no file should be written. While puts are still taken, an increment would only let more in.
func (c *Checkpointer) awaitsRoom() bool {
	if c.disk.baseMayFit {
		return false
	}
	return c.incrementTakesReserve() || !c.NoRoomForBase() && c.cfg.Disk.DiskRoom() > 2*c.minLogBytes()
}

// incrementTakesReserve reports whether no further file could follow one.
func (c *Checkpointer) incrementTakesReserve() bool {
	return c.cfg.Disk.DiskRoom() < 2*c.cfg.Store.SmallStateBytes && !c.replacementDue()
}

// replacementDue reports whether the next increment should take the place of the last.
func (c *Checkpointer) replacementDue() bool {
	lastBytes := c.chainBytes - c.beforeLast.Bytes
	return c.shortage() && !c.defers() && c.beforeLast.Bytes > 0 && lastBytes <= 2*c.smallBytes+int64(c.cfg.ChunkBytes)
}

// incrementHasItsTurn is for when a base has run out of room. An increment would take more of
// that, so it waits until the base has gone on failing with the history cut.
func (c *Checkpointer) incrementHasItsTurn(v View) bool {
	return c.disk.tight > 2*shortageMeasures && c.file.base && c.logIsLong(v) && !c.incrementTakesReserve()
}
