package client

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestWritesWaitInTheClientOnlyWhileTheirReplicaDoesNotRead(t *testing.T) {
	const writes = 200
	for _, reads := range []bool{true, false} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client(withOneEndpoint)
			put(t, cli, "k", "v")
			if reads {
				c.follow(c.serveAfter(2500 * time.Millisecond))
			} else {
				c.replicas[0].freeze()
			}
			done := make(chan error, writes)
			for range writes {
				go func() {
					_, err := cli.Put(within(t, 3*time.Second), "k", "v")
					done <- err
				}()
				time.Sleep(10 * time.Millisecond)
			}
			if sent := copiesOut(cli); (reads && sent != writes) || (!reads && sent > writes/4) {
				t.Errorf("the replica reads: %v; it was sent %d of %d writes", reads, sent, writes)
			}
			if !reads {
				c.replicas[0].thaw()
			}
			for range writes {
				if err := <-done; err != nil {
					t.Errorf("the replica reads: %v; a write got %v", reads, err)
				}
			}
		})
	}
}

func copiesOut(cli *clientv3.Client) (n int) {
	r := cli.Lease.(lessor).r
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.pool.links {
		n += l.inFlight
	}
	return n
}

func TestAClientThatStaysAwaySaysHowMuchItHoldsBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withOneEndpoint)
		c.follow(answer(service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: 3 * time.Second}))
		offer(cli, 100, 100*time.Millisecond, 2*time.Second)
		sent, wanted := c.calls(), 0
		for _, call := range sent {
			wanted += 1 + int(call.HeldBack)
		}
		if len(sent) > 10 || wanted < 50 || wanted > 100+len(sent) {
			t.Errorf("of 100 calls it sent %d, and told of %d", len(sent), wanted)
		}
	})
}
