package etcdapi

import (
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Calls counts those that have come over HTTP/2.
func (s *Server) Calls() []callstats.Totals { return s.calls.Totals() }

// isTimed leaves out the calls that take long on a healthy server, such as a login or a wait for a lock.
func isTimed(name string) bool {
	op, everyday := everydayCommands[name]
	return everyday && op != api.Op_OP_AUTHENTICATE
}

func typeOfStream(s grpc.StreamDesc) string {
	if s.ClientStreams {
		return "bidi_stream"
	}
	return "server_stream"
}

// FullestQueues measures the watch stream that has most unsent. Less than backlogStepBytes counts as nothing.
func (s *Server) FullestQueues() []service.Queue {
	most := 0
	for key := range s.backlogs.charged.Range {
		sink := key.(*watchSink)
		sink.mu.Lock()
		most = max(most, sink.bytes)
		sink.mu.Unlock()
	}
	return []service.Queue{service.Bytes("grpc_watch_unsent", most, maxWatchBacklogBytes)}
}
