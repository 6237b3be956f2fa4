package client

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/service"
)

func renewAfter(delay time.Duration, ttl int64) func(*service.Call) {
	return func(call *service.Call) {
		time.AfterFunc(delay, func() {
			call.Done(service.Answer{Body: encode(&pb.LeaseKeepAliveResponse{ID: 1, TTL: ttl})})
		})
	}
}

func TestKeepAliveOutlastsSlowCommits(t *testing.T) {
	const commit = 3400 * time.Millisecond
	for _, ttl := range []int64{5, 20} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client()
			c.follow(renewAfter(commit, ttl))
			renewals, _ := cli.KeepAlive(t.Context(), 1)
			for range 20 {
				resp, open := <-renewals
				if !open {
					t.Fatalf("a lease of %d s was given up", ttl)
				}
				if claimed := time.Duration(resp.TTL) * time.Second; claimed > time.Duration(ttl)*time.Second-commit+2*time.Second {
					t.Fatalf("a lease of %d s was said to have %v left", ttl, claimed)
				}
			}
		})
	}
}

func TestRenewalsEndWithTheirKeepAlive(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.follow(answer(timedOut))
		ctx, cancel := context.WithCancel(t.Context())
		cli.KeepAlive(ctx, 1)
		time.Sleep(3 * time.Second)
		cancel()
		time.Sleep(2 * time.Second)
		before := len(c.calls())
		if time.Sleep(time.Minute); len(c.calls()) > before {
			t.Error("an abandoned lease was still being renewed")
		}
	})
}
