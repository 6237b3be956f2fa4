package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

var (
	refusal  = service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused}
	timedOut = service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
)

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func TestHeadersAndErrorsAreEtcds(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.MaxCallSendMsgSize, cfg.MaxCallRecvMsgSize = 100, 200 })
		resp, err := cli.Put(t.Context(), "k", "v")
		if h := resp.Header; err != nil || h.ClusterId != 77 || h.MemberId != c.home(cli).id || h.RaftTerm != 4 || h.Revision != 1 {
			t.Errorf("put = %v, %v", h, err)
		}
		if _, err := cli.KeepAliveOnce(t.Context(), 404); err != rpctypes.ErrLeaseNotFound {
			t.Errorf("renewing a missing lease: %v", err)
		}
		if _, err := cli.Put(t.Context(), "k", strings.Repeat("v", 100)); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a request over the limit: %v", err)
		}
		c.follow(answer(service.Answer{Body: encode(&pb.LeaseGrantResponse{Error: strings.Repeat("x", 200)})}))
		if _, err := cli.Grant(t.Context(), 1); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a response over the limit: %v", err)
		}
		c.follow(answer(service.Answer{Err: rpctypes.ErrGRPCCompacted}))
		if _, err := cli.Get(t.Context(), "k"); err != rpctypes.ErrCompacted {
			t.Errorf("a compacted read: %#v", err)
		}
		stream, _ := cli.GetStream(t.Context(), "k")
		if _, err := clientv3.GetStreamToGetResponse(stream); err != rpctypes.ErrCompacted {
			t.Errorf("a compacted stream: %#v", err)
		}
		cli.Close()
		if _, err := cli.Get(t.Context(), "k"); !clientv3.IsConnCanceled(err) {
			t.Errorf("a read after Close: %v", err)
		}
	})
}

func TestRetriesKeepTheIdentityAndShortenTheTimeout(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		was := c.connected(cli)
		was[0].follow(func(call *service.Call) {
			c.apply(call.Command)
			c.update(func(s *service.Status) { s.Applied = 500 })
			call.Done(timedOut)
		})
		resp, err := cli.Put(within(t, time.Second), "k", "v")
		if err != nil || resp.Header.Revision != 1 || c.revision() != 1 {
			t.Fatalf("put = %v, %v, with %d applied", resp, err, c.revision())
		}
		first, second := was[0].calls()[0], was[1].calls()[0]
		if first.Command.Born != 100 || second.Command.Born != 100 || second.Timeout >= first.Timeout || second.Timeout < 900*time.Millisecond {
			t.Errorf("born %d then %d, timeout %v then %v", first.Command.Born, second.Command.Born, first.Timeout, second.Timeout)
		}
	})
}

func TestOnlyUnansweredWritesHoldResultsBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging, withOneEndpoint)
		home := c.home(cli)
		lowestNow := func() uint64 {
			home.follow(nil)
			put(t, cli, "k", "v")
			return home.calls()[len(home.calls())-1].Command.LowestUnanswered
		}
		home.follow(ignore)
		go cli.Get(t.Context(), "k")
		go cli.Txn(t.Context()).Then(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("k")}, nil)).Commit()
		time.Sleep(time.Millisecond)
		if first, second := lowestNow(), lowestNow(); first != 1 || second != 2 {
			t.Errorf("behind two reads, lowest unanswered = %d then %d, want 1 then 2", first, second)
		}
		home.follow(ignore)
		go cli.Txn(t.Context()).Else(clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpDelete("k")})).Commit()
		time.Sleep(time.Millisecond)
		if first, second := lowestNow(), lowestNow(); first != 3 || second != 3 {
			t.Errorf("behind write 3, lowest unanswered = %d then %d", first, second)
		}
	})
}

func TestUnknownOutcomeCanBeSettledByAnotherClient(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.follow(func(call *service.Call) { c.apply(call.Command) })
		_, err := cli.Put(within(t, time.Second), "k", "v")
		var unknown *UnknownOutcomeError
		if !errors.As(err, &unknown) || !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("err = %v, want an unknown outcome", err)
		}
		c.follow(nil)
		put(t, cli, "later", "v")
		for _, call := range c.calls() {
			if call.Command.Session == unknown.Identity.session && call.Command.LowestUnanswered > unknown.Identity.sequence {
				t.Error("the cluster was told to forget the result")
			}
		}

		text, _ := unknown.Identity.MarshalText()
		var id Identity
		if err := id.UnmarshalText(text); err != nil {
			t.Fatal(err)
		}
		ctx, other := WithIdentity(t.Context(), id), c.client()
		if resp, err := other.Put(ctx, "k", "v"); err != nil || resp.Header.Revision != 1 || c.revision() != 2 {
			t.Errorf("retry = %v, %v, with %d applied; want the first result", resp, err, c.revision())
		}
		if _, err := other.Put(ctx, "k", "different"); !errors.Is(err, ErrWrongIdentity) {
			t.Errorf("another write under the identity: %v", err)
		}
		c.follow(answer(refusal))
		if _, err := other.Put(WithIdentity(within(t, time.Second), id), "k", "v"); !errors.As(err, &unknown) || unknown.Identity != id {
			t.Errorf("a refused retry leaves the outcome unknown, but err = %v", err)
		}
	})
}

