package state

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// A read first gets to visit so many keys. If that is not enough it joins the long
	// ones, which share longReadBudget in each step.
	shortReadBudget = 128
	longReadBudget  = 512
	// readsAStep bounds the reads started in one step, and readBytesAStep their requests, which are parsed then.
	readsAStep     = 256
	readBytesAStep = 64 << 10
	// MaxLongReads bounds the partial results in memory, and longReadsAClient one client's share
	// of them. Further long reads wait their turn.
	MaxLongReads     = 8
	longReadsAClient = 2
	// A read that has had hugeReadSlices is huge.
	hugeReadSlices = 32
	// expiryInterval is how often reads are checked against their deadlines.
	expiryInterval = 50 * time.Millisecond
)

// A Read asks for a command that store.Check found to be one.
type Read struct {
	Caller   any // is only handed back
	Command  *api.Command
	Holder   share.Holder
	After    uint64 // an entry that has been requested, and must be applied first
	Deadline time.Duration
	// Allowance is as for store.Reading's Within. Unless it is math.MaxInt64, it lapses while much has just been spent.
	Allowance    int64
	ClockCeiling int64 // see store.Reading's Expecting
}

// A ReadResult ends a Read.
type ReadResult struct {
	Caller  any
	Body    []byte
	Err     error
	Excess  int64
	Refused bool // it was dropped, for the reason in Err
	// SlicedCost is about what a long read cost after its first step. Unlike Excess, it is not rationed.
	SlicedCost int64
}

// A reader runs reads, taking their holders in turn. A long one is cut into slices.
type reader struct {
	store  *store.Store
	outbox *outbox
	// spending follows the excess cost of all commands. The frontend's own account of it lags by the results on their way.
	spending *pace.Queue[struct{}]

	early     []Read // waiting for an entry
	ready     share.Turns[Read]
	next      []Read    // taken from ready, and prefetched
	long      []running // under way
	queued    []running // long ones, waiting for a place
	turn      int       // among the long ones
	expiredAt time.Duration

	window [prefetch.Window]Read // holds next
}

type running struct {
	Read
	reading *store.Reading
	slices  int
	excess  int64
}

func (q *reader) idle() bool { return len(q.early)+q.startable()+len(q.long)+len(q.queued) == 0 }

func (q *reader) startable() int { return q.ready.Len() + len(q.next) }

func (q *reader) hasHuge() bool {
	return slices.ContainsFunc(q.long, func(r running) bool { return r.slices >= hugeReadSlices })
}

func (q *reader) take(reads []Read) {
	applied, _ := q.store.Applied()
	for _, r := range reads {
		if r.After > applied {
			q.early = append(q.early, r)
		} else {
			q.ready.Push(r.Holder, r)
		}
	}
}

// step returns when the next is wanted.
func (q *reader) step(now time.Duration, hugeReadsRest bool) (next time.Duration) {
	if q.idle() {
		return latency.Never
	}
	if now >= q.expiredAt+expiryInterval {
		q.expiredAt = now
		q.declineOverdue(now)
		q.drop(rpctypes.ErrGRPCTimeout, func(r Read) bool { return now >= r.Deadline })
	}
	q.releaseEarly()
	q.startReady(now)
	sliced := !q.outbox.full() && q.sliceLong(now, hugeReadsRest)
	canStart := q.startable() > 0 && !q.outbox.full()
	switch {
	case sliced || canStart:
		return now
	case q.idle():
		return latency.Never
	}
	return q.expiredAt + expiryInterval
}

func (q *reader) releaseEarly() {
	applied, _ := q.store.Applied()
	n := 0
	for ; n < len(q.early) && q.early[n].After <= applied; n++ {
		q.ready.Push(q.early[n].Holder, q.early[n])
	}
	q.early = slices.Delete(q.early, 0, n)
}

func (q *reader) startReady(now time.Duration) {
	var bytes int
	var cost int64
	count := min(q.startable(), readsAStep)
	q.outbox.next.Reads = slices.Grow(q.outbox.next.Reads, count)
	for range count {
		if bytes >= readBytesAStep || cost >= costAStep || q.outbox.full() {
			return
		}
		r := running{Read: q.popReady()}
		q.begin(&r, now)
		responses := q.outbox.bytes
		done := q.advance(&r, shortReadBudget, now)
		bytes += len(r.Command.Body)
		cost += r.excess + int64(q.outbox.bytes-responses)
		switch {
		case done:
			r.reading.Recycle()
		case q.hasPlaceFor(r.Holder):
			q.long = append(q.long, r)
		default:
			r.reading.Close()
			r.reading = nil
			q.queued = append(q.queued, r)
		}
	}
}

