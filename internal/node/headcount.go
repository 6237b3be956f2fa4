package node

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/quarrystone/steadyhand/internal/native"
)

// A headcount enforces ClientLimits.Connections.
type headcount struct {
	limit  int
	native *native.Server // counts its own
	others atomic.Int64   // those that have yet to show their protocol, and gRPC's and HTTP's
}

// enter counts a new connection, unless there is no room. Leave may be called many times.
func (h *headcount) enter() (leave func(), ok bool) {
	if h.limit <= 0 {
		return func() {}, true
	}
	if int(h.others.Add(1))+h.native.Clients() > h.limit {
		h.others.Add(-1)
		return nil, false
	}
	return sync.OnceFunc(func() { h.others.Add(-1) }), true
}

// A rewoundConn gives back the bytes that were read to tell its protocol.
type rewoundConn struct {
	net.Conn
	unread []byte
	leave  func()
}

func (c *rewoundConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *rewoundConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *rewoundConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
