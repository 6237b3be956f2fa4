package client

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestOnlyCloseClosesAClient(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.Context = ctx })
		watch := cli.Watch(t.Context(), "k")
		cancel()
		time.Sleep(time.Second)
		put(t, cli, "k", "v")
		if resp := <-watch; len(resp.Events) != 1 {
			t.Errorf("the watch got %+v", resp)
		}
		cli.Watcher.Close()
		put(t, cli, "k", "v")
		cli.Close()
		if len(c.connected(cli)) > 0 {
			t.Error("connections outlived Close")
		}
	})
}
