package main

import (
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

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

// Its steps are a read, the join, a look at the line, and the claim. It has no echo.
func TestAWaiterWhoseClaimComesTooLateJoinsAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	evicted := false
	unlocks := &heldUpCall{connectGRPC(t, c.Endpoints()[0]), 2, func() { must(t, failure(cli.Delete(ctx, "l/holder"))) }}
	late := &heldUpCall{unlocks, 3, func() { awaitContenders(t, cli, 0); evicted = true }}
	must(t, failure(locks.New(late).Lock(ctx, lockRequest(t, cli))))
	if awaitContenders(t, cli, 1); !evicted {
		t.Error("it made no claim")
	}
}
