package rawtcp

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/server/netio/epoll"
)

// waits serves the blocked calls of one listener's connections. It lasts until that and all of those are closed.
type waits struct {
	readers, writers *waitSet
	holders          atomic.Int64
}

// newWaits returns one that its caller holds.
func newWaits() (*waits, error) {
	readers, err := newWaitSet(unix.EPOLLIN)
	if err != nil {
		return nil, err
	}
	writers, err := newWaitSet(unix.EPOLLOUT)
	if err != nil {
		readers.close()
		return nil, err
	}
	w := &waits{readers: readers, writers: writers}
	w.hold()
	return w, nil
}

func (w *waits) hold() { w.holders.Add(1) }

func (w *waits) release() {
	if w.holders.Add(-1) == 0 {
		w.readers.close()
		w.writers.close()
	}
}

// A waitSet signals those who wait for sockets to be ready in one direction. Each socket has one waiter at most.
// A signal may come for no reason.
type waitSet struct {
	events  uint32
	sockets *epoll.Set

	mu      sync.Mutex
	waiting map[int32]signal // by descriptor
}

// A signal has room for one value.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func newWaitSet(events uint32) (*waitSet, error) {
	sockets, err := epoll.New()
	if err != nil {
		return nil, err
	}
	w := &waitSet{events: events, sockets: sockets, waiting: map[int32]signal{}}
	go sockets.Run(w.raise)
	return w, nil
}

// add has s raised once an open socket is ready, or has failed.
func (w *waitSet) add(fd int32, s signal) error {
	w.mu.Lock()
	w.waiting[fd] = s
	w.mu.Unlock()
	return w.sockets.Add(fd, w.events|unix.EPOLLONESHOT)
}

// remove undoes add, while the socket is still open.
func (w *waitSet) remove(fd int32) {
	w.sockets.Remove(fd)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.waiting, fd)
}

func (w *waitSet) raise(events []unix.EpollEvent) (more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, event := range events {
		w.waiting[event.Fd].raise()
	}
	return false
}

func (w *waitSet) close() { w.sockets.Close() }
