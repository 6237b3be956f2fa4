package etcdapi

import (
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/quarrystone/steadyhand/api/tunnel"
)

// A proxy may put all its clients on one connection.
func TestATunnelTakesNoMoreOfTheLimitOnCallsThanAPut(t *testing.T) {
	const limit, tunnels = 1 << 20, 150
	f := start(t, withMemory(limit, limit), func(s *Server) {
		s.AcceptTunnels(func(conn net.Conn) { _, _ = conn.Write([]byte("notice")) })
	})
	conn := f.dial(t)
	for i := range tunnels {
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, tunnel.FullMethod)
		if err == nil {
			err = stream.RecvMsg(new(wrapperspb.BytesValue))
		}
		if err != nil {
			t.Fatalf("tunnel %d: %v", i, err)
		}
	}
}
