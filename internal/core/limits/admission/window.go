package admission

import (
	"cmp"
	"time"
)

const (
	// targetDelay is how long writes may queue between leaving a replica and being applied there.
	targetDelay = 25 * time.Millisecond
	// standingAfter is how long every batch must have been late before that counts as a queue. A
	// pause delays some batches, but only a queue delays them all.
	standingAfter = 100 * time.Millisecond
	// syncsABatch is how many of a quorum's syncs a batch waits for: the one under way, and its own.
	syncsABatch = 2
	// The first batch after draining may still queue behind other replicas' writes, and the second does not.
	probesAMeasure = 2
	// The base round trip moves by one part in smoothing of the way to each new measure.
	smoothing = 4
)

// A window limits the bytes of writes in flight by their round trip, much as FAST TCP does.
type window struct {
	batchBytes int
	size       int // for ordinary writes
	inFlight   Bytes

	// base is the usual round trip with next to nothing in flight, or zero if that is unknown. It is not the
	// quickest, since on a busy host most batches take many times as long as that, with no queue at all.
	base, quickest time.Duration
	measuredAt     time.Duration
	probes         int // round trips for which the window is still at its least, so that base can be measured

	behind bool // the replica has more than a batch to apply, so no round trip is free of a queue

	promptAt    time.Duration // when a batch last showed that there was no queue
	queuedUntil time.Duration // a queue has stood, so until then one late batch is enough to show it

	sync     time.Duration
	syncAt   time.Duration
	forDisks int // room beyond size, for writes that only wait to be synced
}

// A Flight is one batch on its way through the log.
type Flight struct {
	bytes   Bytes
	sentAt  time.Duration
	light   bool // with it, less than one full batch was in flight
	limited bool // it filled the window, so a larger one would have been used
	probe   int  // window.probes, if it was sent into a drained pipeline
}

func newWindow(batchBytes int) window { return window{batchBytes: batchBytes, size: 2 * batchBytes} }

func (w *window) least() int { return max(w.batchBytes/2, 1) }

func (w *window) room(class Class) int {
	size := w.size
	switch {
	case class == Renewal:
		// They cost the links little, and must get through however far the other window has closed.
		size = max(size, 4*w.batchBytes)
	case w.probes > 0:
		size = w.least()
	}
	return size + w.forDisks - w.inFlight[class]
}

// Room returns how many more bytes of a class may be sent. While it is positive, a write of any size may go.
func (c *Controller) Room(class Class) int { return c.window.room(class) }

// Window returns how many bytes of ordinary writes may be in flight.
func (c *Controller) Window() int { return c.window.size + c.window.forDisks }

// Sent records a batch. Its Flight must be given to either Applied or Lost, once.
func (c *Controller) Sent(bytes Bytes, now time.Duration) Flight {
	w := &c.window
	if w.inFlight == (Bytes{}) {
		w.promptAt = now
	}
	f := Flight{bytes: bytes, sentAt: now}
	if w.room(Ordinary) > 0 {
		f.probe = w.probes
	}
	for class, n := range bytes {
		w.inFlight[class] += n
	}
	f.light = w.inFlight[Ordinary] < w.batchBytes
	// A window is used in pieces, and only the last would fill it exactly.
	f.limited = 2*w.inFlight[Ordinary] > w.size+w.forDisks || w.room(Renewal) <= 0
	return f
}

// Lost records that a batch is no longer waited for.
func (c *Controller) Lost(f Flight) {
	for class, n := range f.bytes {
		c.window.inFlight[class] -= n
	}
}

// Applied records that a batch has come back through the log. It returns how much longer the batch took
// than one that waits for nothing but a sync under way.
func (c *Controller) Applied(f Flight, now time.Duration) (delay time.Duration) {
	c.advance(now)
	c.Lost(f)
	c.progressed = true
	w := &c.window
	w.measure(f, now)
	w.resize(f, now)
	return max(now-f.sentAt-w.quickest-w.sync, 0)
}