func TestOutcomeIsUnknownOnlyIfACopyMayRun(t *testing.T) {
	for name, test := range map[string]struct {
		script  func(*service.Call)
		cause   error
		unknown bool
	}{
		"refused":   {answer(refusal), context.DeadlineExceeded, false},
		"timed out": {answer(timedOut), context.DeadlineExceeded, true},
		"ignored":   {ignore, context.DeadlineExceeded, true},
		"forgotten": {answer(service.Answer{Err: api.ErrForgotten}), api.ErrForgotten, true},
		"too large": {answer(service.Answer{Err: api.ErrResultDropped}), api.ErrResultDropped, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				c.follow(test.script)
				_, err := c.client().Put(within(t, time.Second), "k", "v")
				if errors.As(err, new(*UnknownOutcomeError)) != test.unknown || !errors.Is(err, test.cause) {
					t.Errorf("err = %v", err)
				}
			})
		})
	}
}

func TestCloseLeavesAWriteInFlightUnknown(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.follow(ignore)
		time.AfterFunc(time.Second, func() { cli.Close() })
		if _, err := cli.Put(t.Context(), "k", "v"); !errors.As(err, new(*UnknownOutcomeError)) {
			t.Errorf("err = %v", err)
		}
	})
}

func TestWritesAreNotBornFromAStaleIndex(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.update(func(s *service.Status) { s.Leader = 0 })
		time.Sleep(time.Minute)
		wait := offer(cli, 1, time.Second, time.Minute)
		c.update(func(s *service.Status) { s.Leader, s.Applied = 1, 9000 })
		if wait(); c.calls()[0].Command.Born != 9000 {
			t.Errorf("born = %d", c.calls()[0].Command.Born)
		}
	})
}

// A relay keeps its clients' connections while every folder is put back from a copy.
func TestWritesAreNotBornInTheFutureAfterARollback(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.update(func(s *service.Status) { s.Applied = 9000 })
		cli := c.client()
		put(t, cli, "k", "v")
		c.update(func(s *service.Status) { s.Applied = 50 })
		time.Sleep(2 * noticePeriod)
		put(t, cli, "k", "v")
		if calls := c.home(cli).calls(); calls[len(calls)-1].Command.Born != 50 {
			t.Errorf("born = %d", calls[len(calls)-1].Command.Born)
		}
	})
}

func TestOutagesAreNotAmplifiedAndEndPromptly(t *testing.T) {
	var n atomic.Int64
	for name, outage := range map[string]func(*fakeCluster){
		"all is refused": func(c *fakeCluster) { c.follow(answer(refusal)) },
		"half is refused": func(c *fakeCluster) {
			c.follow(func(call *service.Call) {
				if n.Add(1)%2 == 0 {
					call.Done(refusal)
				} else {
					c.serveAfter(fakeLatency)(call)
				}
			})
		},
		"all is held": func(c *fakeCluster) {
			end := time.Now().Add(10 * time.Second)
			c.follow(func(call *service.Call) { c.serveAfter(time.Until(end))(call) })
		},
		"no leader": func(c *fakeCluster) {
			c.follow(answer(service.Answer{Err: rpctypes.ErrGRPCNoLeader, Outcome: service.Refused, RetryAfter: 50 * time.Millisecond}))
			c.update(func(s *service.Status) { s.Leader = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				cli := c.client()
				outage(c)
				wait := offer(cli, 200, 50*time.Millisecond, time.Minute)
				copies := len(c.calls())
				c.follow(nil)
				c.update(func(s *service.Status) { s.Leader = 1 })
				start := time.Now()
				failed := wait()
				t.Logf("%d copies of 200 writes; backlog cleared in %v", copies, time.Since(start))
				if copies >= 240 || failed > 0 || c.revision() != 200 || time.Since(start) > 1100*time.Millisecond {
					t.Errorf("%d failed, %d applied", failed, c.revision())
				}
			})
		})
	}
}

func TestRetryAfterHoldsBackAllButRenewals(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.follow(answer(service.Answer{Err: refusal.Err, Outcome: service.Refused, RetryAfter: time.Second}))
		wait := offer(cli, 20, 20*time.Millisecond, time.Minute)
		if len(c.calls()) != 2 {
			t.Errorf("%d copies, want one to each connected replica", len(c.calls()))
		}
		c.follow(nil)
		if _, err := cli.KeepAliveOnce(within(t, 2*fakeLatency), 1); err != nil {
			t.Errorf("renewal: %v", err)
		}
		if failed := wait(); failed > 0 {
			t.Errorf("%d failed", failed)
		}
	})
}

