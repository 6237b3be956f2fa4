package client

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// B1220. The stranger has most of the endpoints, and answers first. The client's own cluster answers just within the documented time.
func TestAClientChoosesNoClusterWhileItsEndpointsDisagree(t *testing.T) {
	for strangerHasVerdict, lateBy := range map[bool]time.Duration{false: 240 * time.Millisecond, true: 24 * time.Millisecond} {
		for range 5 { // It dials its endpoints in a random order.
			simulate(t, func(t *testing.T, c *fakeCluster) {
				ours := c.replicas[4]
				c.update(func(s *service.Status) { s.Members = s.Members[:3] })
				if strangerHasVerdict {
					c.update(verdict(c.replicas[0]))
				}
				ours.update(func(s *service.Status) {
					s.ClusterID, s.Leader = 78, ours.id
					s.Members = []service.Member{{ID: ours.id, Name: ours.name, ClientURLs: []string{"http://" + ours.name}}}
				})
				ours.freeze()
				time.AfterFunc(lateBy, ours.thaw)
				cli := c.newClient(func(cfg *clientv3.Config, _ *options) {
					cfg.Endpoints = []string{c.replicas[1].name, c.replicas[2].name, ours.name}
				})
				if _, err := cli.UserAdd(within(t, time.Minute), "u", "p"); !errors.Is(err, api.ErrEndpointsDisagree) { // B1702: before the conflict is known
					t.Errorf("late by %v, a call over gRPC ended with %v", lateBy, err)
				}
				if _, err := cli.Put(within(t, time.Minute), "k", "lost"); !errors.Is(err, api.ErrEndpointsDisagree) || len(c.calls()) > 0 {
					t.Errorf("late by %v, a put ended with %v, and %d calls were sent", lateBy, err, len(c.calls()))
				}
				cli.SetEndpoints(ours.name)
				if member, _ := put(t, cli, "k", "ours"); member != ours.id || len(c.calls()) != len(ours.calls()) {
					t.Errorf("with its endpoints corrected, member %d answered, and the stranger had %d calls", member, len(c.calls())-len(ours.calls()))
				}
			})
		}
	}
}

// B2303. The stranger has two endpoints that work, so the client needs no connection to its own cluster's one.
func TestAClientDoesNotStayWithAStrangerOnceItsOwnClusterAnswers(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		ours := c.replicas[4]
		c.update(func(s *service.Status) { s.Members = nil })
		ours.update(func(s *service.Status) { s.ClusterID = 78 })
		ours.freeze()
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.Endpoints = cfg.Endpoints[2:] })
		var lost error
		if _, err := cli.Put(within(t, time.Minute), "k", "lost"); err == nil { // Nothing yet tells the stranger from a tier of relays.
			lost = errors.New("the stranger took a put")
		}
		knownbug.Expect(t, "B2420", "took a put", lost)
		time.Sleep(time.Minute)
		ours.thaw()
		time.Sleep(8 * time.Second)
		before := len(c.calls())
		for range 3 {
			if _, err := cli.Put(within(t, time.Second), "k", "lost"); !errors.Is(err, api.ErrEndpointsDisagree) || len(c.calls()) > before {
				t.Fatalf("a put ended with %v", err)
			}
			ours.freeze()
			time.Sleep(time.Minute)
			ours.thaw()
		}
	})
}
