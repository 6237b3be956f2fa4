package epoll

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// MaxReady is how many sockets one round can report.
	MaxReady = 128
	// A set is busy while it has busySockets, and for busyMemory afterwards, since a crowd that leaves is apt to return.
	busySockets = 4096
	busyMemory  = 10 * time.Second
	// gatherTime is how long a busy set rests between two rounds (journal/crowds.md).
	gatherTime = 2 * time.Millisecond
)

// A Set is an epoll instance. Its methods but Rest and Rested are safe for concurrent use.
//
// Waking a thread costs several times as much as a small request, and the sender of the packet pays too. So a set may rest
// after a round: no packet wakes it, and a timer does. The runtime's poller watches a second instance, which has the timer
// and, except during a rest, the sockets' instance. The timer is the kernel's, since the runtime's are a millisecond late.
//
// Invariants:
//   - Unless it is resting, a ready socket is reported at once.
//   - A rest lasts its whole time.
//   - It rests only after a round that had sockets and left no backlog, and only if it is busy or was told to.
type Set struct {
	size    atomic.Int64
	closed  atomic.Bool
	running sync.Mutex
	polled  *os.File // of waker

	mu                    sync.RWMutex
	sockets, waker, timer int // sockets is -1 once they are closed

	// Run's.
	events    [MaxReady]unix.EpollEvent
	rest      time.Duration
	resting   bool
	restUntil time.Time // no later than the timer's expiry
	rested    bool      // before the round in hand
	busyUntil time.Time
}

// A ServeFunc is given one round's ready sockets. It reports whether it has left some work, and is then called again at once,
// even with none.
type ServeFunc func(ready []unix.EpollEvent) (more bool)

// New returns an empty set, which must be closed.
func New() (*Set, error) {
	s := &Set{sockets: -1, waker: -1, timer: -1}
	if err := s.open(); err != nil {
		_, _, _ = unix.Close(s.sockets), unix.Close(s.waker), unix.Close(s.timer)
		return nil, os.NewSyscallError("epoll", err)
	}
	s.polled = os.NewFile(uintptr(s.waker), "epoll")
	return s, nil
}

func (s *Set) open() (err error) {
	if s.sockets, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if s.waker, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if s.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return err
	}
	for _, fd := range []int{s.sockets, s.timer} {
		if err := control(s.waker, unix.EPOLL_CTL_ADD, int32(fd), unix.EPOLLIN); err != nil {
			return err
		}
	}
	return unix.SetNonblock(s.waker, true) // which is what makes the runtime poll a file
}

// Add has a socket reported. It must stay open until Remove.
func (s *Set) Add(socket int32, events uint32) error {
	return s.control(unix.EPOLL_CTL_ADD, socket, events, 1)
}

// Change replaces a socket's events. That allocates nothing in the kernel, and cannot fail.
func (s *Set) Change(socket int32, events uint32) {
	_ = s.control(unix.EPOLL_CTL_MOD, socket, events, 0)
}

// Remove undoes Add, if there was one.
func (s *Set) Remove(socket int32) { _ = s.control(unix.EPOLL_CTL_DEL, socket, 0, -1) }

func (s *Set) control(op uintptr, socket int32, events uint32, growth int64) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if err := control(s.sockets, op, socket, events); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	s.size.Add(growth)
	return nil
}

func control(instance int, op uintptr, fd int32, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: fd}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(instance), op, uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// Run serves the ready sockets until Close.
func (s *Set) Run(serve ServeFunc) {
	s.running.Lock()
	defer s.running.Unlock()
	polled, _ := s.polled.SyscallConn() // It fails only for a nil file.
	_ = polled.Read(func(uintptr) (done bool) {
		// The runtime may still hold a wake-up from before the rest. The timer gives another.
		if !s.resting || !time.Now().Before(s.restUntil) {
			s.setRest(s.serveAll(serve))
		}
		return s.closed.Load()
	})
}

// Rest may be called by a ServeFunc. It asks that the next round come only after so long, unless this one leaves a backlog.
func (s *Set) Rest(d time.Duration) { s.rest = d }

// Rested may be called by a ServeFunc. It reports whether this round is the first after a rest.
func (s *Set) Rested() bool { return s.rested }

// serveAll makes rounds until one finds nothing, or the set should rest. It returns for how long.
func (s *Set) serveAll(serve ServeFunc) (rest time.Duration) {
	s.rested = s.resting
	for more := false; !s.closed.Load(); s.rested = false {
		ready := s.look()
		if ready == 0 && !more {
			break
		}
		s.rest = 0
		more = serve(s.events[:ready]) || ready == MaxReady
		if s.isBusy() {
			s.rest = max(s.rest, gatherTime)
		}
		if !more && s.rest > 0 {
			return s.rest
		}
	}
	return 0
}

func (s *Set) isBusy() bool {
	if s.size.Load() >= busySockets {
		s.busyUntil = time.Now().Add(busyMemory)
	}
	return time.Until(s.busyUntil) > 0
}

// setRest has the timer wake the set after d, or if that is zero has the sockets wake it. No call here can fail.
func (s *Set) setRest(d time.Duration) {
	resting := d > 0
	if resting || s.resting { // Setting the timer also clears its last expiry.
		s.restUntil = time.Now().Add(d)
		after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0)
	}
	switch {
	case resting == s.resting:
	case resting:
		_ = control(s.waker, unix.EPOLL_CTL_MOD, int32(s.sockets), 0)
	default:
		_ = control(s.waker, unix.EPOLL_CTL_MOD, int32(s.sockets), unix.EPOLLIN) // which wakes it if any has become ready
	}
	s.resting = resting
}

// look returns how many events there are now.
func (s *Set) look() int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.sockets), uintptr(unsafe.Pointer(&s.events)), MaxReady, 0, 0, 0)
	if errno != 0 { // With no timeout it is never interrupted.
		return 0
	}
	return int(n)
}

// Close waits until Run has stopped serving. It may be called many times.
func (s *Set) Close() {
	if s.closed.Swap(true) {
		return
	}
	_ = s.polled.SetReadDeadline(time.Unix(1, 0))
	s.running.Lock()
	defer s.running.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _, _ = s.polled.Close(), unix.Close(s.timer), unix.Close(s.sockets)
	s.sockets = -1
}