func TestRenewalsDoNotQueueBehindOtherRetries(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		var renewals atomic.Int64
		c.follow(func(call *service.Call) {
			if call.Command.Op == api.Op_OP_LEASE_RENEW && renewals.Add(1) > 2 {
				c.serveAfter(fakeLatency)(call)
			} else {
				call.Done(refusal)
			}
		})
		defer offer(cli, 100, time.Millisecond, 5*time.Second)()
		if _, err := cli.KeepAliveOnce(within(t, 25*time.Millisecond), 1); err != nil {
			t.Error(err)
		}
	})
}

func TestCallersNeverBlockOnAFullConnection(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(func(cfg *clientv3.Config, _ *options) { cfg.Endpoints = cfg.Endpoints[:1] })
		c.replicas[0].freeze()
		start, unsent := time.Now(), 0
		for range 20 {
			if _, err := cli.Put(within(t, 10*time.Millisecond), "k", strings.Repeat("v", 1<<20)); err == context.DeadlineExceeded {
				unsent++
			}
		}
		if took := time.Since(start); took != 200*time.Millisecond || unsent != 16 {
			t.Errorf("took %v with %d never queued; want 200 ms, and all but 4 MiB", took, unsent)
		}
		time.AfterFunc(time.Second, c.replicas[0].thaw)
		put(t, cli, "k", "v")
	})
}

func TestRequireLeader(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		ctx := clientv3.WithRequireLeader(t.Context())
		picky, patient := cli.Watch(ctx, "k"), cli.Watch(t.Context(), "k")
		c.follow(answer(service.Answer{Body: encode(&pb.LeaseKeepAliveResponse{Header: new(pb.ResponseHeader), ID: 1, TTL: 6})}))
		renewals, _ := cli.KeepAlive(ctx, 1)
		<-renewals
		// Replicas look at their status every 20 ms. Lose the leader just after they have.
		time.Sleep(time.Until(time.Now().Truncate(20 * time.Millisecond).Add(20 * time.Millisecond)))
		synctest.Wait()
		c.update(func(s *service.Status) { s.Leader = 0 })
		c.follow(ignore)
		start := time.Now()
		const untold = 200 * time.Millisecond // a replica keeps so short an election to itself
		if _, err := cli.Get(ctx, "k"); err != rpctypes.ErrNoLeader || time.Since(start) != untold+time.Second {
			t.Errorf("a read ended with %v after %v", err, time.Since(start))
		}
		if _, err := cli.Put(ctx, "k", "v"); err != rpctypes.ErrNoLeader {
			t.Errorf("put: %v", err)
		}
		go func() {
			if _, err := cli.KeepAliveOnce(ctx, 1); err != rpctypes.ErrNoLeader || time.Since(start) != untold+4*time.Second {
				t.Errorf("a renewal ended with %v after %v", err, time.Since(start))
			}
		}()
		if resp := <-picky; resp.Err() != rpctypes.ErrNoLeader || time.Since(start) != untold+4*time.Second {
			t.Errorf("the watch ended with %v after %v", resp.Err(), time.Since(start))
		}
		if _, open := <-renewals; open || time.Since(start) != untold+4*time.Second {
			t.Errorf("the keep-alive went on for %v", time.Since(start))
		}
		synctest.Wait()
		c.follow(nil)
		c.update(func(s *service.Status) { s.Leader = 1 })
		put(t, cli, "k", "v")
		if resp := <-patient; len(resp.Events) != 1 {
			t.Errorf("the other watch got %+v", resp)
		}
	})
}

func TestALoginThatRequiresALeaderWaitsAsLongAsAStream(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.followWithLogins(func(*service.Call, int64) {})
		cli := c.client(withPassword)
		c.update(func(s *service.Status) { s.Leader = 0 })
		c.follow(ignore)
		start := time.Now()
		_, err := cli.Authenticate(clientv3.WithRequireLeader(within(t, time.Minute)), cli.Username, cli.Password)
		if took := time.Since(start); err != rpctypes.ErrNoLeader || took < 4*time.Second || took > 4300*time.Millisecond {
			t.Errorf("the login ended with %v after %v", err, took)
		}
	})
}

func TestKeepAliveOutlivesItsReplicas(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		renewals, _ := cli.KeepAlive(t.Context(), 1)
		for _, fault := range []func(*fakeReplica){(*fakeReplica).freeze, (*fakeReplica).kill} {
			fault(c.home(cli))
			for range 10 {
				if _, open := <-renewals; !open {
					t.Fatal("the lease was given up")
				}
			}
		}
	})
}

