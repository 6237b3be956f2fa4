package main

import (
	"context"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAnUnlockEndsBothCallsThatWaitForItsKey(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	req := lockRequest(t, cli)
	earlier, later := pauseAfterJoin(echoing(ctx), t, conn, req), pauseAfterJoin(echoing(ctx), t, conn, req)
	must(t, failure(v3lockpb.NewLockClient(conn).Unlock(ctx, &v3lockpb.UnlockRequest{Key: fmt.Appendf(nil, "l/%x", req.Lease)})))
	must(t, failure(cli.Delete(ctx, "l/holder")))
	requireExpired(t, later())
	requireExpired(t, earlier())
	awaitContenders(t, cli, 0)
}

func requireExpired(t *testing.T, err error) {
	t.Helper()
	if status.Convert(err).Message() != "mutex: session is expired" {
		t.Errorf("the call ended with %v, and not with etcd's error", err)
	}
}

// withdrawnWaiter returns a paused call, whose key a later call with its lease has withdrawn. The key l/holder is ahead.
func withdrawnWaiter(t *testing.T, c *local.Cluster) (key string, resume func() error) {
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	req := lockRequest(t, cli)
	waiting, giveUp := context.WithCancel(echoing(ctx))
	earlier, later := pauseAfterJoin(echoing(ctx), t, conn, req), pauseAfterJoin(waiting, t, conn, req)
	giveUp()
	if err := later(); status.Code(err) != codes.Canceled {
		t.Fatalf("the later call ended with %v", err)
	}
	awaitContenders(t, cli, 1)
	return fmt.Sprintf("l/%x", req.Lease), earlier
}

func TestAWaiterOutlastsAWithdrawalButNoDeleteAfterIt(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]struct {
		meanwhile func(cli *clientv3.Client, key string) error
		locks     bool
	}{
		"a compaction": {locks: true, meanwhile: func(cli *clientv3.Client, _ string) error {
			later, err := cli.Put(patient(t), "later", "")
			must(t, err)
			return failure(cli.Compact(patient(t), later.Header.Revision))
		}},
		"an Unlock that finds no key": {meanwhile: func(cli *clientv3.Client, key string) error { return failure(cli.Delete(patient(t), key)) }},
		"the deletion of its line": {meanwhile: func(cli *clientv3.Client, _ string) error {
			return failure(cli.Delete(patient(t), "l/", clientv3.WithPrefix()))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, 1)
			cli := connect(t, c.Endpoints()...)
			key, resume := withdrawnWaiter(t, c)
			must(t, each.meanwhile(cli, key))
			must(t, failure(cli.Delete(patient(t), "l/holder")))
			if err := resume(); each.locks {
				must(t, err)
			} else {
				requireExpired(t, err)
			}
		})
	}
}

func TestAnEvictedWaiterOutlastsAnEarlierCallThatGivesUp(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	req := lockRequest(t, cli)
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	earlier, later := pauseAfterJoin(waiting, t, conn, req), pauseAfterJoin(ctx, t, conn, req)
	must(t, failure(cli.Delete(ctx, "l/holder")))
	awaitContenders(t, cli, 0)
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	ended := make(chan error, 1)
	go func() { ended <- earlier() }()
	awaitContenders(t, cli, 2)
	giveUp()
	<-ended
	awaitContenders(t, cli, 1)
	must(t, failure(cli.Delete(ctx, "l/holder")))
	must(t, later())
}

func TestAnEvictedWaiterWhoseTokenHasExpiredLearnsThatItsLeaseEnded(t *testing.T) {
	t.Parallel()
	err := lockWithLateClaim(t, func(cli *clientv3.Client, req *v3lockpb.LockRequest) error {
		must(t, failure(v3lockpb.NewLockClient(connectGRPC(t, cli.Endpoints()[0])).Lock(patient(t), req)))
		return failure(cli.Revoke(patient(t), clientv3.LeaseID(req.Lease)))
	})
	requireExpired(t, err)
}

// A linklessRelay turns one step away, as a relay does that has lost its links.
type linklessRelay struct {
	grpc.ClientConnInterface
	passes int // before that step
}

func (c *linklessRelay) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	if c.passes--; c.passes == -1 {
		return status.Error(codes.Unavailable, "there is no connection available")
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}

func TestAWaiterOutlastsAStepThatIsTurnedAway(t *testing.T) {
	t.Parallel()
	// The steps of a waiter are a look and a claim. An evicted waiter's are a look, a question and a write.
	for evicted, steps := range map[bool]int{false: 2, true: 3} {
		for step := range steps {
			t.Run(fmt.Sprintf("evicted=%t,step=%d", evicted, step), func(t *testing.T) {
				t.Parallel()
				c := localtest.Start(t, 1)
				ctx, cli := patient(t), connect(t, c.Endpoints()...)
				must(t, failure(cli.Put(ctx, "l/holder", "")))
				relay := &linklessRelay{connectGRPC(t, c.Endpoints()[0]), -1}
				resume := pauseAfterJoin(ctx, t, relay, lockRequest(t, cli))
				must(t, failure(cli.Delete(ctx, "l/holder")))
				if relay.passes = step; evicted {
					awaitContenders(t, cli, 0)
				}
				if must(t, resume()); relay.passes >= 0 {
					t.Error("no step was turned away")
				}
			})
		}
	}
}

func TestWaitersAtAFrozenRelayOutlastARestartOfEveryReplica(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3)
	relay, err := c.StartRelay("relay")
	must(t, err)
	t.Cleanup(relay.Close)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	must(t, relay.WaitServing(ctx))
	const waiters, perConnection = 600, 20
	lease, ended := lockRequest(t, cli).Lease, make(chan error, waiters)
	var relayed v3lockpb.LockClient
	for i := range waiters {
		if i%perConnection == 0 {
			relayed = v3lockpb.NewLockClient(connectGRPC(t, relay.Endpoint()))
		}
		name, service := fmt.Sprint("l/", i), relayed
		must(t, failure(cli.Put(ctx, name+"/holder", "")))
		go func() { ended <- failure(service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: lease})) }()
	}
	awaitContenders(t, cli, 2*waiters)
	must(t, relay.Pause())
	for i := range waiters {
		must(t, failure(cli.Delete(ctx, fmt.Sprint("l/", i, "/holder"))))
	}
	for i := range 3 {
		must(t, c.Roll(ctx, i))
	}
	must(t, relay.Resume())
	failures := map[string]int{}
	for range waiters {
		if err := <-ended; err != nil {
			failures[err.Error()]++
		}
	}
	if len(failures) > 0 {
		t.Errorf("calls failed: %v", failures)
	}
}
