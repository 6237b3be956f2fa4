package rawtcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
)

// epoch makes a deadline a number on the monotonic clock.
var epoch = time.Now()

// A conn is an accepted socket, or its listener's own.
//
// Invariants:
//   - The descriptor is used only under a read lock, and not once it is closed, so never after another socket has its number.
//   - Nothing blocks under that lock.
//   - A blocked call looks again after each Close, and each change of its deadline.
type conn struct {
	listener *listener
	remote   net.TCPAddr
	accepted arrival.Connection

	mu     sync.RWMutex
	fd     int32
	closed bool

	reads, writes direction
}

// A direction is the blocking calls of one kind.
type direction struct {
	turn     sync.Mutex   // held for the whole of a call
	deadline atomic.Int64 // since epoch, or 0 for none
	blocked  atomic.Pointer[signal]
}

func (d *direction) setDeadline(t time.Time) {
	if t.IsZero() {
		d.deadline.Store(0)
	} else {
		d.deadline.Store(int64(max(t.Sub(epoch), 1)))
	}
	if s := d.blocked.Load(); s != nil {
		s.raise()
	}
}

// timeLeft reports false if there is no deadline.
func (d *direction) timeLeft() (left time.Duration, limited bool) {
	deadline := time.Duration(d.deadline.Load())
	if deadline == 0 {
		return 0, false
	}
	return deadline - time.Since(epoch), true
}

// TryWrite returns how much of p a socket took at once. Errors are left for an ordinary write to find.
func TryWrite(socket syscall.RawConn, p []byte) int {
	if own, ok := socket.(rawConn); ok { // A call through the interface would allocate.
		send := sending{data: p}
		_ = own.Control(send.attempt)
		return send.taken
	}
	send := sending{data: p}
	_ = socket.Control(send.attempt)
	return send.taken
}

type sending struct {
	data  []byte
	taken int
}

func (s *sending) attempt(fd uintptr) {
	s.taken, _ = dial.Transfer(unix.SYS_SENDTO, fd, s.data, unix.MSG_NOSIGNAL)
}

// transferBytes is the most that one Transfer is given, since a collection cannot begin or end meanwhile.
const transferBytes = 256 << 10

func (c *conn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.insist(&c.reads, c.listener.waits.readers, func(fd uintptr) (done bool) {
		n, errno = dial.Transfer(unix.SYS_RECVFROM, fd, p[:min(len(p), transferBytes)], 0)
		return errno != unix.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, c.failure("read", err, errno)
}

func (c *conn) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = c.insist(&c.writes, c.listener.waits.writers, func(fd uintptr) (done bool) {
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = dial.Transfer(unix.SYS_SENDTO, fd, p[written:min(len(p), written+transferBytes)], unix.MSG_NOSIGNAL)
			written += n
		}
		return errno != unix.EAGAIN
	})
	return written, c.failure("write", err, errno)
}

// failure returns what package net would for an error, or else for an errno, or else nil.
func (c *conn) failure(op string, err error, errno syscall.Errno) error {
	if err == nil && errno != 0 {
		err = os.NewSyscallError(op, errno)
	}
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.listener.address, Addr: &c.remote, Err: err}
}

// insist makes an attempt whenever the socket may be ready, until one is done.
func (c *conn) insist(d *direction, set *waitSet, attempt func(fd uintptr) (done bool)) error {
	d.turn.Lock()
	defer d.turn.Unlock()
	for {
		if left, limited := d.timeLeft(); limited && left <= 0 {
			return os.ErrDeadlineExceeded
		}
		done := false
		if err := c.control(func(fd uintptr) { done = attempt(fd) }); err != nil || done {
			return err
		}
		if err := c.await(d, set); err != nil {
			return err
		}
	}
}

// await blocks until the socket is ready or closed, or its deadline has passed or changed.
func (c *conn) await(d *direction, set *waitSet) error {
	woken := make(signal, 1)
	d.blocked.Store(&woken)
	defer d.blocked.Store(nil)
	var refused error
	if err := c.control(func(uintptr) { refused = set.add(c.fd, woken) }); err != nil {
		return err
	}
	defer func() { _ = c.control(func(uintptr) { set.remove(c.fd) }) }() // or else Close has
	if refused != nil {
		return refused
	}
	var overdue <-chan time.Time
	if left, limited := d.timeLeft(); limited {
		overdue = time.After(left)
	}
	select {
	case <-woken:
	case <-overdue:
	}
	return nil
}

func (c *conn) control(use func(fd uintptr)) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return net.ErrClosed
	}
	use(uintptr(c.fd))
	return nil
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.failure("close", net.ErrClosed, 0)
	}
	c.closed = true
	waits := c.listener.waits
	defer waits.release()
	c.unblock(&c.reads, waits.readers)
	c.unblock(&c.writes, waits.writers)
	_, _, errno := unix.RawSyscall(unix.SYS_CLOSE, uintptr(c.fd), 0, 0) // It does not linger.
	return c.failure("close", nil, errno)
}

func (c *conn) unblock(d *direction, set *waitSet) {
	if s := d.blocked.Load(); s != nil {
		set.remove(c.fd)
		s.raise()
	}
}

func (c *conn) CloseRead() error  { return c.shutdown(unix.SHUT_RD) }
func (c *conn) CloseWrite() error { return c.shutdown(unix.SHUT_WR) }

func (c *conn) shutdown(how uintptr) error {
	var errno syscall.Errno
	err := c.control(func(fd uintptr) { _, _, errno = unix.RawSyscall(unix.SYS_SHUTDOWN, fd, how, 0) })
	return c.failure("shutdown", err, errno)
}

func (c *conn) RemoteAddr() net.Addr { return &c.remote }

// LocalAddr is the listener's, once the connection is closed.
func (c *conn) LocalAddr() net.Addr {
	address := c.listener.address
	_ = c.control(func(fd uintptr) {
		if local, err := syscall.Getsockname(int(fd)); err == nil {
			address = new(addressOf(local))
		}
	})
	return address
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.failure("set", c.control(func(uintptr) { c.reads.setDeadline(t) }), 0)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.failure("set", c.control(func(uintptr) { c.writes.setDeadline(t) }), 0)
}

func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ c *conn }

func (r rawConn) Control(use func(fd uintptr)) error { return r.c.control(use) }

func (r rawConn) Read(attempt func(fd uintptr) (done bool)) error {
	return r.c.insist(&r.c.reads, r.c.listener.waits.readers, attempt)
}

func (r rawConn) Write(attempt func(fd uintptr) (done bool)) error {
	return r.c.insist(&r.c.writes, r.c.listener.waits.writers, attempt)
}
