package node

import (
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A task is something that a client wants of the loop: a call, or else whatever do does.
type task struct {
	call *service.Call
	kind store.Kind
	at   time.Duration // when the call came
	do   func(now time.Duration)

	holder share.Holder
	bytes  int64
	room   *share.Ledger // that the bytes count against; nil if the task was forced
}

// chargeWait takes the time that a call has spent in the backlog off the time that its client will wait.
func (t *task) chargeWait(now time.Duration) {
	if t.call.Timeout > 0 {
		t.call.Timeout = max(t.call.Timeout-max(now-t.at, 0), 1)
	}
}

// A backlog holds clients' tasks for the loop, which takes them in turn and only as many as it has
// time for. It is apart from the inbox, so peers' messages wait neither behind them nor for their room.
type backlog struct {
	ready chan struct{} // yields a value when the backlog is no longer empty

	mu       sync.Mutex
	tasks    share.Turns[task]
	ordinary *share.Ledger
	renewals *share.Ledger // apart, since other calls can fill their room while the loop is held up
	closed   bool
}

func newBacklog(ordinaryBytes, renewalBytes int) *backlog {
	return &backlog{
		ready:    make(chan struct{}, 1),
		ordinary: share.NewLedger(int64(ordinaryBytes)),
		renewals: share.NewLedger(int64(renewalBytes)),
	}
}

// offer adds a task that holds so many bytes, unless its holder has had its share or the backlog is closed.
func (b *backlog) offer(h share.Holder, t task, bytes int) bool {
	t.holder, t.bytes, t.room = h, int64(bytes+eventOverhead), b.ordinary
	if t.call != nil && service.IsRenewal(t.call.Command) {
		t.room = b.renewals
	}
	return b.add(t)
}

// force adds a task whatever its holder has, for a caller that keeps a limit of its own.
func (b *backlog) force(h share.Holder, t task) bool {
	t.holder = h
	return b.add(t)
}

func (b *backlog) add(t task) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed || t.room != nil && !t.room.Take(t.holder, t.bytes) {
		return false
	}
	b.tasks.Push(t.holder, t)
	if b.tasks.Len() == 1 {
		select {
		case b.ready <- struct{}{}:
		default:
		}
	}
	return true
}

// next removes the task whose turn it is, if there is any.
func (b *backlog) next() (t task, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.tasks.Len() == 0 {
		return t, false
	}
	t = b.tasks.Pop()
	if t.room != nil {
		t.room.Release(t.holder, t.bytes)
	}
	return t, true
}

// close refuses further tasks. Those already in the backlog can still be taken.
func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}

func (b *backlog) figure() service.Queue {
	b.mu.Lock()
	defer b.mu.Unlock()
	return service.Bytes("client_tasks", b.ordinary.Total(), b.ordinary.Capacity())
}