// popReady returns the read whose turn it is. It takes them a window at a time, so that their waits for memory overlap.
func (q *reader) popReady() Read {
	if len(q.next) == 0 {
		var commands [prefetch.Window]*api.Command
		q.next = q.window[:min(q.ready.Len(), len(q.window))]
		for i := range q.next {
			q.next[i] = q.ready.Pop()
			commands[i] = q.next[i].Command
		}
		q.store.PrefetchReads(commands[:len(q.next)])
	}
	r := q.next[0]
	q.next[0], q.next = Read{}, q.next[1:]
	return r
}

// sliceLong gives a slice to one of the long reads, if any can use it. One that waits for memory
// needs no timer, since a step follows the event that brings it.
func (q *reader) sliceLong(now time.Duration, hugeReadsRest bool) (sliced bool) {
	for range q.long {
		q.turn = (q.turn + 1) % len(q.long)
		r := &q.long[q.turn]
		rests := hugeReadsRest && r.slices >= hugeReadSlices
		if rests || r.reading.Waiting() {
			continue
		}
		r.slices++
		if q.advance(r, longReadBudget, now) {
			q.long = slices.Delete(q.long, q.turn, q.turn+1)
			q.startQueued(now)
		}
		return true
	}
	return false
}

func (q *reader) begin(r *running, now time.Duration) {
	allowance := r.Allowance
	if allowance != math.MaxInt64 && !q.spending.Idle(now) {
		allowance = 0
	}
	r.reading = q.store.Read(r.Command.Op, r.Command.Body).As(r.Command.Credential).Within(allowance).Expecting(r.ClockCeiling)
}

func (q *reader) advance(r *running, budget int, now time.Duration) (done bool) {
	first := !r.reading.Started()
	result, done := r.reading.Step(budget)
	if excess := r.reading.Excess(); first && excess > 0 {
		r.excess += excess
		q.spending.Spent(pace.Turn{}, excess, now)
	}
	if done {
		sliced := store.CostOfVisiting(r.slices * longReadBudget)
		q.finish(ReadResult{Caller: r.Caller, Body: result.Body, Err: result.Err, Excess: r.excess, SlicedCost: sliced})
	}
	return done
}

func (q *reader) finish(result ReadResult) {
	q.outbox.charge(result.Body)
	q.outbox.next.Reads = append(q.outbox.next.Reads, result)
}

// hasPlaceFor reports whether a holder may have one more long read under way. A tenant may take a place
// only while it has fewer than twice as many as are free, which leaves some for others.
func (q *reader) hasPlaceFor(holder share.Holder) bool {
	ofTenant, ofClient := 0, 0
	for _, r := range q.long {
		if r.Holder.Tenant == holder.Tenant {
			ofTenant++
		}
		if r.Holder == holder {
			ofClient++
		}
	}
	return ofTenant < 2*(MaxLongReads-len(q.long)) && ofClient < longReadsAClient
}

// startQueued fills the free places, oldest first.
func (q *reader) startQueued(now time.Duration) {
	for i := 0; i < len(q.queued) && len(q.long) < MaxLongReads; {
		r := q.queued[i]
		if !q.hasPlaceFor(r.Holder) {
			i++
			continue
		}
		q.begin(&r, now)
		q.long = append(q.long, r)
		q.queued = slices.Delete(q.queued, i, i+1)
	}
}

// declineOverdue ends the reads that are overdue for want of memory, as the store would have, so that their callers can ask again.
func (q *reader) declineOverdue(now time.Duration) {
	awaitsHeap := func(r running) bool { return r.reading.AwaitsHeap() }
	if !slices.ContainsFunc(q.long, awaitsHeap) {
		return
	}
	decline := func(r running) bool {
		if now < r.Deadline || r.reading != nil && !awaitsHeap(r) {
			return false
		}
		q.abandon(r, ReadResult{Err: rpctypes.ErrGRPCRequestTooManyRequests})
		return true
	}
	q.long = slices.DeleteFunc(q.long, decline)
	q.queued = slices.DeleteFunc(q.queued, decline)
}

func (q *reader) abandon(r running, result ReadResult) {
	if r.reading != nil {
		r.reading.Close()
	}
	result.Caller, result.Excess = r.Caller, r.excess
	q.finish(result)
}

// drop refuses the unwanted reads.
func (q *reader) drop(err error, unwanted func(Read) bool) {
	dropRunning := func(r running) bool {
		if !unwanted(r.Read) {
			return false
		}
		q.abandon(r, ReadResult{Err: err, Refused: true})
		return true
	}
	dropWaiting := func(r Read) bool { return dropRunning(running{Read: r}) }
	q.early = slices.DeleteFunc(q.early, dropWaiting)
	q.next = slices.DeleteFunc(q.next, dropWaiting)
	q.ready.DeleteFunc(dropWaiting)
	q.long = slices.DeleteFunc(q.long, dropRunning)
	q.queued = slices.DeleteFunc(q.queued, dropRunning)
	q.startQueued(q.expiredAt) // Some are left only after an expiry.
}
