package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// segmentBytes is the most that arrives at once, so that a long write is read in pieces, and can be cut short.
const segmentBytes = 16 << 10

// A signal is a condition variable whose waits can time out.
type signal struct{ changed chan struct{} }

func (s *signal) wake() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// await releases mu until wake is called, or until a time that is not zero.
func (s *signal) await(mu *sync.Mutex, until time.Time) {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	changed := s.changed
	mu.Unlock()
	defer mu.Lock()
	if until.IsZero() {
		<-changed
		return
	}
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-changed:
	case <-timer.C:
	}
}

// A segment without data is the end of the stream.
type segment struct {
	data []byte
	sent time.Time // when the path takes it
	due  time.Time
}

// A conn is one end of a connection. The network's mutex guards it.
type conn struct {
	signal  // for this end's readers and writers
	owner   *Process
	peer    *conn
	port    int
	dialled bool

	input      []segment // on its way, or unread
	inputBytes int
	sentUntil  time.Time // when a narrow path will have taken all of the output
	stalls     int       // of the output
	writing    bool      // a write is waiting for room, and no other may come between its parts

	readDeadline, writeDeadline time.Time

	err      error // unless nil, what reads and writes return
	closed   bool
	vanished bool // its host has forgotten it without telling the peer
}

func (c *conn) lock() *sync.Mutex {
	c.owner.network.mu.Lock()
	return &c.owner.network.mu
}

// heldBack reports whether nothing that c sends can arrive now.
func (c *conn) heldBack() bool {
	return c.stalls > 0 || c.owner.network.trouble(c.owner.host, c.peer.owner.host).Cut
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) Read(p []byte) (n int, err error) {
	mu := c.lock()
	defer mu.Unlock()
	for {
		until := c.readDeadline
		switch {
		case c.err != nil:
			return 0, c.err
		case passed(until):
			return 0, os.ErrDeadlineExceeded
		case len(c.input) == 0 || c.peer.heldBack():
		case passed(c.input[0].due):
			return c.take(p)
		case until.IsZero() || c.input[0].due.Before(until):
			until = c.input[0].due
		}
		c.await(mu, until)
	}
}

func (c *conn) take(p []byte) (n int, err error) {
	if c.input[0].data == nil {
		return 0, io.EOF
	}
	for n < len(p) && len(c.input) > 0 && c.input[0].data != nil && passed(c.input[0].due) {
		first := &c.input[0]
		copied := copy(p[n:], first.data)
		if n, first.data = n+copied, first.data[copied:]; len(first.data) == 0 {
			c.input = c.input[1:]
		}
	}
	if c.inputBytes -= n; c.peer.writing {
		c.peer.wake()
	}
	return n, nil
}

func (c *conn) Write(p []byte) (n int, err error) {
	mu := c.lock()
	defer mu.Unlock()
	for ownsTurn := false; ; {
		switch {
		case c.err != nil:
			return n, c.err
		case passed(c.writeDeadline):
			return n, os.ErrDeadlineExceeded
		case n == len(p):
			return n, nil
		case c.writing && !ownsTurn:
			c.await(mu, c.writeDeadline)
		case c.peer.inputBytes < c.owner.network.windowBytes:
			size := min(len(p)-n, segmentBytes)
			c.send(bytes.Clone(p[n : n+size]))
			n += size
		case !ownsTurn:
			ownsTurn, c.writing = true, true
			defer func() { c.writing = false; c.wake() }()
		default:
			c.await(mu, c.writeDeadline)
		}
	}
}

func (c *conn) send(data []byte) {
	n, now := c.owner.network, time.Now()
	trouble := n.trouble(c.owner.host, c.peer.owner.host)
	if c.sentUntil.Before(now) || trouble.BytesASecond == 0 {
		c.sentUntil = now
	}
	if trouble.BytesASecond != 0 {
		c.sentUntil = c.sentUntil.Add(time.Duration(len(data)) * time.Second / time.Duration(trouble.BytesASecond))
	}
	due := c.sentUntil.Add(trouble.Delay + n.latency + time.Duration(n.rand.Int64N(int64(n.latency))))
	c.peer.input, c.peer.inputBytes = append(c.peer.input, segment{data, c.sentUntil, due}), c.peer.inputBytes+len(data)
	if len(c.peer.input) == 1 {
		c.peer.wake()
	}
}

// sendQueued is for a path that is no longer narrow. What was waiting for it leaves now.
func (c *conn) sendQueued() {
	now := time.Now()
	for i := range c.peer.input {
		if s := &c.peer.input[i]; s.sent.After(now) {
			s.sent, s.due = now, now.Add(s.due.Sub(s.sent))
		}
	}
	c.peer.wake()
}

func (c *conn) fail(errno syscall.Errno) {
	if c.err == nil {
		c.err = &net.OpError{Op: "use", Net: "tcp", Err: errno}
		c.wake()
	}
}

func (c *conn) reset() {
	c.fail(syscall.ECONNRESET)
	c.peer.fail(syscall.ECONNRESET)
}

// vanish loses what this end has sent and the other has not read.
func (c *conn) vanish() {
	c.fail(syscall.ECONNABORTED)
	c.vanished, c.peer.input, c.peer.inputBytes = true, nil, 0
}

// close lets the peer read all that was sent. If the peer sends more, it is reset in the end.
func (c *conn) close() {
	if c.err == nil {
		c.send(nil)
	}
	c.closed, c.err = true, net.ErrClosed
	c.wake()
}

func (c *conn) Close() error {
	defer c.lock().Unlock()
	c.close()
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return &net.TCPAddr{IP: net.ParseIP(c.owner.host), Port: c.port} }
func (c *conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	defer c.lock().Unlock()
	c.readDeadline = t
	c.wake()
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	defer c.lock().Unlock()
	if c.writeDeadline = t; c.writing {
		c.wake()
	}
	return nil
}
