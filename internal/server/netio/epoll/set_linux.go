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
	// A set is crowded while it has crowdSockets, and for crowdMemory afterwards, since a crowd that leaves is apt to return.
	crowdSockets = 4096
	crowdMemory  = 10 * time.Second
	// gatherTime is how long a crowded set lets input gather between two rounds (journal/crowds.md).
	gatherTime = 2 * time.Millisecond
	// longestWait is how long a thread that waits in the kernel may be unaware of Close.
	longestWait = 100 * time.Millisecond
)

// A Set is an epoll instance. Its methods are safe for concurrent use.
//
// Waking a thread costs several times as much as a small request, and the sender of the packet pays too. So a crowded set
// is not woken by packets for as long as they keep coming: it is unknown to the runtime's poller, and looks at intervals.
//
// Invariants:
//   - Unless it is crowded, a ready socket is reported at once.
//   - Otherwise it waits for gatherTime at most, and not at all while there is a backlog.
type Set struct {
	size    atomic.Int64
	closed  atomic.Bool
	running sync.Mutex

	mu     sync.RWMutex
	fd     int      // -1 once it is closed
	polled *os.File // the same instance, while the runtime's poller has it

	// Run's.
	events [MaxReady]unix.EpollEvent
	more   bool
}

// A ServeFunc is given one round's ready sockets. It reports whether it has left some work, and is then called again at once,
// even with none.
type ServeFunc func(ready []unix.EpollEvent) (more bool)

// New returns an empty set, which must be closed.
func New() (*Set, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(fd, true) // which is what makes the runtime poll a file
	return &Set{fd: fd}, nil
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
	event := unix.EpollEvent{Events: events, Fd: socket}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(s.fd), op, uintptr(socket), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	s.size.Add(growth)
	return nil
}

// Run serves the ready sockets until Close.
func (s *Set) Run(serve ServeFunc) {
	s.running.Lock()
	defer s.running.Unlock()
	for !s.closed.Load() {
		s.runPromptly(serve)
		s.runGathering(serve)
	}
}

func (s *Set) hasCrowd() bool { return s.size.Load() >= crowdSockets }

// runPromptly returns once there is a crowd, or at once if the process has no descriptor to spare.
func (s *Set) runPromptly(serve ServeFunc) {
	duplicate, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(duplicate), "epoll")
	defer file.Close()
	s.mu.Lock()
	s.polled = file
	s.mu.Unlock()
	control, _ := file.SyscallConn() // It fails only for a nil file.
	_ = control.Read(func(uintptr) (done bool) {
		for !s.closed.Load() && !s.hasCrowd() {
			if !s.round(serve, s.look()) {
				return false
			}
		}
		return true
	})
}

// runGathering makes one round at least, and returns once the set is no longer crowded.
func (s *Set) runGathering(serve ServeFunc) {
	var crowdedUntil time.Time
	for !s.closed.Load() {
		if !s.round(serve, s.look()) {
			s.round(serve, s.wait())
		}
		if s.hasCrowd() {
			crowdedUntil = time.Now().Add(crowdMemory)
		} else if time.Now().After(crowdedUntil) {
			return
		}
		if !s.more {
			time.Sleep(gatherTime)
		}
	}
}

// round serves so many events, and reports whether there was anything to do.
func (s *Set) round(serve ServeFunc, ready int) bool {
	if ready == 0 && !s.more {
		return false
	}
	s.more = serve(s.events[:ready]) || ready == MaxReady
	return true
}

// look returns how many events there are now.
func (s *Set) look() int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(&s.events)), MaxReady, 0, 0, 0)
	if errno != 0 { // With no timeout it is never interrupted.
		return 0
	}
	return int(n)
}

// wait is look, once there are any or longestWait has passed.
func (s *Set) wait() int {
	n, _ := unix.EpollWait(s.fd, s.events[:], int(longestWait.Milliseconds()))
	return max(n, 0)
}

// Close waits until Run has stopped serving. It may be called many times.
func (s *Set) Close() {
	if s.closed.Swap(true) {
		return
	}
	s.mu.RLock()
	_ = s.polled.SetReadDeadline(time.Unix(1, 0)) // It may be nil, or closed.
	s.mu.RUnlock()

	s.running.Lock()
	defer s.running.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = unix.Close(s.fd)
	s.fd = -1
}