func TestOneCopysErrorDoesNotSpeakForAnother(t *testing.T) {
	stub, tooLarge := service.Answer{Err: api.ErrResultDropped}, service.Answer{Err: rpctypes.ErrGRPCRequestTooLarge}
	noSpace := service.Answer{Err: rpctypes.ErrGRPCNoSpace}
	for name, test := range map[string]struct {
		hedge, first service.Answer // in the order of their arrival
		want         error
		unknown      bool
	}{
		"a stub, then the result":    {hedge: stub},
		"forgotten, then the result": {hedge: service.Answer{Err: api.ErrForgotten}},
		"too large, then the result": {hedge: tooLarge},
		"too large for both":         {tooLarge, tooLarge, rpctypes.ErrRequestTooLarge, false},
		"too large, then refused":    {tooLarge, refusal, rpctypes.ErrRequestTooLarge, false},
		"too large, then a timeout":  {tooLarge, timedOut, rpctypes.ErrRequestTooLarge, true},
		"too large, then a stub":     {tooLarge, stub, api.ErrResultDropped, false},
		"a stub, then a timeout":     {stub, timedOut, api.ErrResultDropped, false},

		// B2300. The client knows no list of the errors that a replica may give by its own flags, version or state.
		"too many operations, then the result": {hedge: service.Answer{Err: rpctypes.ErrGRPCTooManyOps}},
		"a full disk, then the result":         {hedge: noSpace},
		"a new refusal, then the result":       {hedge: service.Answer{Err: status.Error(codes.FailedPrecondition, "by a flag")}},
		"a bad token, then the result":         {hedge: service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken}},
		"a full disk, then a timeout":          {noSpace, timedOut, rpctypes.ErrNoSpace, true},
		"a full disk, then the log's error":    {noSpace, service.Answer{Err: rpctypes.ErrGRPCNoSpace, Conclusive: true}, rpctypes.ErrNoSpace, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				cli := c.client()
				home := c.home(cli)
				c.follow(answer(test.hedge))
				home.follow(func(call *service.Call) { time.AfterFunc(3*time.Second, func() { call.Done(test.first) }) })
				// Meanwhile the client comes to prefer two other replicas.
				time.AfterFunc(100*time.Millisecond, func() { c.update(verdict(home)) })
				_, err := cli.Put(within(t, 5*time.Second), "k", "v")
				if errors.As(err, new(*UnknownOutcomeError)) != test.unknown || !errors.Is(err, test.want) || len(c.calls()) != 2 {
					t.Errorf("err = %v, after %d copies", err, len(c.calls()))
				}
				if time.Sleep(time.Second); slices.Contains(c.connected(cli), home) {
					t.Error("the slow replica was kept for good")
				}
			})
		})
	}
}

// B2300
func TestOnlyTheLogsErrorEndsAWriteWhoseEarlierCopyMayRun(t *testing.T) {
	for name, earlier := range map[string]func(*service.Call){"is unanswered": ignore, "has timed out": answer(timedOut)} {
		for _, conclusive := range []bool{false, true} {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				var first sync.Once
				c.follow(func(call *service.Call) {
					script := answer(service.Answer{Err: rpctypes.ErrGRPCPermissionDenied, Conclusive: conclusive})
					first.Do(func() { script = earlier })
					script(call)
				})
				_, err := c.client().Put(within(t, time.Second), "k", "v")
				if errors.As(err, new(*UnknownOutcomeError)) == conclusive || conclusive && !errors.Is(err, rpctypes.ErrPermissionDenied) {
					t.Errorf("the first copy %s, and the second's error is conclusive (%v): err = %v", name, conclusive, err)
				}
			})
		}
	}
}

// A flood of others' sessions can raise the cluster's floor above the index that an idle client last heard.
func TestAWriteThatIsForgottenBeforeItRanIsBornAgain(t *testing.T) {
	const floor = 1 << 20
	tooOld := service.Answer{Err: api.ErrForgotten, NotRun: true, Index: floor}
	for name, earlier := range map[string]service.Answer{"no other copy": tooOld, "a refused copy": refusal, "a copy that may have run": timedOut} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				var first sync.Once
				c.follow(func(call *service.Call) {
					a := tooOld
					first.Do(func() { a = earlier })
					if call.Command.Born >= floor {
						c.serveAfter(time.Millisecond)(call)
					} else {
						call.Done(a)
					}
				})
				_, err := c.client().Put(within(t, 5*time.Second), "k", "v")
				if doubt := earlier.Outcome == service.Unknown; doubt != errors.As(err, new(*UnknownOutcomeError)) || !doubt && err != nil {
					t.Errorf("err = %v", err)
				}
			})
		})
	}
}
