package client

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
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
				if claimed := time.Duration(resp.TTL) * time.Second; claimed > time.Duration(ttl)*time.Second-commit+3*time.Second {
					t.Fatalf("a lease of %d s was said to have %v left", ttl, claimed)
				}
			}
		})
	}
}

func TestRenewalsKeepToTheConnectionThatBelievesAFixedToken(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.Token = api.Token{User: 1}.String() })
		refuse := answer(service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
		c.follow(renewAfter(time.Millisecond, 5))
		renewals, _ := cli.KeepAlive(t.Context(), 1)
		<-renewals
		c.home(cli).follow(refuse)
		for i := range 30 {
			if _, err := cli.KeepAliveOnce(within(t, 100*time.Millisecond), 1); err != nil {
				t.Fatalf("renewal %d got %v", i, err)
			}
			time.Sleep(time.Second)
		}
		c.follow(refuse)
		if _, err := cli.KeepAliveOnce(within(t, time.Second), 1); err != rpctypes.ErrInvalidAuthToken {
			t.Errorf("when all refused the token, a renewal got %v", err)
		}
	})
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

// A narrowConn carries a megabyte a second each way.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * time.Microsecond)
	return n, err
}

func (c narrowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Microsecond)
	return c.Conn.Write(p)
}

func narrow(_ *clientv3.Config, o *options) {
	dial := o.dial
	o.dial = func(ctx context.Context, network, target string) (net.Conn, error) {
		conn, err := dial(ctx, network, target)
		return narrowConn{conn}, err
	}
}

func TestRenewalsGoRoundOtherTraffic(t *testing.T) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 10<<20)}}})
	for name, traffic := range map[string]func(*testing.T, *clientv3.Client){
		"a large read": func(t *testing.T, cli *clientv3.Client) {
			if _, err := cli.Get(t.Context(), "k"); err != nil {
				t.Error(err)
			}
		},
		"large writes": func(t *testing.T, cli *clientv3.Client) {
			var writers sync.WaitGroup
			for range 20 {
				writers.Go(func() { put(t, cli, "k", strings.Repeat("v", 1<<20)) })
			}
			writers.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				cli := c.client(narrow, withOneEndpoint)
				c.follow(func(call *service.Call) {
					if call.Command.Op == api.Op_OP_RANGE {
						call.Done(service.Answer{Body: large})
					} else {
						c.serveAfter(fakeLatency)(call)
					}
				})
				ctx, cancel := context.WithCancel(t.Context())
				renewals, _ := cli.KeepAlive(ctx, 1)
				go func() { defer cancel(); traffic(t, cli) }()
				last := time.Now()
				for range renewals {
					last = time.Now()
				}
				if ctx.Err() == nil || time.Since(last) > 3*time.Second {
					t.Errorf("the lease was not renewed for %v", time.Since(last))
				}
				<-ctx.Done()
				if time.Sleep(time.Minute); c.replicas[0].server.Clients() != 1 {
					t.Errorf("%d connections are left", c.replicas[0].server.Clients())
				}
			})
		})
	}
}

func TestASlowClusterGetsNoFurtherConnectionsForRenewals(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withOneEndpoint)
		c.follow(renewAfter(4*time.Second, 60))
		go offer(cli, 300, 10*time.Millisecond, time.Minute)
		if _, err := cli.KeepAliveOnce(t.Context(), 1); err != nil || c.dials() != 1 {
			t.Errorf("%v, after %d dials", err, c.dials())
		}
		time.Sleep(time.Minute)
	})
}

func TestLeasesThatAreDueTogetherAreRenewedAsSets(t *testing.T) {
	const leases, lone, gone = 3000, 77, 78
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.follow(func(call *service.Call) {
			ids := service.AppendRenewed(nil, call.Command.Body)
			ttls := make([]int64, len(ids))
			for i, id := range ids {
				switch {
				case id == lone && i > 0:
					ttls[i] = api.RenewAlone
				case id != gone && id != 0:
					ttls[i] = 100 + id
				}
			}
			call.Done(service.Answer{Body: service.RenewalResponse(9, ids[0], ttls)})
		})
		renewals := map[clientv3.LeaseID]<-chan *clientv3.LeaseKeepAliveResponse{}
		for id := clientv3.LeaseID(1); id <= leases; id++ {
			renewals[id], _ = cli.KeepAlive(t.Context(), id)
		}
		for id, answers := range renewals {
			resp, open := <-answers
			if open == (id == gone) || open && (resp.ID != id || resp.TTL != 100+int64(id) || resp.Revision != 9) {
				t.Fatalf("lease %d got %+v", id, resp)
			}
		}
		if calls := len(c.calls()); calls > 10 {
			t.Errorf("%d leases took %d calls", leases, calls)
		}
	})
}
