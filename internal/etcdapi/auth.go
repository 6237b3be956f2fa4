package etcdapi

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/internal/service"
)

// credentialOf returns the credential of a call: its token, or else its connection's certificate.
func credentialOf(ctx context.Context) []byte {
	var caller *service.Caller
	if p, ok := peer.FromContext(ctx); ok {
		caller = service.CallerAt(p.Addr)
	}
	tokens := metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)
	if len(tokens) == 0 {
		tokens = metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameSwagger)
	}
	if len(tokens) == 0 {
		return caller.Credential(nil)
	}
	return caller.Credential([]byte(strings.TrimPrefix(tokens[0], "Bearer ")))
}

// requireRoot guards an administrative call that is not a command.
func (s *Server) requireRoot(ctx context.Context) error {
	return service.RequireRoot(ctx, s.backend, credentialOf(ctx))
}
