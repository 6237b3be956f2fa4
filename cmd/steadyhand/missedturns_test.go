package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
)

func TestAFrozenRelayKeepsItsHolderAndHoldsUpNoLine(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	relay, err := c.StartRelay("relay")
	must(t, err)
	t.Cleanup(relay.Close)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	must(t, relay.WaitServing(ctx))
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	relayed, turns := v3lockpb.NewLockClient(connectGRPC(t, relay.Endpoint())), make(chan []byte, 4)
	for i := range int64(cap(turns)) {
		req := lockRequest(t, cli)
		go func() {
			held, err := relayed.Lock(ctx, req)
			if err != nil {
				t.Error(err)
			}
			turns <- held.GetKey()
		}()
		awaitContenders(t, cli, i+2)
	}
	unlock := func(key []byte) {
		t.Helper()
		gone, err := cli.Delete(ctx, string(key))
		if must(t, err); gone.Deleted != 1 {
			t.Fatalf("the holder of %s had lost its key", key)
		}
	}
	unlock([]byte("l/holder"))
	first := <-turns
	must(t, relay.Pause())
	time.Sleep(4 * time.Second)
	unlock(first)
	next, err := v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[0])).Lock(ctx, lockRequest(t, cli))
	must(t, err)

	must(t, relay.Resume())
	awaitContenders(t, cli, 4)
	if len(turns) > 0 {
		t.Fatal("two hold the lock")
	}
	unlock(next.Key)
	for range 3 {
		unlock(<-turns)
	}
}

func TestAWaiterWhoseClaimComesTooLateJoinsAgain(t *testing.T) {
	t.Parallel()
	must(t, lockWithLateClaim(t, func(cli *clientv3.Client, _ *v3lockpb.LockRequest) error {
		later, err := cli.Put(patient(t), "later", "")
		must(t, err)
		return failure(cli.Compact(patient(t), later.Header.Revision))
	}))
}

func TestAnEvictedWaiterDoesNotUndoItsCallersUnlock(t *testing.T) {
	t.Parallel()
	if lockWithLateClaim(t, func(cli *clientv3.Client, req *v3lockpb.LockRequest) error {
		return failure(v3lockpb.NewLockClient(connectGRPC(t, cli.Endpoints()[0])).Unlock(patient(t), &v3lockpb.UnlockRequest{Key: fmt.Appendf(nil, "l/%x", req.Lease)}))
	}) == nil {
		t.Error("it took the lock")
	}
}

func TestAnEvictedWaiterDoesNotUndoTheDeletionOfItsLine(t *testing.T) {
	t.Parallel()
	if lockWithLateClaim(t, func(cli *clientv3.Client, _ *v3lockpb.LockRequest) error {
		return failure(cli.Delete(patient(t), "l/", clientv3.WithPrefix()))
	}) == nil {
		t.Error("it took the lock")
	}
}

func TestAnEvictedWaiterDoesNotJoinWithANewLeaseOfItsID(t *testing.T) {
	t.Parallel()
	if lockWithLateClaim(t, func(cli *clientv3.Client, req *v3lockpb.LockRequest) error {
		must(t, failure(cli.Revoke(patient(t), clientv3.LeaseID(req.Lease))))
		return failure(clientv3.RetryLeaseClient(cli).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: req.Lease, TTL: 3600}))
	}) == nil {
		t.Error("it took the lock")
	}
}

func TestAnEvictedWaiterSharesTheKeyOfItsRetry(t *testing.T) {
	t.Parallel()
	var reader *clientv3.Client
	var retry *v3electionpb.CampaignResponse
	must(t, lockWithLateClaim(t, func(cli *clientv3.Client, req *v3lockpb.LockRequest) (err error) {
		reader = cli
		retry, err = v3electionpb.NewElectionClient(connectGRPC(t, cli.Endpoints()[0])).Campaign(patient(t),
			&v3electionpb.CampaignRequest{Name: req.Name, Lease: req.Lease, Value: []byte("newer")})
		return err
	}))
	line, err := reader.Get(patient(t), "l/", clientv3.WithPrefix())
	if must(t, err); len(line.Kvs) != 1 || line.Kvs[0].CreateRevision != retry.Leader.Rev || string(line.Kvs[0].Value) != "newer" {
		t.Errorf("the retry had %v, and the line is %v", retry.Leader, line.Kvs)
	}
}

