package admission

import (
	"cmp"
	"time"
)

const (
	// targetDelay is how long writes may queue between leaving a replica and being applied there.
	targetDelay = 10 * time.Millisecond
	// standingAfter is how long every batch must have been late before that counts as a queue. A
	// pause or a busy host delays some batches, but only a queue delays them all.
	standingAfter = 100 * time.Millisecond
	// syncsAllowed is how many of a quorum's syncs a batch may take besides. It waits for the one
	// under way and then for its own, and either may take twice the usual time.
	syncsAllowed = 4
	// The first batch after draining may still queue behind other replicas' writes, and the second does not.
	probesAMeasure = 2
)

// A window limits the bytes of writes in flight by their round trip, much as FAST TCP does.
type window struct {
	batchBytes int
	size       int // for ordinary writes
	inFlight   Bytes

	base        time.Duration // the least round trip since it was last measured afresh; zero if unknown
	sync        time.Duration
	promptAt    time.Duration // when the last batch was sent or applied that showed there was no queue
	queuedUntil time.Duration // a queue has stood, so until then one late batch is enough to show it
	probes      int           // round trips for which the window is still at its least, so that base can be measured
}

// A Flight is one batch on its way through the log.
type Flight struct {
	bytes   Bytes
	sentAt  time.Duration
	limited bool // it filled the window, so a larger one would have been used
	probe   int  // window.probes, if it was sent into a drained pipeline
}

func newWindow(batchBytes int) window { return window{batchBytes: batchBytes, size: 2 * batchBytes} }

func (w *window) least() int { return max(w.batchBytes/2, 1) }

func (w *window) room(class Class) int {
	switch {
	case class == Renewal:
		// They cost the links little, and must get through however far the other window has closed.
		return max(w.size, 4*w.batchBytes) - w.inFlight[Renewal]
	case w.probes > 0:
		return w.least() - w.inFlight[Ordinary]
	}
	return w.size - w.inFlight[Ordinary]
}

// Room returns how many more bytes of a class may be sent. While it is positive, a write of any size may go.
func (c *Controller) Room(class Class) int { return c.window.room(class) }

// Sent records a batch. Its Flight must be given to either Applied or Lost, once.
func (c *Controller) Sent(bytes Bytes, now time.Duration) Flight {
	w := &c.window
	if w.inFlight == (Bytes{}) {
		w.promptAt = now
	}
	f := Flight{bytes: bytes, sentAt: now, probe: w.probes}
	if w.room(Ordinary) <= 0 {
		f.probe = 0
	}
	for class, n := range bytes {
		w.inFlight[class] += n
	}
	// A window is used in pieces, and only the last would fill it exactly.
	f.limited = 2*w.inFlight[Ordinary] > w.size || w.room(Renewal) <= 0
	return f
}

// Lost records that a batch is no longer waited for.
func (c *Controller) Lost(f Flight) {
	for class, n := range f.bytes {
		c.window.inFlight[class] -= n
	}
}

// Applied records that a batch has come back through the log. Over one round trip, the window doubles
// if batches take no time, stays as it is if they take what is allowed, and halves if they take twice that.
// It returns how much longer the batch took than one that waits for nothing but a sync under way.
func (c *Controller) Applied(f Flight, now time.Duration) (delay time.Duration) {
	c.advance(now)
	c.Lost(f)
	c.progressed = true

	w := &c.window
	took := max(now-f.sentAt, 1)
	if f.probe > 0 && f.probe == w.probes {
		if w.probes == probesAMeasure {
			w.base = took
		}
		w.probes--
	}
	w.base = min(cmp.Or(w.base, took), took)
	allowed := w.base + targetDelay + syncsAllowed*w.sync
	growth := float64(allowed-took) / float64(max(allowed, took))
	if f.limited {
		// Every window also gains the same few bytes, so those that compete for the leader tend to be equal.
		growth += float64(w.least()) / float64(w.size)
	}
	change := int(growth * float64(f.bytes[Ordinary]+f.bytes[Renewal]))
	switch {
	case took <= allowed:
		w.promptAt = now
		if f.limited {
			w.size += change
		}
	case f.sentAt-w.promptAt >= standingAfter || f.limited && now < w.queuedUntil:
		w.size = max(w.size+change, w.least())
		w.queuedUntil = now + standingAfter
	}
	return max(took-w.base-w.sync, 0)
}

// SetSyncTime says how long a quorum now takes to sync its log. Slow disks make every batch late
// at once, and fewer writes in flight would only mean fewer in each sync.
func (c *Controller) SetSyncTime(sync time.Duration) { c.window.sync = sync }

// Remeasure measures the base round trip afresh if it may be holding writes back, by letting the
// pipeline drain for a moment. A full pipeline hides its base, and it is full of every replica's
// writes, so all replicas must call this at about the same time.
func (c *Controller) Remeasure(now time.Duration) {
	w := &c.window
	if now < w.queuedUntil || w.room(Ordinary) <= 0 && w.inFlight[Ordinary] > w.least() {
		w.probes = probesAMeasure
	}
}

// NewLeader forgets what was learnt about the way through the last leader. A backlog then reaches
// the new one only as fast as it proves able to pass it on.
func (c *Controller) NewLeader() {
	w := &c.window
	fresh := newWindow(w.batchBytes)
	fresh.inFlight, fresh.sync, fresh.promptAt = w.inFlight, w.sync, w.promptAt
	*w = fresh
}
