package client

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/routing"
)

func TestHealthyClientHoldsTwoConnectionsAndSendsOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		home := c.home(cli)
		if failed := offer(cli, 1200, 50*time.Millisecond, time.Second)(); failed > 0 {
			t.Errorf("%d writes failed", failed)
		}
		if c.dials() != 2 || len(c.calls()) != 1200 || len(home.calls()) != 1200 {
			t.Errorf("%d dials and %d copies, %d of them at home; want 2, 1200 and 1200", c.dials(), len(c.calls()), len(home.calls()))
		}
	})
}

func TestBadNewsMovesOutstandingCommands(t *testing.T) {
	for name, news := range map[string]func(home, standby *fakeReplica){
		"the standby says that home is slow": func(home, standby *fakeReplica) { home.freeze(); standby.update(verdict(home)) },
		"home says that it is slow":          func(home, _ *fakeReplica) { home.update(verdict(home)) },
		"both are slow":                      func(home, standby *fakeReplica) { home.freeze(); home.cluster.update(verdict(home, standby)) },
		"home is not serving":                func(home, _ *fakeReplica) { home.update(func(s *service.Status) { s.Serving = false }) },
		"home dies":                          func(home, _ *fakeReplica) { home.kill() },
		"both die":                           func(home, standby *fakeReplica) { standby.kill(); home.kill() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				cli := c.client(withoutHedging)
				was := c.connected(cli)
				was[0].follow(ignore)
				if strings.HasPrefix(name, "both") {
					was[1].follow(ignore)
				}
				wait := offer(cli, 50, time.Millisecond, time.Minute) // far more than the retry budget
				start := time.Now()
				news(was[0], was[1])
				limit := fakeLatency
				if strings.Contains(name, "slow") {
					limit += noticePeriod // These calls are not hedged, so nothing brings the verdict sooner.
				}
				if failed := wait(); failed > 0 || time.Since(start) > limit || c.revision() != 50 {
					t.Errorf("%d failed and %d of 50 were applied, in %v; the limit is %v",
						failed, c.revision(), time.Since(start), limit)
				}
				time.Sleep(noticePeriod + replaceSpread)
				if now := c.connected(cli); len(now) != 2 || slices.Contains(now, was[0]) {
					t.Errorf("%d connections, want two to other replicas", len(now))
				}
			})
		})
	}
}

func TestAnElectionDoesNotKeepAClientOnTwoSlowReplicas(t *testing.T) {
	for election, limit := range map[time.Duration]time.Duration{
		5 * time.Millisecond:   0,
		700 * time.Millisecond: electionGrace,
	} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client()
			was := c.connected(cli)
			setLeader := func(id uint64) {
				for _, r := range c.replicas {
					if !slices.Contains(was, r) {
						r.update(func(s *service.Status) { s.Leader = id })
					}
				}
			}
			setLeader(0)
			time.Sleep(election - time.Millisecond)
			c.update(verdict(was...))
			time.Sleep(time.Millisecond)
			put(t, cli, "k", "v") // Its answer brings the verdict.
			setLeader(2)
			if time.Sleep(limit); slices.Contains(was, c.home(cli)) {
				t.Errorf("still on a slow replica %v after an election of %v", limit, election)
			}
		})
	}
}

func TestSlowMembersAreNotDialled(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		for range 20 {
			c.client()
		}
		a, b := c.replicas[0], c.replicas[1]
		c.update(verdict(a, b))
		before := a.dials + b.dials
		time.Sleep(2 * maxRebalanceDelay)
		if more := a.dials + b.dials - before; more != 0 {
			t.Errorf("the slow replicas were dialled %d more times", more)
		}
	})
}

func TestAVerdictComesWithTheNextAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		was := c.connected(cli)
		c.update(verdict(was[0]))
		synctest.Wait()
		put(t, cli, "k", "v")
		if member, _ := put(t, cli, "k", "v"); member != was[1].id {
			t.Errorf("answered by %d, want %d", member, was[1].id)
		}
	})
}

func TestFrozenReplicasOldVerdictDoesNotCount(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.Endpoints = cfg.Endpoints[:2] })
		a, b := c.replicas[0], c.replicas[1]
		c.update(verdict(b))
		time.Sleep(noticePeriod)
		if c.home(cli) != a {
			t.Fatal("home is the slow replica")
		}
		a.freeze()
		b.update(verdict(a))
		time.Sleep(noticePeriod)
		if c.home(cli) != b {
			t.Error("home is the frozen replica")
		}
	})
}

func TestHedgesHideAFrozenHomeAndThenLeaveIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		put(t, cli, "k", "v")
		was := c.connected(cli)
		was[0].freeze()
		if member, took := put(t, cli, "k", "v"); member != was[1].id || took > 13*time.Millisecond {
			t.Errorf("answered by %d in %v, want the standby in about 12 ms", member, took)
		}
		for range 3 {
			if _, took := put(t, cli, "k", "v"); took != fakeLatency {
				t.Errorf("a later write took %v", took)
			}
		}
		if _, took := put(t, cli, "k", "v"); c.home(cli) != was[1] || took != fakeLatency {
			t.Errorf("still at the frozen replica, and a write took %v", took)
		}
		was[0].thaw()
		if time.Sleep(time.Second); c.revision() != 6 {
			t.Errorf("6 writes made %d revisions", c.revision())
		}
	})
}

