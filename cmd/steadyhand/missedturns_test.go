package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
	var err error
	if lockWithLateClaim(t, func(cli *clientv3.Client, _ *v3lockpb.LockRequest) error {
		return failure(cli.Delete(patient(t), "l/", clientv3.WithPrefix()))
	}) == nil {
		err = errors.New("it took the lock")
	}
	knownbug.Expect(t, "B140", "took the lock", err)
}

func TestAnEvictedWaiterLeavesItsRetryAlone(t *testing.T) {
	t.Parallel()
	err := lockWithLateClaim(t, func(cli *clientv3.Client, req *v3lockpb.LockRequest) error {
		return failure(v3lockpb.NewLockClient(connectGRPC(t, cli.Endpoints()[0])).Lock(patient(t), req))
	})
	if status.Code(err) != codes.Aborted {
		t.Errorf("it ended with %v", err)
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
