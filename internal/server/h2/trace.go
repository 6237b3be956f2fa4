package h2

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// noteArrival dates a stream's request by the frame in hand. A call of one request keeps the date of the first read that
// brought any of it, so that a long upload is part of the call. It needs the connection's mutex.
func (s *Stream) noteArrival() {
	if c := s.conn; s.arrivedAt == 0 || s.arrivedAt >= c.input.From || s.method.Streaming {
		s.arrivedAt = c.accepted.Backdate(c.frameAt)
	}
}

// ArrivedAt returns when the request came, as package arrival has that. Only Method.Start itself may call it, and it takes no lock.
func (s *Stream) ArrivedAt() time.Duration { return s.arrivedAt }

// TakeArrival returns when the latest request came, or zero if it has been asked already.
func (s *Stream) TakeArrival() (at time.Duration) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	at, s.arrivedAt = s.arrivedAt, 0
	return at
}

// Follow takes over the trace of the stream's one call, and ends it once the last frame has been sent or the client has left.
func (s *Stream) Follow(trace *service.Trace) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.trace = trace; s.cost == 0 {
		s.endTrace()
	}
}

// Answered shows the tracer the backend's answer.
func (s *Stream) Answered(a service.Answer) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.trace != nil {
		s.trace.Tracer.Answered(s.trace, a)
	}
}

// endTrace needs the connection's mutex.
func (s *Stream) endTrace() {
	if s.trace != nil {
		s.trace.Code = s.code()
		s.trace.Tracer.End(s.trace)
		s.trace = nil
	}
}
