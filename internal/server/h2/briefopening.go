package h2

import (
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// OpenBriefly completes the sockets' handshakes, and after window tells their clients to make no more calls on them. gRPC takes
// that for a success, and dials again with no back-off. Calls that were waiting for a connection are sent meanwhile, and
// are served to their end. With no window, both go in one write. It returns how long the window really lasted, at most.
func (s *Server) OpenBriefly(sockets []Socket, window time.Duration) time.Duration {
	began := time.Now()
	var open []*conn
	scratch := new(batch)
	for _, socket := range sockets {
		c := newConn(s, socket)
		c.briefOpening = true
		if window == 0 {
			c.endBriefOpening()
		}
		if !s.take(c) {
			socket.Discard()
		} else if window > 0 {
			c.flush(scratch, poll.Prompt) // not by the flusher, for which a starved process may wait long
			open = append(open, c)
		}
	}
	if len(open) > 0 {
		time.Sleep(window)
	}
	for _, c := range open {
		c.endBriefOpening()
		c.flush(scratch, poll.Prompt)
	}
	return time.Since(began)
}

func (c *conn) endBriefOpening() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.final && !c.dismissed.Load() {
		c.sayGoAway()
	}
}

// sayGoAway needs c.mu.
func (c *conn) sayGoAway() {
	c.control = appendWords(c.control, http2.FrameGoAway, 0, maxStreamID, uint32(http2.ErrCodeNo))
}

// InBriefOpening reports whether the call came on a connection of Server.OpenBriefly.
func (s *Stream) InBriefOpening() bool { return s.conn.briefOpening }
