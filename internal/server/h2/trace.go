package h2

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// noteArrival dates a stream's request by the frame in hand. A call of one request keeps the date of the first read that
// brought any of it, so that a long upload is part of the call. It needs the connection's mutex.
func (s *Stream) noteArrival() {
	if c := s.conn; s.arrivedAt == 0 || s.arrivedAt >= c.input.From || s.method.Streaming {
		s.arrivedAt = c.frameAt
	}
}

// TakeArrival returns when the latest request came, as package arrival has that, or zero if it has been asked already.
func (s *Stream) TakeArrival() time.Duration {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return s.takeArrival()
}

func (s *Stream) takeArrival() (at time.Duration) {
	at, s.arrivedAt = s.conn.accepted.Backdate(s.arrivedAt), 0
	return at
}

// Trace has a tracer follow the stream's one call, until its last frame has been sent or the client has left.
// It must come before the stream is finished. If the call is submitted again, that is part of the same trace.
func (s *Stream) Trace(tracer service.Tracer, call *service.Call) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.tracer == nil {
		s.tracer, s.trace = tracer, tracer.Begin(call, s.takeArrival())
	}
}

// Answered shows the tracer the backend's answer.
func (s *Stream) Answered(a service.Answer) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.trace != nil {
		s.tracer.Answered(s.trace, a)
	}
}

// endTrace needs the connection's mutex.
func (s *Stream) endTrace() {
	if s.trace != nil {
		s.trace.Code = s.code()
		s.tracer.End(s.trace)
		s.trace = nil
	}
}
