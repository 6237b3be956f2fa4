package etcdapi

import (
	"io"
	"net"
	"time"
)

// quietClientsAfter is how long the clients that are sending have a starved replica's CPU to
// themselves, before it turns to those that only watch.
const quietClientsAfter = 4 * time.Second

// Cut sends clients away from a replica that has no CPU to spare for goodbyes, until the next
// Shed. Each connection is hung up on when its client next sends anything, for one system
// call, and is cleared away only afterwards. Calls in flight fail, as they would by timing out.
// Call it repeatedly: in time it sends the remaining clients away as Shed does.
func (s *Server) Cut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedding = true; s.cut.Load() == nil && s.ctx.Err() == nil {
		s.cut.Store(new(make(chan struct{})))
		s.cutAt = time.Now()
	}
	if time.Since(s.cutAt) >= quietClientsAfter {
		s.retireCurrent()
	}
}

// endCut requires s.mu.
func (s *Server) endCut() {
	if ended := s.cut.Swap(nil); ended != nil {
		close(*ended)
	}
}

type cuttableConn struct {
	net.Conn
	server *Server
}

func (c *cuttableConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	ended := c.server.cut.Load()
	if ended == nil {
		return n, err
	}
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	<-*ended
	return 0, io.EOF
}
