package metrics

import (
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
)

// peerTraffic has etcd's names.
func (s scrape) peerTraffic() {
	for _, p := range s.figures.PeerTraffic {
		s.counter("etcd_network_peer_sent_bytes_total", "Bytes of messages sent to a peer.", p.SentBytes, "To", hex(p.ID))
		s.counter("etcd_network_peer_received_bytes_total", "Bytes of messages received from a peer.", p.ReceivedBytes, "From", hex(p.ID))
		s.counter("etcd_network_peer_sent_failures_total", "Messages dropped for want of a connection to a peer.", p.Undeliverable, "To", hex(p.ID))
	}
}

// grpcCalls has etcd's names.
func (s scrape) grpcCalls(methods []callstats.Totals) {
	var received, sent uint64
	for _, m := range methods {
		s.grpcMethod(m)
		received += m.ReceivedBytes
		sent += m.SentBytes
	}
	s.counter("etcd_network_client_grpc_received_bytes_total", "Bytes of gRPC requests.", received)
	s.counter("etcd_network_client_grpc_sent_bytes_total", "Bytes of gRPC responses.", sent)
}

// Other codes appear once they have occurred. These let a rate of successes or of failures be 0, and not absent.
var alwaysShown = []codes.Code{codes.OK, codes.Unavailable}

func (s scrape) grpcMethod(m callstats.Totals) {
	labels := []string{"grpc_type", m.Type, "grpc_service", m.Service, "grpc_method", m.Method}
	s.counter("grpc_server_started_total", "gRPC calls that have begun.", m.Begun, labels...)
	for code, count := range m.Ended {
		if count > 0 || slices.Contains(alwaysShown, codes.Code(code)) {
			withCode := append([]string{"grpc_code", callstats.Outcome(code).String()}, labels...)
			s.counter("grpc_server_handled_total", "gRPC calls that have ended.", count, withCode...)
		}
	}
	if m.Durations != nil {
		s.histogram("grpc_server_handling_seconds", "Time from a gRPC call's headers to its outcome.", *m.Durations, labels...)
	}
}
