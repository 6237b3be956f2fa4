package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// EmptyBatchAfter is how long the frontend stays quiet while calls are unanswered. It then sends
	// an empty batch, whose arrival in the log shows that earlier ones were lost.
	EmptyBatchAfter = 100 * time.Millisecond
	// changePause is the time between two rounds of the changes of membership that the leader has dropped.
	changePause = 10 * time.Millisecond
	// putPause is the same for puts that wait for room on the disks.
	putPause = 100 * time.Millisecond
	// remeasureInterval is how much logged time passes between two chances for the frontends to drain the log's
	// pipeline together. The logged clock is the one that they all share.
	remeasureInterval = time.Second
)

type sentBatch struct {
	number uint64
	sentAt time.Duration
	flight admission.Flight
	calls  []*call
}

// findSent returns the place in f.sent of a batch, if it is still awaited.
func (f *Frontend) findSent(number uint64) (i int, awaited bool) {
	return slices.BinarySearchFunc(f.sent, number, func(s sentBatch, number uint64) int { return cmp.Compare(s.number, number) })
}

// prefetchSent asks for a window of a batch's calls, from the given one on. They have left the cache during their way through the log.
func (f *Frontend) prefetchSent(number uint64, from int) {
	if i, awaited := f.findSent(number); awaited && from < len(f.sent[i].calls) {
		prefetchCalls(f.sent[i].calls[from:])
	}
}

// windowBytes is how many more bytes of a class may be forwarded.
func (f *Frontend) windowBytes(class admission.Class) int {
	if f.awaited != 0 {
		return 0
	}
	if class == admission.Ordinary {
		return min(f.admission.Room(class), f.cfg.Link.Room())
	}
	return f.admission.Room(class)
}

func (f *Frontend) canForward() bool {
	for class := range admission.Classes {
		if f.waiting[class].len() > 0 && f.windowBytes(class) > 0 {
			return true
		}
	}
	return false
}

// forward sends the leader one batch of what the windows allow, renewals first.
func (f *Frontend) forward() {
	f.number++
	f.sentAt = f.view.Now
	windowBytes := min(f.waiting[admission.Renewal].len()+f.waiting[admission.Ordinary].len(), 256)
	batch := &wire.Batch{Incarnation: f.cfg.Incarnation, Number: f.number, Commands: make([]*api.Command, 0, windowBytes)}
	batch.CostAllowance = f.ordinaryAllowance()
	calls := make([]*call, 0, windowBytes)
	var bytes admission.Bytes
	var renewals lease.Gathering
	free, born := f.cfg.BatchBytes, f.view.LatestApplied
	for _, class := range []admission.Class{admission.Renewal, admission.Ordinary} {
		most := min(free, f.windowBytes(class))
		for bytes[class] < most && f.waiting[class].len() > 0 {
			c := f.waiting[class].pop()
			if class == admission.Ordinary && !c.forwarded && f.admission.TooLate(f.view.Now-c.takenAt, c.deadline-f.view.Now) {
				c.deadline = f.view.Now
			}
			if f.expireWrite(c) || c.inSet && f.deferSet(c) {
				continue
			}
			if c.inSet {
				c.span = renewals.Add(c.Command)
				c.forwarded = true
				calls = append(calls, c)
				bytes[class] += c.bytesInSet()
				continue
			}
			if f.view.PutsWait && store.Adds(c.Command) {
				f.holdBack(c)
				continue
			}
			if !c.forwarded && c.Command.Session == f.cfg.Incarnation {
				c.Command.Born = born
			}
			first := !c.forwarded
			c.forwarded = true
			if first && !f.reserveOrdinary(c) {
				f.deferCall(c)
				continue
			}
			batch.Commands = append(batch.Commands, c.Command)
			calls = append(calls, c)
			bytes[class] += CallBytes(c.Call)
		}
		free -= bytes[class]
	}
	batch.Renewals = renewals.Sets()
	f.spacing.sentBatch(len(calls), f.view.Now)
	f.sendBatch(batch, calls, bytes)
}

