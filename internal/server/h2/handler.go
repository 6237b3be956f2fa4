package h2

import (
	"context"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A Handler serves a streaming call that has no goroutine. Its methods run on the connection's shard, and must not block.
//
// Invariants:
//   - The handlers of one connection run one at a time, and without its mutex.
//   - A Step follows every Wake, every request that arrives and the client's dismissal, unless the call is over by then.
//   - Close is called once, and last, however the call ends.
type Handler interface {
	// Step does whatever can be done now. There may be nothing.
	Step()
	// Close frees what the handler holds.
	Close()
}

// newcomerTime is how long a connection may be one of a crowd that is still opening its streams.
const newcomerTime = 10 * time.Second

// steps has a connection's handlers that are due to run. Its mutex guards it.
type steps struct {
	due     streamQueue
	running bool
	work    int // done in this turn
}

func (q *steps) add(s *Stream) {
	if s.handler == nil || s.stepDue || s.postponed {
		return
	}
	s.stepDue = true
	q.due.push(s, stepLink)
}

func (q *steps) take() *Stream {
	s := q.due.pop(stepLink)
	s.stepDue = false
	return s
}

// Handle leaves the call to h, which need not Finish one that is over. Only a Method's Start may call it.
func (s *Stream) Handle(h Handler) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.handler = h
	s.postponed = s.method.Postponable && !s.over() && s.conn.postpone()
	s.conn.steps.add(s) // The reader runs it.
	if !s.deadline.IsZero() && !s.over() {
		timer := time.AfterFunc(time.Until(s.deadline), func() { s.Finish(context.DeadlineExceeded) })
		s.cancel = func() { timer.Stop() }
	}
}

// postpone reports whether the connection is one of a crowd of newcomers, and if so has its handlers woken after that. It needs c.mu.
func (c *conn) postpone() bool {
	isNewcomer := time.Since(c.servedAt) < newcomerTime
	if !isNewcomer || !c.flusher.CPUOverloaded() {
		return false
	}
	c.list(poll.Postponed)
	return true
}

// resumePostponed needs c.mu. The flusher runs them.
func (c *conn) resumePostponed() {
	for _, s := range c.streams {
		if s.postponed {
			s.postponed = false
			c.steps.add(s)
		}
	}
}

// Wake has the call's Handler run soon. It does not block.
func (s *Stream) Wake(u poll.Urgency) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.wake(u)
}

// wake needs the connection's mutex.
func (s *Stream) wake(u poll.Urgency) {
	if s.handler != nil {
		s.postponed = false
		s.conn.steps.add(s)
		s.conn.list(u)
	}
}

// WakeAll wakes every call. It is for rare changes that concern them all.
func (s *Server) WakeAll() {
	for _, c := range s.list(false) {
		c.mu.Lock()
		c.wakeHandlers()
		c.mu.Unlock()
	}
}

// WakeConn wakes every call of the stream's connection. It does not block.
func (s *Stream) WakeConn() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.wakeHandlers()
}

// wakeHandlers needs c.mu.
func (c *conn) wakeHandlers() {
	for _, s := range c.streams {
		s.wake(poll.Background)
	}
}

// runSteps gives the handlers that are due one turn between them, and leaves the rest to the flusher.
func (c *conn) runSteps() {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := &c.steps
	if q.running {
		return
	}
	q.running = true
	q.work = 0
	for !q.due.empty() && (q.work < turnWork || c.closed) {
		q.work += stepWork
		c.step(q.take())
	}
	q.running = false
	if !q.due.empty() {
		c.list(poll.Background)
	}
}

// step needs c.mu, which it releases meanwhile.
func (c *conn) step(s *Stream) {
	handler, over := s.handler, s.over()
	if over {
		s.handler = nil
		s.finish(nil)
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	if over {
		handler.Close()
	} else {
		handler.Step()
	}
}

// Poll is Recv for a Handler. It finds nothing while the client has much to read, or once the connection has had
// its turn. Another Step follows when that changes.
func (s *Stream) Poll() (message []byte, found bool, err error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case s.over():
		return nil, false, errEnded
	case s.unsentBytes-s.lent >= drainedBytes:
		s.awaitsDrain = true
		return nil, false, nil
	case c.steps.work >= turnWork && len(s.unread) > 0:
		c.steps.add(s)
		return nil, false, nil
	}
	message, found, err = s.next()
	if found {
		c.steps.work += requestWork + len(message)/bytesPerWork
	}
	return message, found, err
}

// Push is Send for a small response to a request that Poll has found. It never waits.
func (s *Stream) Push(parts ...[]byte) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.over() {
		s.queue(parts)
	}
}

// Lend is Push for a response of any size, which the handler counts against some other limit until the stream
// has Drained or is over.
func (s *Stream) Lend(parts ...[]byte) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.over() {
		s.lent += sizeOf(parts)
		s.queue(parts)
	}
}

// Drained reports whether next to nothing is unsent. If not, a Step follows when that is so.
func (s *Stream) Drained() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.awaitsDrain = s.unsentBytes >= drainedBytes
	return !s.awaitsDrain
}

// takeOverLent charges a call that has ended for what it was lent, or drops it for want of room. It needs the connection's mutex.
func (s *Stream) takeOverLent() {
	if s.lent == 0 {
		return
	}
	s.lent = 0
	if !s.settle(0) {
		s.drop()
	}
}
