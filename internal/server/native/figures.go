package native

import "github.com/quarrystone/steadyhand/internal/base/service"

// Queues measures the limits that all connections share.
func (s *Server) Queues() []service.Queue {
	return []service.Queue{
		service.Bytes("native_unsent", s.unsentBytes.Load(), s.unsentRoom.Capacity()),
		service.Items("native_watch_streams", s.streams.Total(), s.streams.Capacity()),
		service.Bytes("native_large_frames", s.frameRoom.Total(), s.frameRoom.Capacity()),
	}
}

// FullestQueues measures the limits that each connection has to itself, giving the fullest of
// each. It visits every connection, though never many under one lock.
func (s *Server) FullestQueues() []service.Queue {
	var calls, callBytes, unsent, streams int
	var conns []*conn
	for turn := range noticeTurns {
		s.mu.Lock()
		for c := range s.turns[turn] {
			conns = append(conns, c)
		}
		s.mu.Unlock()
		for _, c := range conns {
			c.mu.Lock()
			calls, callBytes = max(calls, c.calls), max(callBytes, c.callBytes)
			unsent, streams = max(unsent, c.unsentBytes), max(streams, len(c.streams))
			c.mu.Unlock()
		}
		conns = conns[:0]
	}
	return []service.Queue{
		service.Items("connection_calls", calls, s.limits.calls),
		service.Bytes("connection_requests", callBytes, s.limits.callBytes),
		service.Bytes("connection_unsent", unsent, s.limits.congestedBytes),
		service.Items("connection_watch_streams", streams, s.limits.streams),
	}
}
