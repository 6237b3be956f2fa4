package h2

import (
	"bytes"
	"strconv"

	"google.golang.org/grpc/codes"
)

// unavailableStatus begins the trailers of a call that its client is meant to make again.
var unavailableStatus = appendField(nil, "grpc-status", strconv.Itoa(int(codes.Unavailable)))

// OnEnd has report called once, when the call is over, and before its client can know. Unavailable says that the server
// ended it, with that code. Report runs under the connection's mutex. OnEnd may be called only once.
func (s *Stream) OnEnd(report func(unavailable bool)) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.onEnd = report
	if s.over() {
		s.reportEnd()
	}
}

// reportEnd needs the connection's mutex.
func (s *Stream) reportEnd() {
	if s.onEnd != nil {
		s.onEnd(bytes.HasPrefix(s.trailers, unavailableStatus))
		s.onEnd = nil
	}
}
