package etcdapi

import (
	"runtime/debug"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// errPanicked says nothing of whether a write was applied.
var errPanicked = status.Error(codes.Internal, "steadyhand: the call's handler failed; the server's log says why")

// contain must be deferred, directly, by whatever runs a handler's code. If that panics, it logs why
// and passes errPanicked to end, so that only the one call is lost.
//
// It cannot hide a failure of apply or consensus. Those run on the replica's loop, which no handler
// ever calls into, and a callback that the loop runs recovers only from its own frames.
func (s *Server) contain(end func(error)) {
	cause := recover()
	if cause == nil {
		return
	}
	s.log.Error("a call's handler panicked", "panic", cause, "stack", string(debug.Stack()))
	end(errPanicked)
}
