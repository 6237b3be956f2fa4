package rawtcp

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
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
	events uint32
	epoll  int
	file   *os.File // the same, for the runtime's poller to wait on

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
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(epoll, true)
	w := &waitSet{events: events, epoll: epoll, file: os.NewFile(uintptr(epoll), "epoll"), waiting: map[int32]signal{}}
	go w.run()
	return w, nil
}

// add has s raised once an open socket is ready, or has failed.
func (w *waitSet) add(fd int32, s signal) error {
	w.mu.Lock()
	w.waiting[fd] = s
	w.mu.Unlock()
	event := unix.EpollEvent{Events: w.events | unix.EPOLLONESHOT, Fd: fd}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, int(fd), &event))
}

// remove undoes add, while the socket is still open.
func (w *waitSet) remove(fd int32) {
	_ = unix.EpollCtl(w.epoll, unix.EPOLL_CTL_DEL, int(fd), nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.waiting, fd)
}

func (w *waitSet) run() {
	events := make([]unix.EpollEvent, 128)
	control, _ := w.file.SyscallConn() // It fails only for a nil file.
	_ = control.Read(func(epoll uintptr) (done bool) {
		for {
			n, _ := unix.EpollWait(int(epoll), events, 0) // With no timeout it is never interrupted.
			w.raise(events[:max(n, 0)])
			if n < len(events) {
				return false
			}
		}
	})
}

func (w *waitSet) raise(events []unix.EpollEvent) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, event := range events {
		w.waiting[event.Fd].raise()
	}
}

func (w *waitSet) close() { _ = w.file.Close() }
