package load

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func dial(config clientv3.Config, _ bool) (*clientv3.Client, error) { return clientv3.New(config) }

func identify(ctx context.Context, _ *clientv3.Client) (context.Context, func()) {
	return ctx, func() {}
}