func TestThirdReplicaRescuesWhenBothAreFrozen(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		was := c.connected(cli)
		was[0].freeze()
		was[1].freeze()
		for i, limit := range []time.Duration{20, 3, 3, 3} {
			if _, took := put(t, cli, "k", "v"); took > limit*time.Millisecond {
				t.Errorf("write %d took %v, want at most %d ms", i, took, limit)
			}
		}
		time.Sleep(2 * extraLifetime)
		if now := c.connected(cli); slices.Contains(was, now[0]) || slices.Contains(was, now[1]) {
			t.Error("still relying on a frozen replica")
		}
	})
}

func TestLeaderChangesMoveNobody(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		home := c.home(cli)
		for range 10 {
			offer(cli, 20, 50*time.Millisecond, time.Second)()
			// Everything stalls for 40 ms, and home is the last to recover.
			c.update(func(s *service.Status) { s.Leader = 0 })
			end := time.Now().Add(40 * time.Millisecond)
			c.follow(func(call *service.Call) { c.serveAfter(time.Until(end))(call) })
			home.follow(func(call *service.Call) { c.serveAfter(time.Until(end) + time.Millisecond)(call) })
			offer(cli, 4, 9*time.Millisecond, time.Second)()
			c.follow(nil)
			c.update(func(s *service.Status) { s.Leader, s.Term = 2, s.Term+1 })
		}
		if c.home(cli) != home || c.dials() != 2 {
			t.Errorf("moved: %v; dials: %d, want 2", c.home(cli) != home, c.dials())
		}
	})
}

func TestIdleClientLeavesSilentOrCutOffReplicas(t *testing.T) {
	for name, fault := range map[string]func(*fakeReplica){
		"silent":  (*fakeReplica).freeze,
		"cut off": func(r *fakeReplica) { r.update(func(s *service.Status) { s.Leader = 0 }) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				cli := c.client()
				was := c.connected(cli)
				fault(was[0])
				fault(was[1])
				if time.Sleep(silentAfter); slices.Contains(was, c.home(cli)) {
					t.Error("did not move")
				}
			})
		})
	}
}

func TestDialsAreRaced(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.replicas[0].freeze()
		c.replicas[1].freeze()
		for range 30 {
			if _, took := put(t, c.newClient(), "k", "v"); took > 2*urgentDialWait+fakeLatency {
				t.Errorf("a new client's first write took %v", took)
			}
		}
	})
}

func TestClientsDriftBackGradually(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		sick := c.replicas[0]
		var movers []*clientv3.Client
		for len(movers) < 20 {
			if cli := c.newClient(); c.home(cli) == sick {
				movers = append(movers, cli)
			}
		}
		atHome := func() int {
			return len(slices.DeleteFunc(slices.Clone(movers), func(cli *clientv3.Client) bool { return c.home(cli) != sick }))
		}
		c.update(verdict(sick))
		time.Sleep(time.Second)
		c.update(verdict())
		if time.Sleep(extraLifetime - 2*time.Second); atHome() != 0 {
			t.Errorf("%d clients rushed back", atHome())
		}
		if time.Sleep(maxRebalanceDelay); atHome() != len(movers) {
			t.Errorf("only %d of %d clients came back", atHome(), len(movers))
		}
		for _, cli := range movers {
			if n := len(c.connected(cli)); n != 2 {
				t.Errorf("a client holds %d connections", n)
			}
		}
	})
}

func TestSetEndpointsTakesEffectAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		for _, r := range c.replicas {
			cli.SetEndpoints(r.name)
			if member, _ := put(t, cli, "k", "v"); member != r.id || len(c.connected(cli)) != 1 {
				t.Errorf("answered by %d, want %d alone", member, r.id)
			}
		}
	})
}

func TestAClientThatBeganWithTLSKeepsIt(t *testing.T) {
	for first, want := range map[string]bool{"https://a:1": true, "a:1": true, "http://a:1": false} {
		r := &pool{config: &clientv3.Config{Endpoints: []string{first}, TLS: new(tls.Config)}}
		r.policy = routing.New[*endpoint](routing.Config{Connections: routing.LeastConnections}, rand.New(rand.NewPCG(1, 2)))
		r.adoptEndpoints([]string{"http://b:1"})
		if got := r.endpoints[0].address.tls != nil; got != want {
			t.Errorf("after %s, http://b:1 is dialled with TLS: %t", first, got)
		}
	}
}

func TestOneClientUsesOneCluster(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.update(func(s *service.Status) { s.ClusterID = s.MemberID })
		cli := c.client()
		c.home(cli).follow(ignore)
		if offer(cli, 1, 0, time.Second)(); len(c.calls()) != 1 {
			t.Errorf("the write went to %d clusters", len(c.calls()))
		}
	})
}

// B1360.
func TestAClientLeavesAFrozenReplicaBehindItsOnlyAddress(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		var dials atomic.Int64
		cli := c.client(withOneEndpoint, func(_ *clientv3.Config, o *options) {
			o.dial = func(ctx context.Context, network, _ string) (net.Conn, error) { // The first three lead to one replica.
				return c.dial(ctx, network, c.replicas[min(dials.Add(1)/4, 1)].name)
			}
		})
		c.replicas[0].freeze()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := cli.Put(ctx, "k", "v"); err != nil {
			t.Error(err)
		}
		if time.Sleep(time.Minute); len(c.connected(cli)) != 1 {
			t.Errorf("it went on to hold %d connections", len(c.connected(cli)))
		}
	})
}