func (f *Frontend) sendBatch(batch *wire.Batch, calls []*call, bytes admission.Bytes) {
	for _, c := range calls {
		c.markSent(f.view.Now)
	}
	if len(calls) > 0 {
		f.sent = append(f.sent, sentBatch{number: batch.Number, sentAt: f.view.Now, flight: f.admission.Sent(bytes, f.view.Now), calls: calls})
	}
	f.cfg.Effects.Forward(batch)
}

// BatchApplied is told the number of one of this frontend's batches, and whether the replica is behind in applying.
// It sends again what was sent before that batch, and so must have been lost.
func (f *Frontend) BatchApplied(v View, number uint64, behind bool) {
	f.view = v
	if f.awaited != 0 && number >= f.awaited {
		f.awaited = 0
		f.again()
	}
	n := 0
	for n < len(f.sent) && f.sent[n].number <= number {
		n++
	}
	f.endBatches(n, number, behind)
}

// ClockMoved is told of the logged clock, in milliseconds, before and after some entries.
func (f *Frontend) ClockMoved(from, to int64, now time.Duration) {
	if interval := remeasureInterval.Milliseconds(); to/interval != from/interval {
		f.admission.Remeasure(now)
	}
}

// ResendWrites starts afresh with all unanswered writes, as after a change of leader.
func (f *Frontend) ResendWrites(v View) {
	f.view = v
	f.endBatches(len(f.sent), 0, false)
	f.admission.NewLeader()
}

// endBatches stops waiting for the n oldest batches, of which only the one numbered applied has been
// seen in the log. What is unanswered in them goes to the head of the queue. But the leader drops every
// change of membership that it cannot decide yet, so those pause, and then wait their turn again.
func (f *Frontend) endBatches(n int, applied uint64, behind bool) {
	var again [admission.Classes][]*call
	for _, b := range f.sent[:n] {
		if b.number == applied {
			f.admission.SetBehind(behind)
			f.cfg.Effects.Queued(f.admission.Applied(b.flight, f.view.Now))
		} else {
			f.admission.Lost(b.flight)
		}
		for _, c := range slices.DeleteFunc(b.calls, answered) {
			if c.deferred {
				continue
			}
			if class := classOf(c.Call); members.Changes(c.Command.Op) {
				f.pause(c, changePause)
			} else {
				again[class] = append(again[class], c)
			}
			// What the leader left out of a batch that it logged is gone, unless it is a change, which gets its own entry.
			gone := b.number == applied && !members.Changes(c.Command.Op)
			c.mayHaveRun = c.mayHaveRun || !gone && c.Command.Session != f.cfg.Incarnation
			f.tally.Resent++
		}
	}
	clear(f.sent[:n])
	f.sent = f.sent[n:]
	for class, calls := range again {
		f.waiting[class].pushFront(calls)
	}
	if n > 0 && f.canForward() {
		f.again()
	}
}

// holdBack handles a put while the disks have no room for puts. A put that was never forwarded is refused, or puts would
// fill the frontend ahead of the deletes that free room. A forwarded put may be in the log, so it waits and is sent again.
func (f *Frontend) holdBack(c *call) {
	if !c.forwarded {
		c.deadline = f.view.Now
	}
	if !f.expireWrite(c) {
		f.pause(c, putPause)
	}
}

func (f *Frontend) pause(c *call, lasts time.Duration) {
	if len(f.paused) == 0 {
		f.resumeAt = f.view.Now + lasts
		f.due(f.resumeAt)
	}
	f.paused = append(f.paused, c)
}

func (f *Frontend) resumePaused() {
	if len(f.paused) == 0 || !f.due(f.resumeAt) {
		return
	}
	for _, c := range slices.DeleteFunc(f.paused, answered) {
		f.waiting[admission.Ordinary].push(c)
	}
	f.paused = nil
}
