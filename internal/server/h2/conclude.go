package h2

import (
	"slices"
	"time"
)

// concludeInterval is how often Conclude looks at the connections that are owed an answer.
const concludeInterval = 10 * time.Millisecond

// Conclude goes between GoAway and Close, so that Close leaves no client in doubt, however late that reads.
// It tells each which of its calls were read. gRPC repeats the others by itself, even if it sends them after the close.
// Calls whose requests are incomplete end with err. It then waits, for timeout at most, for the answers to those that cannot be repeated.
func (s *Server) Conclude(err error, timeout time.Duration) {
	deadline := time.After(timeout)
	defer s.shards.AwaitFlushed()
	owed := s.list(true)
	for _, c := range owed {
		c.abandon()
		c.endUnstarted(err)
	}
	for {
		owed = slices.DeleteFunc(owed, (*conn).owesNothing)
		if len(owed) == 0 {
			return
		}
		select {
		case <-deadline:
			return
		case <-time.After(concludeInterval):
		}
	}
}

func (c *conn) endUnstarted(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		if !s.started {
			s.end(trailersOf(err))
		}
	}
}

func (c *conn) owesNothing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		if !s.closed && !s.repeatable && !s.method.Streaming {
			return false
		}
	}
	return true
}