// pauseAfterJoin starts a call without an echo, and returns once that has written its key. Resume waits for its end.
func pauseAfterJoin(ctx context.Context, t *testing.T, conn grpc.ClientConnInterface, req *v3lockpb.LockRequest) (resume func() error) {
	now, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: req.Name})
	must(t, err)
	stopped, resumed := make(chan error, 1), make(chan struct{})
	server := locks.New(&heldUpCall{conn, 2, func() {
		stopped <- nil
		<-resumed
	}})
	server.Revision = now.Header.GetRevision // So it joins however slow its first read is.
	go func() { stopped <- failure(server.Lock(ctx, req)) }()
	must(t, <-stopped)
	return func() error {
		close(resumed)
		return <-stopped
	}
}

func TestAnEvictedWaiterLearnsThatItsLeaseEndedAfterARetry(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	req := lockRequest(t, cli)
	resume := pauseAfterJoin(ctx, t, conn, req)
	must(t, failure(cli.Delete(ctx, "l/holder")))
	awaitContenders(t, cli, 0)
	must(t, failure(v3lockpb.NewLockClient(conn).Lock(ctx, req)))
	must(t, failure(cli.Revoke(ctx, clientv3.LeaseID(req.Lease))))
	if err := resume(); err == nil || !strings.Contains(err.Error(), "session is expired") {
		t.Errorf("the first call ended with %v", err)
	}
}

func TestTwoCallsWithOneLeaseOutlastTheEvictionOfTheirKey(t *testing.T) {
	t.Parallel()
	for name, order := range map[string][]int{"the earlier goes on first": {0, 1}, "the later does": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, 1)
			ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
			must(t, failure(cli.Put(ctx, "l/holder", "")))
			req := lockRequest(t, cli)
			resume := []func() error{pauseAfterJoin(ctx, t, conn, req), pauseAfterJoin(ctx, t, conn, req)}
			must(t, failure(cli.Delete(ctx, "l/holder")))
			awaitContenders(t, cli, 0)
			for _, i := range order {
				if err := resume[i](); err != nil {
					t.Errorf("call %d: %v", i, err)
				}
			}
			awaitContenders(t, cli, 1)
		})
	}
}

func TestACallGetsItsTurnHoweverOftenOthersWithItsLeaseGetTheirs(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	req := lockRequest(t, cli)
	const lastStep = 10
	step := 0
	anotherCall := func() {
		step++
		must(t, failure(v3lockpb.NewLockClient(conn).Lock(ctx, req)))
	}
	anotherCall()
	var overtaken grpc.ClientConnInterface = conn
	for before := 2; before <= lastStep; before++ { // each that follows its join
		overtaken = &heldUpCall{overtaken, before, anotherCall}
	}
	if must(t, failure(locks.New(overtaken).Lock(ctx, req))); step == lastStep {
		t.Error("it had its turn only once the others had stopped")
	}
}

// lockWithLateClaim makes a call without an echo, whose steps are a read, the join, a look at the line, and the claim.
func lockWithLateClaim(t *testing.T, meanwhile func(*clientv3.Client, *v3lockpb.LockRequest) error) error {
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	req, evicted := lockRequest(t, cli), false
	freed := &heldUpCall{connectGRPC(t, c.Endpoints()[0]), 2, func() { must(t, failure(cli.Delete(ctx, "l/holder"))) }}
	late := &heldUpCall{freed, 3, func() {
		awaitContenders(t, cli, 0)
		evicted = true
		must(t, meanwhile(cli, req))
	}}
	_, err := locks.New(&expiringCall{late, fmt.Appendf(nil, "l/%x", req.Lease), &evicted}).Lock(ctx, req)
	if !evicted {
		t.Error("it made no claim")
	}
	return err
}

// An expiringCall refuses the steps that a relay could not make once its caller's JWT had expired.
type expiringCall struct {
	grpc.ClientConnInterface
	key     []byte
	expired *bool
}

func (c *expiringCall) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	body, _ := proto.Marshal(req.(proto.Message))
	if *c.expired && !service.MayOutlastToken(&api.Command{Op: api.Op_OP_TXN, Body: body}, api.ScopeOf(c.key)) {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}