func (w *window) measure(f Flight, now time.Duration) {
	took := max(now-f.sentAt, 1)
	w.quickest = min(cmp.Or(w.quickest, took), took)
	switch {
	case f.probe > 0:
		if f.probe == w.probes {
			if w.probes == probesAMeasure && !w.behind {
				w.quickest = took
			}
			w.probes--
		}
		w.base, w.measuredAt = w.quickest, now
	case w.base == 0:
		w.base, w.measuredAt = min(took, targetDelay), now
	case f.light && !w.behind && f.sentAt >= w.measuredAt:
		// It is measured once in a round trip and rises by bounded steps, so a stall hardly moves it.
		w.base += min(took-w.base, w.base+targetDelay) / smoothing
		w.measuredAt = now
	}
}

// allowed is the round trip at which a full window neither grows nor shrinks.
func (w *window) allowed() time.Duration { return w.base + targetDelay + syncsABatch*w.sync }

// Congested reports whether the sender of a call that has been here so long should be told to slow down. The wait that its
// answer has yet to make for the link counts too.
//
// It should if the call took twice what the window allows, since a queue of one round trip keeps the window full.
// That limit is generous when processors are saturated, because even the base round trip then includes waiting for
// them. But all such delay is known to be a queue, so it is measured from the quickest round trip instead. This
// cannot hold clients below the cluster's capacity: it ceases as soon as the processors have time to spare.
func (c *Controller) Congested(took time.Duration) bool {
	w := &c.window
	took += c.answerWait
	if c.saturated {
		return took > w.quickest+targetDelay+syncsABatch*w.sync
	}
	return took > 2*(w.base+targetDelay)+syncsABatch*w.sync
}

// SetSaturated says whether this replica or its leader is using nearly all the processor time that it can get.
func (c *Controller) SetSaturated(saturated bool) { c.saturated = saturated }

// resize is such that, over one round trip, a full window doubles if batches take no time, stays as it is
// if they take what is allowed, and halves if they take twice that.
func (w *window) resize(f Flight, now time.Duration) {
	took := max(now-f.sentAt, 1)
	allowed := w.allowed()
	growth := float64(allowed-took) / float64(max(allowed, took))
	if f.limited {
		// A smaller window gains more, so those that compete for the leader tend to be equal.
		growth += float64(w.least()) / float64(w.size)
	}
	share := float64(w.size) / float64(w.size+w.forDisks)
	change := int(growth * share * float64(f.bytes[Ordinary]+f.bytes[Renewal]))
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
}

// SetSyncTime says how long a quorum now takes to sync its log. Slow disks make every batch late at once,
// and fewer writes in flight would only mean fewer in each sync. So there is room besides for what is usually
// answered in that time. It opens no faster than time passes, and so lets no backlog through in a burst.
func (c *Controller) SetSyncTime(sync, now time.Duration) {
	w := &c.window
	w.sync = min(sync, w.sync+min(now-w.syncAt, standingAfter))
	w.syncAt = now
	w.forDisks = int(float64(c.usuallyReleased) * float64(syncsABatch*w.sync) / float64(interval))
}

// SetBehind says whether the replica has more than a batch of committed writes to apply. Its own writes
// then queue behind other replicas', however few it has in flight.
func (c *Controller) SetBehind(behind bool) { c.window.behind = behind }

// Remeasure measures the base round trip afresh if it may be holding writes back, by letting the
// pipeline drain for a moment. A full pipeline hides its base, and it is full of every replica's
// writes, so all replicas must call this at about the same time.
func (c *Controller) Remeasure(now time.Duration) {
	w := &c.window
	if w.forDisks > w.size { // The pipeline would not drain, and the wait for the disks would pass for the base.
		return
	}
	if now < w.queuedUntil || w.room(Ordinary) <= 0 && w.inFlight[Ordinary] > w.least() {
		w.probes = probesAMeasure
	}
}

// NewLeader forgets what was learnt about the way through the last leader. A backlog then reaches
// the new one only as fast as it proves able to pass it on.
func (c *Controller) NewLeader() {
	w := &c.window
	fresh := newWindow(w.batchBytes)
	fresh.inFlight, fresh.promptAt = w.inFlight, w.promptAt
	*w = fresh
}
