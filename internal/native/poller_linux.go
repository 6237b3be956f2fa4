package native

import (
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollReadBytes is how much the poller takes from one connection before turning to the next.
const pollReadBytes = 64 << 10

// A poller reads, on one goroutine, all the connections that are between frames and within
// their limits. It hands any other to a goroutine of its own, which later parks it again.
type poller struct {
	file *os.File // the epoll instance, on which the runtime's own poller waits
	fd   int

	opened []byte // what was last read from a TLS connection, decrypted

	mu     sync.Mutex
	parked map[int32]*conn // by descriptor
}

// newPoller returns nil, which parks nothing, if the system has no room for one.
func newPoller() *poller {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	_ = unix.SetNonblock(fd, true)
	return &poller{file: os.NewFile(uintptr(fd), "epoll"), fd: fd, parked: map[int32]*conn{}}
}

// park makes the poller c's reader, if it can be.
func (p *poller) park(c *conn) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, c.raw.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP, Fd: int32(c.raw.fd)}) != nil {
		return false
	}
	p.parked[int32(c.raw.fd)] = c
	return true
}

// run reads until close.
func (p *poller) run() {
	if p == nil {
		return
	}
	events, buffer := make([]unix.EpollEvent, 128), make([]byte, pollReadBytes)
	waiter, err := p.file.SyscallConn()
	if err != nil {
		return
	}
	_ = waiter.Read(func(uintptr) (done bool) {
		for {
			n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			if errno == unix.EINTR {
				continue
			} else if errno != 0 || n == 0 {
				return false
			}
			for _, event := range events[:n] {
				p.read(event.Fd, event.Events&unix.EPOLLRDHUP != 0, buffer)
			}
		}
	})
}

// read serves one connection. What a client sent before it hung up is dropped: after a stall,
// that can be seconds of commands for which nobody waits.
func (p *poller) read(fd int32, hungUp bool, buffer []byte) {
	p.mu.Lock()
	c := p.parked[fd]
	p.mu.Unlock()
	n, errno := transfer(unix.SYS_READ, int(fd), buffer)
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return
	}
	if hungUp {
		n = 0
		c.close()
	}
	data, open := buffer[:n], n > 0
	if c.secure != nil {
		var err error
		p.opened, err = c.secure.Open(p.opened[:0], data)
		data, open = p.opened, open && err == nil
	}
	rest, violation := c.handleWhole(data)
	if open && len(rest) == 0 && violation == nil {
		return
	}
	p.mu.Lock()
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, int(fd), nil)
	delete(p.parked, fd)
	p.mu.Unlock()
	go c.read(append([]byte(nil), rest...), violation)
}

// close must come after every connection has ended.
func (p *poller) close() {
	if p != nil {
		_ = p.file.Close()
	}
}

// transfer reads or writes a non-blocking socket. The runtime is not told, or it would pass
// this thread's processor to another thread in the middle of many such calls.
func transfer(call uintptr, fd int, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// A rawSocket is a TCP connection used without blocking. Its descriptor stays valid until the
// connection's reader closes it.
type rawSocket struct {
	*net.TCPConn
	fd      int
	control syscall.RawConn
}

// newRawSocket returns nil unless socket is plain TCP.
func newRawSocket(socket net.Conn) *rawSocket {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	control, err := tcp.SyscallConn()
	s := &rawSocket{TCPConn: tcp, control: control}
	if err != nil || control.Control(func(fd uintptr) { s.fd = int(fd) }) != nil {
		return nil
	}
	return s
}

// tryWrite returns how much of p the socket took at once. Errors are left for an ordinary write to find.
func (s *rawSocket) tryWrite(p []byte) (n int) {
	_ = s.control.Control(func(fd uintptr) { n, _ = transfer(unix.SYS_WRITE, int(fd), p) })
	return n
}
