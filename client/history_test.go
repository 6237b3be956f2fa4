package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// restoreAllBut makes the other replicas those of a new cluster, and leaves these running without a leader.
func (c *fakeCluster) restoreAllBut(forgotten ...*fakeReplica) {
	c.follow(ignore)
	old := map[*fakeReplica]bool{}
	for _, r := range forgotten {
		old[r] = true
		r.update(func(s *service.Status) { s.Leader = 0 })
	}
	for _, r := range c.replicas {
		if !old[r] {
			r.kill()
			r.update(func(s *service.Status) { s.ClusterID, s.Applied = 78, 50 })
			c.locked(func() { r.down, r.script = false, nil })
		}
	}
}

func TestAClientLeavesAForgottenMemberForTheRestoredCluster(t *testing.T) {
	for name, forgotten := range map[string]int{"a minority runs on": 1, "most endpoints do": 3} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				cli := c.client()
				home := c.home(cli)
				old := []*fakeReplica{home}
				for _, r := range c.replicas {
					if r != home && len(old) < forgotten {
						old = append(old, r)
					}
				}
				c.restoreAllBut(old...)
				resp, err := cli.Get(within(t, time.Minute), "k")
				if err != nil || resp.Header.ClusterId != 78 {
					t.Fatalf("got %v, %v", resp, err)
				}
				put(t, cli, "k", "v")
				if calls := c.home(cli).calls(); calls[len(calls)-1].Command.Born != 50 {
					t.Error("the write was dated by the old cluster's log")
				}
			})
		})
	}
}

func TestAnElectionDoesNotSendAClientToAStrayEndpoint(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		stray := c.replicas[4]
		stray.kill()
		cli := c.client()
		c.update(func(s *service.Status) { s.Leader = 0 })
		stray.update(func(s *service.Status) { s.ClusterID, s.Leader = 78, 5 })
		c.locked(func() { stray.down = false })
		c.follow(ignore)
		if offer(cli, 5, time.Second, time.Second)(); len(stray.calls()) > 0 {
			t.Error("a write went to the other cluster")
		}
	})
}

func TestNothingIsCarriedIntoARestoredCluster(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		watch := cli.Watch(t.Context(), "k", clientv3.WithRev(1))
		c.follow(ignore)
		var timedOut *UnknownOutcomeError
		if _, err := cli.Put(within(t, time.Second), "k", "earlier"); !errors.As(err, &timedOut) {
			t.Fatal(err)
		}
		inFlight := make(chan error)
		go func() {
			_, err := cli.Put(within(t, time.Minute), "k", "in flight")
			inFlight <- err
		}()
		time.Sleep(time.Second)
		c.restoreAllBut()

		requireTold := func(what string, err error) {
			if !errors.Is(err, ErrHistoryChanged) || !strings.Contains(err.Error(), "was restored") {
				t.Errorf("%s got: %v", what, err)
			}
		}
		requireTold("the write in flight", <-inFlight)
		var stored Identity
		if err := stored.UnmarshalText([]byte(timedOut.Identity.String())); err != nil {
			t.Fatal(err)
		}
		_, err := c.client().Put(WithIdentity(within(t, time.Minute), stored), "k", "earlier")
		if requireTold("a retry", err); !errors.As(err, &timedOut) || c.revision() != 0 {
			t.Errorf("%d writes of the old cluster ran in the new one; the retry got: %v", c.revision(), err)
		}
		put(t, cli, "k", "new")
		resp := <-watch
		requireTold("the watch", resp.Err())
		if resp := <-cli.Watch(t.Context(), "k", clientv3.WithRev(1)); len(resp.Events) != 1 {
			t.Errorf("a new watch got %+v", resp)
		}
	})
}
