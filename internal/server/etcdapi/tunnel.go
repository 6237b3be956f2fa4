package etcdapi

import (
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/quarrystone/steadyhand/api/tunnel"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

var errTunnelClosed = status.Error(codes.Unavailable, "steadyhand: the native connection was closed")

// AcceptTunnels has serve take each connection that comes through a stream of package tunnel. It must come before any call.
func (s *Server) AcceptTunnels(serve func(net.Conn)) { s.serveTunnel = serve }

// tunnel lasts as long as its connection. The client is not steered, since it routes for itself.
func (s *Server) tunnel(stream grpc.ServerStream) error {
	ctx := stream.Context()
	caller, known := peer.FromContext(ctx)
	if !known || s.serveTunnel == nil {
		return errTunnelClosed
	}
	if s.recognize(ctx).Tenant == share.Unauthenticated {
		if err := stream.SendMsg(new(wrapperspb.BytesValue)); err != nil {
			return err
		}
	}
	outer, inner := net.Pipe()
	defer outer.Close()
	go s.serveTunnel(tunnelledConn{inner, caller.Addr})
	go tunnel.Receive(stream, outer)
	tunnel.Send(stream, outer)
	return errTunnelClosed
}

// A tunnelledConn has the address of the connection that carries it, and so its certificate.
type tunnelledConn struct {
	net.Conn
	remote net.Addr
}

func (c tunnelledConn) RemoteAddr() net.Addr { return c.remote }
