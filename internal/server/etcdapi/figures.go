package etcdapi

import "github.com/quarrystone/steadyhand/internal/base/service"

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
