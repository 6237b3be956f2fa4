package native

import "github.com/quarrystone/steadyhand/api"

// ShareRevocations offers relays the revocation lists that bind this server's clients. It must come before ServeConn.
func (s *Server) ShareRevocations(current func() (lists []byte, digest uint64)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revocations = current
}

// sendRevocations runs on the reader. The lists may be large, so a connection gets each edition once.
func (c *conn) sendRevocations() {
	lists, digest := c.server.revocations()
	if digest == c.sentRevocations {
		return
	}
	c.sentRevocations = digest
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueue(outgoing{kind: api.Kind_KIND_REVOCATIONS, body: lists})
}
