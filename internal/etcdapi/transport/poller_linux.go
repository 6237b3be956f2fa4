package transport

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollReadBytes is how much the poller takes from one connection before turning to the next.
const pollReadBytes = 64 << 10

// A poller reads all the connections on one goroutine.
type poller struct {
	file    *os.File // the epoll instance, on which the runtime's own poller waits
	control syscall.RawConn
	closed  atomic.Bool

	mu    sync.Mutex
	conns map[int32]*conn // by descriptor
}

// newPoller returns nil, which takes no connection, if the system has no room for one.
func newPoller() *poller {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	_ = unix.SetNonblock(fd, true)
	p := &poller{file: os.NewFile(uintptr(fd), "epoll"), conns: map[int32]*conn{}}
	p.control, _ = p.file.SyscallConn() // It fails only for a nil file.
	return p
}

// add makes the poller c's reader, if it can be.
func (p *poller) add(c *conn) (ok bool) {
	if p == nil || c.raw == nil {
		return false
	}
	c.mu.Lock() // so that its descriptor is open, and remove is still to come
	defer c.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.control.Control(func(epoll uintptr) {
		event := &unix.EpollEvent{Events: unix.EPOLLIN, Fd: c.raw.fd}
		if ok = !c.closed && unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(c.raw.fd), event) == nil; ok {
			p.conns[c.raw.fd] = c
		}
	})
	return ok
}

// remove must come just before the descriptor is closed, which takes it out of the epoll instance.
func (p *poller) remove(c *conn) {
	if p != nil && c.raw != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.conns, c.raw.fd)
	}
}

// run reads until close.
func (p *poller) run() {
	if p == nil {
		return
	}
	events, buffer, opened := make([]unix.EpollEvent, 128), make([]byte, pollReadBytes), new([]byte)
	_ = p.control.Read(func(epoll uintptr) (done bool) {
		for !p.closed.Load() {
			n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			if errno == unix.EINTR {
				continue
			} else if errno != 0 || n == 0 {
				return false
			}
			var ready [128]*conn
			p.mu.Lock()
			for i, event := range events[:n] {
				ready[i] = p.conns[event.Fd]
			}
			p.mu.Unlock()
			for _, c := range ready[:n] {
				if c != nil && !p.closed.Load() {
					c.readReady(buffer, opened)
				}
			}
		}
		return true
	})
}

func (c *conn) readReady(buffer []byte, opened *[]byte) {
	switch n, errno := c.raw.transfer(unix.SYS_RECVFROM, buffer, 0); {
	case errno == unix.EAGAIN || errno == unix.EINTR:
	case n == 0:
		c.close()
	default:
		c.receiveSealed(buffer[:n], opened)
	}
}

// close waits until the poller has stopped reading. It may be called many times.
func (p *poller) close() {
	if p != nil && !p.closed.Swap(true) {
		_ = p.file.Close()
	}
}

// A rawSocket is a TCP connection used without blocking.
type rawSocket struct {
	control syscall.RawConn
	fd      int32
}

// newRawSocket returns nil unless socket is plain TCP.
func newRawSocket(socket net.Conn) *rawSocket {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	control, err := tcp.SyscallConn()
	s := &rawSocket{control: control}
	if err != nil || control.Control(func(fd uintptr) { s.fd = int32(fd) }) != nil {
		return nil
	}
	return s
}

// transfer reads or writes. The runtime is not told, or it would pass this thread's processor to
// another thread in the middle of many such calls.
func (s *rawSocket) transfer(call uintptr, p []byte, flags uintptr) (n int, errno syscall.Errno) {
	_ = s.control.Control(func(fd uintptr) {
		var done uintptr
		if done, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0); errno == 0 {
			n = int(done)
		}
	})
	return n, errno
}

// tryWrite returns how much of p the socket took at once. Errors are left for an ordinary write to find.
func (s *rawSocket) tryWrite(p []byte) (n int) {
	if s != nil && len(p) > 0 {
		n, _ = s.transfer(unix.SYS_SENDTO, p, unix.MSG_NOSIGNAL)
	}
	return n
}
