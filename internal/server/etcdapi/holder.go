package etcdapi

import (
	"context"

	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// nameHolder must follow identify, since a request's ID covers its body, and a retry may come from another address.
func nameHolder(ctx context.Context, c *api.Command) {
	if c.Op != api.Op_OP_LEASE_GRANT {
		return
	}
	if p, ok := peer.FromContext(ctx); ok {
		c.NameHolder(p.Addr)
	}
}

func senderOf(ctx context.Context) service.Sender {
	if p, ok := peer.FromContext(ctx); ok {
		return service.SenderAt(p.Addr, nil)
	}
	return service.Sender{}
}
