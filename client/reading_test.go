package client

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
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
	for _, l := range r.links {
		n += l.inFlight
	}
	return n
}
