package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// The loop takes so many calls at once, or so many bytes of them. That is some tens of microseconds
// of work, for which a tenant that comes just afterwards must wait.
const (
	batchCalls = 64
	batchBytes = 128 << 10
)

// A task is something that a client wants of the loop: a call, or else whatever do does.
type task struct {
	call *service.Call
	kind store.Kind
	at   time.Duration // when the call came
	do   func(now time.Duration)

	room  *share.Ledger // nil if the task was forced
	claim share.Claim
}

// chargeWait takes the time that a call has spent in the queue off the time that its client will wait.
func (t *task) chargeWait(now time.Duration) {
	t.call.Queued = max(now-t.at, 0)
	if t.call.Timeout > 0 {
		t.call.Timeout = max(t.call.Timeout-t.call.Queued, 1)
	}
}

// joinsBatch reports whether the task will wait for the frontend's next batch, or round of reads.
func (t *task) joinsBatch() bool { return t.call != nil && !t.call.Repeat && t.kind != store.StaleRead }

// A clientQueue holds clients' tasks for the loop, which takes them in turn and only as many as it has
// time for. It is apart from the inbox, so peers' messages wait neither behind them nor for their room.
//
// While a poller reads what has gathered, the loop is neither woken nor given tasks, unless they are pressing. So they make one batch.
type clientQueue struct {
	ready  queue.Signal // the queue is no longer empty
	urgent queue.Signal // it has a task that would not just wait for a batch, or a whole batch, or gathered calls

	gathered atomic.Bool // since the loop last asked

	// Only the goroutine that calls next uses these.
	batch [batchCalls]task
	left  []task // of batch

	mu           sync.Mutex
	tasks        share.Turns[task]
	ordinary     *share.Ledger
	renewals     *share.Ledger // apart, since other calls can fill their room while the loop is held up
	closed       bool
	readSchedule readSchedule
	filling      int  // pollers that are reading what has gathered
	pressing     bool // a task would not just wait for a batch, or there has been a whole batch, since it was last empty
}

func newClientQueue(ordinaryBytes, renewalBytes int) *clientQueue {
	return &clientQueue{
		ready:    queue.NewSignal(),
		urgent:   queue.NewSignal(),
		ordinary: share.NewLedger(int64(ordinaryBytes)),
		renewals: share.NewLedger(int64(renewalBytes)),
	}
}

// offer adds a task that holds so many bytes, unless its holder has had its share or the queue is closed.
func (b *clientQueue) offer(h share.Holder, t task, bytes int) bool {
	t.room = b.ordinary
	if t.call != nil && service.IsRenewal(t.call.Command) {
		t.room = b.renewals
	}
	return b.add(h, t, bytes+queue.ItemOverhead)
}

// force adds a task whatever its holder has, for a caller that keeps a limit of its own.
func (b *clientQueue) force(h share.Holder, t task) bool { return b.add(h, t, 0) }

func (b *clientQueue) add(h share.Holder, t task, bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return false
	}
	if t.room != nil {
		claim, admitted := t.room.Claim(h, int64(bytes))
		if !admitted {
			return false
		}
		t.claim = claim
	}
	b.tasks.Push(h, t)
	if t.call != nil {
		b.readSchedule.note(t.kind, t.at)
	}
	switch {
	case !t.joinsBatch() || b.tasks.Len() >= batchCalls || b.ordinary.Total() >= batchBytes:
		b.pressing = true
		b.wake()
	case b.tasks.Len() == 1 && b.filling == 0:
		b.ready.Raise()
	}
	return true
}

func (b *clientQueue) wake() {
	b.ready.Raise()
	b.urgent.Raise()
}

// next removes the task whose turn it is, if there is any. Whoever stops before it reports false cannot wait for ready.
func (b *clientQueue) next() (t task, ok bool) {
	if len(b.left) == 0 {
		b.takeBatch()
		prefetchCalls(b.left)
	}
	if len(b.left) == 0 {
		return t, false
	}
	t = b.left[0]
	b.left[0] = task{}
	b.left = b.left[1:]
	return t, true
}

// prefetchCalls asks for calls that other cores have written, so that the loop waits for them together.
func prefetchCalls(tasks []task) {
	for i := range tasks {
		if call := tasks[i].call; call != nil {
			prefetch.Value(call)
		}
	}
	for i := range tasks {
		if call := tasks[i].call; call != nil {
			prefetch.Value(call.Command)
		}
	}
}

// takeBatch takes the next tasks in their turns, for one use of the lock.
func (b *clientQueue) takeBatch() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.tasks.Len() == 0 {
		b.ready.Clear()
		b.urgent.Clear()
		b.pressing = false
	}
	b.left = b.batch[:0]
	if b.filling > 0 && !b.pressing && !b.closed {
		return
	}
	var bytes int64
	for b.tasks.Len() > 0 && len(b.left) < batchCalls && bytes < batchBytes {
		t := b.tasks.Pop()
		if t.room != nil {
			t.room.Return(t.claim)
		}
		bytes += t.claim.Amount()
		b.left = append(b.left, t)
		if t.call == nil {
			return // It may take long, and then the turns must be decided afresh.
		}
	}
}

// close refuses further tasks. Those already in the queue can still be taken.
func (b *clientQueue) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}

func (b *clientQueue) figure() service.Queue {
	b.mu.Lock()
	defer b.mu.Unlock()
	return service.Bytes("client_tasks", b.ordinary.Total(), b.ordinary.Capacity())
}
