package client

import (
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/routing"
)

// A replica that has been left never replies to a ping, and what the client has sent elsewhere passes for its traffic.
func TestASlowReplicaCausesNoBypass(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withTwoEndpoints)
		slow := c.connected(cli)[1]
		c.update(verdict(slow))
		time.Sleep(noticePeriod)
		slow.freeze()
		c.follow(c.serveAfter(time.Second))
		go put(t, cli, "k", strings.Repeat("v", routing.LargeBytes))
		before := c.dials()
		if _, err := cli.KeepAliveOnce(t.Context(), 1); err != nil || c.dials() > before {
			t.Errorf("%v, after %d more dials", err, c.dials()-before)
		}
		time.Sleep(2 * time.Second)
	})
}

func withTwoEndpoints(cfg *clientv3.Config, _ *options) { cfg.Endpoints = cfg.Endpoints[:2] }

func TestALargeWriteLeavesAReplicaThatStops(t *testing.T) {
	for _, after := range []time.Duration{time.Millisecond, 700 * time.Millisecond} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client()
			home := c.home(cli)
			home.follow(c.serveAfter(2 * time.Second))
			time.AfterFunc(after, home.freeze)
			if _, took := put(t, cli, "k", strings.Repeat("v", 1e6)); took > after+250*time.Millisecond {
				t.Errorf("its replica stopped after %v, and it took %v", after, took)
			}
			time.Sleep(2 * time.Second)
		})
	}
}
