package etcdapi

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
)

// identify gives a command the identity that its caller named, if any. docs/etcd.md has the contract.
func identify(ctx context.Context, c *api.Command) error {
	given := metadata.ValueFromIncomingContext(ctx, api.RequestIDKey)
	if len(given) == 0 || locks.IsStep(ctx) {
		return nil
	}
	return c.Name(given)
}
