package etcdapi

import (
	"io"
	"net"
)

// Cut sends clients away from a replica that has no CPU to spare for goodbyes, until the next
// Shed. Each connection is hung up on when its client next sends anything, for one system
// call, and is cleared away only afterwards. Calls in flight fail, as they would by timing out.
func (s *Server) Cut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shedding = true; s.cut.Load() == nil && s.ctx.Err() == nil {
		s.cut.Store(new(make(chan struct{})))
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
