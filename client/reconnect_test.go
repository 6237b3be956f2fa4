package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestIdleClientsComeBackSpreadOut(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		const clients = 200
		for range clients {
			c.client()
		}
		time.Sleep(replaceSpread)
		for _, r := range c.replicas[:4] {
			r.kill()
		}
		survivor := c.replicas[4]
		connections := func() (n int) { c.locked(func() { n = len(survivor.conns) }); return n }
		stranded := clients - connections()
		time.Sleep(replaceSpread / 10)
		if waiting := clients - connections(); waiting < stranded/2 {
			t.Errorf("only %d of %d clients are still to come, after a tenth of the time", waiting, stranded)
		}
		time.Sleep(replaceSpread)
		if waiting := clients - connections(); waiting > 0 {
			t.Errorf("%d clients did not come back", waiting)
		}
	})
}

func TestAClientThatStartsDuringAnElectionFindsTheMembers(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.update(func(s *service.Status) { s.Leader = 0 })
		time.Sleep(time.Second)
		c.replicas[2].kill()
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.Endpoints = cfg.Endpoints[:3] })
		c.update(func(s *service.Status) { s.Leader = 1 })
		time.Sleep(time.Second)
		c.replicas[0].kill()
		c.replicas[1].kill()
		put(t, cli, "k", "v")
	})
}

func TestAClientBehindABalancerLeavesAReplicaThatDoesNotServe(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		var chosen atomic.Int32
		cli := c.client(withOneEndpoint, func(_ *clientv3.Config, o *options) {
			o.dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
				return c.dial(ctx, network, c.replicas[chosen.Load()].name)
			}
		})
		chosen.Store(1)
		c.replicas[0].update(func(s *service.Status) { s.Serving = false })
		time.Sleep(time.Millisecond)
		if member, took := put(t, cli, "k", "v"); member != 2 || took > 4*time.Second {
			t.Errorf("answered by %d after %v", member, took)
		}

		before := c.dials()
		c.update(func(s *service.Status) { s.Serving = false })
		if time.Sleep(time.Minute); c.dials()-before > 6 {
			t.Errorf("%d dials in a minute's outage", c.dials()-before)
		}
	})
}

func TestASlowDialSucceedsInTheEnd(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		put(t, c.newClient(func(_ *clientv3.Config, o *options) {
			o.dial = func(ctx context.Context, network, target string) (net.Conn, error) {
				select {
				case <-ctx.Done():
					return nil, ctx.Err()
				case <-time.After(5 * time.Second):
					return c.dial(ctx, network, target)
				}
			}
		}), "k", "v")
	})
}
