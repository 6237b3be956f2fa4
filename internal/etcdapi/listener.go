package etcdapi

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// handshakeGrace is how long an unfinished HTTP/2 handshake may hold up shedding. gRPC sends
// no GOAWAY to anyone until every handshake is over.
const handshakeGrace = 20 * time.Millisecond

// A handoffListener gives a gRPC server connections that were accepted elsewhere.
type handoffListener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
	open   atomic.Int64 // connections

	mu          sync.Mutex
	handshaking map[*handoffConn]struct{}
}

func newHandoffListener() *handoffListener {
	return &handoffListener{
		conns:       make(chan net.Conn),
		closed:      make(chan struct{}),
		handshaking: make(map[*handoffConn]struct{}),
	}
}

// offer reports whether the server took conn.
func (l *handoffListener) offer(conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.closed:
		return false
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		c := &handoffConn{Conn: conn, listener: l}
		l.open.Add(1)
		l.mu.Lock()
		l.handshaking[c] = struct{}{}
		l.mu.Unlock()
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Close() error {
	l.once.Do(func() {
		close(l.closed)
		time.AfterFunc(handshakeGrace, l.abortHandshakes)
	})
	return nil
}

func (l *handoffListener) abortHandshakes() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.handshaking {
		c.Close()
	}
}

func (*handoffListener) Addr() net.Addr { return &net.TCPAddr{} }

// A handoffConn notices the end of its handshake, which is when gRPC clears the deadline.
type handoffConn struct {
	net.Conn
	listener *handoffListener
	closed   atomic.Bool
}

func (c *handoffConn) Close() error {
	if !c.closed.Swap(true) {
		c.listener.open.Add(-1)
	}
	return c.Conn.Close()
}

func (c *handoffConn) SetDeadline(t time.Time) error {
	if t.IsZero() {
		c.listener.mu.Lock()
		delete(c.listener.handshaking, c)
		c.listener.mu.Unlock()
	}
	return c.Conn.SetDeadline(t)
}
