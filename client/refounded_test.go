package client

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func inHistory(id uint64, ancestry ...uint64) func(*service.Status) {
	return func(s *service.Status) { s.HistoryID, s.Ancestry = id, ancestry }
}

func TestAWatchEndsWhenItsClusterIsReplaced(t *testing.T) {
	for how, successor := range map[string]api.Ancestry{"restored": {2, 1}, "founded afresh": {2}} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			c.update(inHistory(1, 1))
			watch := c.client().Watch(t.Context(), "k")
			c.update(inHistory(2, successor...))
			time.Sleep(time.Minute)
			if got := pending(watch); len(got) == 0 || !errors.Is(got[0].Err(), ErrHistoryChanged) {
				t.Errorf("%s: the watch got %+v", how, got)
			}
		})
	}
}

func TestAClientWhoseClusterIsReplacedWaitsForItsOwn(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.update(inHistory(1, 1))
		cli := c.client()
		c.update(inHistory(2, 2))
		if resp := <-cli.Watch(within(t, time.Minute), "k", clientv3.WithRev(1)); !errors.Is(resp.Err(), ErrHistoryChanged) {
			t.Errorf("a new watch got %+v", resp)
		}
		if cli.Put(within(t, time.Minute), "k", "v"); len(c.calls()) > 0 {
			t.Error("a write went to the other cluster")
		}
		c.update(inHistory(1, 1))
		put(t, cli, "k", "v")
		if resp := <-cli.Watch(t.Context(), "k", clientv3.WithRev(1)); len(resp.Events) != 1 {
			t.Errorf("with its own cluster back, a watch got %+v", resp)
		}
	})
}

func TestStrayEndpointsEndNoWatch(t *testing.T) {
	for strays, outage := range map[int]time.Duration{2: time.Minute, 3: 5 * time.Second} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			c.update(inHistory(1, 1))
			cli := c.client()
			watch := cli.Watch(t.Context(), "k")
			for _, r := range c.replicas[:strays] {
				r.update(inHistory(2, 2))
			}
			time.Sleep(time.Minute)
			for _, leader := range []uint64{0, 5} {
				for _, r := range c.replicas[strays:] {
					r.update(func(s *service.Status) { s.Leader = leader })
				}
				offer(cli, 1, outage, outage)()
			}
			if got := pending(watch); len(got) == 0 || got[len(got)-1].Canceled {
				t.Errorf("with %d strays and no leader for %v, the watch got %+v", strays, outage, got)
			}
		})
	}
}

func TestAWatchThatIsCheckingItsFloorEndsWhenItsClusterIsReplaced(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.update(inHistory(1, 1))
		cli := c.client()
		put(t, cli, "k", "v")
		c.locked(func() { c.events = nil })
		c.follow(ignore)
		time.AfterFunc(time.Second, func() { c.update(inHistory(2, 2)) })
		if resp := <-cli.Watch(within(t, time.Minute), "k"); !errors.Is(resp.Err(), ErrHistoryChanged) {
			t.Errorf("the watch got %+v", resp)
		}
	})
}
