package checkpointer

import "time"

// An increment holds the history that it spans, so under a long history it is as large as its log, and the
// disk gets every write twice. While writes are heavy, files are therefore lean: see store.ExportLean.
// Such a file is deferred, and the log kept, until replaying the log makes up for all that it omits.
//
//   - It joins the chain only when this disk has committed an entry after which its omissions were compacted,
//     and no entry up to that one read the past.
//   - Whenever the log has to be freed sooner, lean files are given up for one that omits nothing.

const (
	// loadPeriod is the time over which the log's rate is measured.
	loadPeriod = 2 * time.Second
	// pastReadBackoff is how long no file is lean after two entries have read the past within that time, since more may.
	pastReadBackoff = 10 * time.Minute
)

// A load is what decides whether lean files pay.
type load struct {
	since       time.Duration
	bytes       int64   // of log, since then
	written     int64   // the store's count then
	historyRate float64 // the bytes a second that the store wrote in the period before
	heavy       bool

	pastReads uint64        // the store's count
	wary      time.Duration // until then, another read of the past shows a habit
	leanFrom  time.Duration
}

// measure needs the rate to halve before it calls the load light again, since each change wastes files.
// Nor is a load light because it is being slowed.
func (l *load) measure(heavyRate float64, written int64, slowed bool, now time.Duration) {
	if now-l.since < loadPeriod {
		return
	}
	if l.heavy {
		heavyRate /= 2
	}
	period := (now - l.since).Seconds()
	l.historyRate = float64(max(written-l.written, 0)) / period
	l.heavy = l.heavy && slowed || heavyRate > 0 && max(float64(l.bytes)/period, l.historyRate) >= heavyRate
	l.since, l.bytes, l.written = now, 0, written
}

// notePastReads lets one read of the past cost only the files that were deferred then.
func (l *load) notePastReads(count uint64, now time.Duration) {
	if count == l.pastReads {
		return
	}
	if now < l.wary {
		l.leanFrom = now + pastReadBackoff
	}
	l.pastReads, l.wary = count, now+pastReadBackoff
}

func (c *Checkpointer) wantsLean(v View) bool {
	return c.load.heavy && v.Now >= c.load.leanFrom && !c.urgent(v) && !c.scrub.damaged && c.hasRoomToDefer()
}

// stepDeferred publishes the files that the log now makes up for, or gives them all up.
func (c *Checkpointer) stepDeferred(v View) {
	s := c.cfg.Store
	c.load.measure(min(float64(c.cfg.HeavyLogBytesASecond), c.cfg.Owner.CarriesOnce()), s.Written, c.slowsWriters(v.Now), v.Now)
	c.load.notePastReads(s.PastReads, v.Now)
	if !c.defers() {
		return
	}
	readPast := len(c.deferred) > 0 && c.deferred[0].pastReads != s.PastReads
	if readPast || c.urgent(v) || v.barsExport() {
		c.giveUpDeferred()
		return
	}
	if len(c.deferred) == 0 || c.publishing != nil {
		return
	}
	f := &c.deferred[0]
	if f.madeUpAt == 0 && (f.omittedUntil == 0 || f.omittedUntil < s.Compacted) {
		f.madeUpAt = s.Index
	}
	if f.madeUpAt != 0 && f.madeUpAt <= v.SyncedCommit {
		c.publishing = f
		c.enqueue(Chunk{Action: Publish})
	}
}

// defers reports whether any file is deferred, or the one being written will be.
func (c *Checkpointer) defers() bool { return len(c.deferred) > 0 || c.file.omittedUntil != 0 }

// giveUpDeferred also ends the file being written, but not a Publish that is with the disk.
func (c *Checkpointer) giveUpDeferred() {
	if !c.defers() {
		return
	}
	c.forgetDeferred()
	c.exporting = false
	c.enqueue(Chunk{Action: Abandon})
}

func (c *Checkpointer) forgetDeferred() {
	c.deferred = nil
	c.file.omittedUntil = 0
	c.file.givenUp = true
}

// newest returns the file that the next one follows. Only its Meta, covers and written are sure to be set.
func (c *Checkpointer) newest() file {
	if n := len(c.deferred); n > 0 {
		return c.deferred[n-1]
	}
	return file{Meta: c.latest, written: c.written}
}

// futureChainBytes is the size that the chain will have with the deferred files, and whether one of them is a base.
func (c *Checkpointer) futureChainBytes() (bytes int64, rebased bool) {
	bytes = c.chainBytes
	for i := range c.deferred {
		if c.deferred[i].base {
			bytes, rebased = 0, true
		}
		bytes += c.deferred[i].bytes
	}
	return bytes, rebased
}

// nextBaseBytes estimates a base, to judge the chain's length by. The history in a lean one takes no more than
// the deferred files, which span it. A history that is smaller than the keys counts in full, so that their bases stay rare.
func (c *Checkpointer) nextBaseBytes() int64 {
	if len(c.deferred) == 0 {
		return c.wholeFileBytes()
	}
	var deferredBytes int64
	for i := range c.deferred {
		deferredBytes += c.deferred[i].bytes
	}
	keyBytes := c.cfg.Store.ExportBytes
	return min(c.wholeFileBytes(), keyBytes+max(keyBytes, deferredBytes))
}

func (c *Checkpointer) published(now time.Duration) {
	f := *c.publishing
	c.publishing = nil
	if len(c.deferred) > 0 { // or else the others have been given up meanwhile
		c.deferred = c.deferred[1:]
	}
	c.committed(f, now)
}
