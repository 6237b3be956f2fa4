package native

import (
	"cmp"
	"slices"
)

// RecallLoans closes the connections that have most unread, until the rest are within the limit
// without overdrafts or spared results. Their clients retry elsewhere.
func (s *Server) RecallLoans() {
	if s.unsentBytes.Load() <= s.unsentRoom.Capacity() {
		return
	}
	debts, total := s.debts()
	slices.SortFunc(debts, func(a, b debt) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, d := range debts {
		if total <= s.unsentRoom.Capacity() {
			return
		}
		s.log.Warn("closing a client whose unread answers no longer fit the memory", "client", d.conn.socket.RemoteAddr(), "bytes", d.bytes)
		d.conn.close()
		total -= d.bytes
	}
}

// A debt is what an open connection has unsent.
type debt struct {
	conn  *conn
	bytes int64
}

func (s *Server) debts() (debts []debt, total int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conns := range s.turns {
		for c := range conns {
			c.mu.Lock()
			if bytes := int64(c.unsentBytes); bytes > 0 && !c.closed {
				debts, total = append(debts, debt{c, bytes}), total+bytes
			}
			c.mu.Unlock()
		}
	}
	return debts, total
}
