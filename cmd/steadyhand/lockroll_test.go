package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// contend has impatient callers take turns at the lock "busy" until finish is called. Each repeats its call at the next
// endpoint, with the same lease. It fails the test if two hold the lock, a holder loses its key, or a live lease is called expired.
func contend(t *testing.T, cli *clientv3.Client, endpoints []string) (awaitTurns, finish func()) {
	var services []v3lockpb.LockClient
	for _, endpoint := range endpoints {
		services = append(services, v3lockpb.NewLockClient(connectGRPC(t, endpoint)))
	}
	ctx, stop := context.WithCancel(t.Context())
	var holders, turns atomic.Int32
	hold := func(key []byte) {
		if holders.Add(1) != 1 {
			t.Error("two hold the lock")
		}
		time.Sleep(20 * time.Millisecond)
		if head, err := cli.Get(ctx, "busy/", clientv3.WithFirstCreate()...); err == nil && (len(head.Kvs) == 0 || string(head.Kvs[0].Key) != string(key)) {
			t.Errorf("%s holds the lock, but the line begins with %v", key, head.Kvs)
		}
		holders.Add(-1)
		turns.Add(1)
	}
	var callers sync.WaitGroup
	for at := range 4 {
		callers.Go(func() {
			for ctx.Err() == nil {
				lease, err := cli.Grant(ctx, 600)
				if err != nil {
					continue
				}
				for wait := 10 * time.Millisecond; ctx.Err() == nil; at, wait = at+1, min(2*wait, 5*time.Second) {
					brief, cancel := context.WithTimeout(ctx, wait)
					held, err := services[at%len(services)].Lock(brief, &v3lockpb.LockRequest{Name: []byte("busy"), Lease: int64(lease.ID)})
					if cancel(); err == nil {
						hold(held.Key)
						break
					} else if strings.Contains(err.Error(), "session is expired") {
						t.Errorf("a call with a live lease ended with %v", err)
					}
				}
				for _, err = cli.Revoke(ctx, lease.ID); err != nil && ctx.Err() == nil && !strings.Contains(err.Error(), "not found"); {
					_, err = cli.Revoke(ctx, lease.ID)
				}
			}
		})
	}
	finish = func() {
		stop()
		callers.Wait()
	}
	t.Cleanup(finish)
	return func() {
		t.Helper()
		want := turns.Load() + 10
		eventually(t, func() error {
			if turns.Load() < want {
				return errors.New("the line is stuck")
			}
			return nil
		})
	}, finish
}

// outliveLaterCall returns how a Lock call at one endpoint ends, when a later one with its lease waits at another, and
// either gives up or has its key unlocked.
func outliveLaterCall(t *testing.T, cli *clientv3.Client, earlierAt, laterAt string, unlocks bool) error {
	ctx, req := patient(t), lockRequest(t, cli)
	key := fmt.Sprintf("l/%x", req.Lease)
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	first, second := v3lockpb.NewLockClient(connectGRPC(t, earlierAt)), v3lockpb.NewLockClient(connectGRPC(t, laterAt))
	earlier, later := make(chan error, 1), make(chan error, 1)
	go func() { earlier <- failure(first.Lock(ctx, req)) }()
	awaitWrites(t, cli, req.Lease, 1)
	go func() { later <- failure(second.Lock(waiting, req)) }()
	awaitWrites(t, cli, req.Lease, 2)
	if unlocks {
		must(t, failure(cli.Delete(ctx, key)))
	} else {
		giveUp()
	}
	<-later
	eventually(t, func() error {
		resp, err := cli.Get(ctx, key)
		if err == nil && len(resp.Kvs) > 0 && resp.Kvs[0].Version > 1 {
			err = errors.New("the key has not been withdrawn")
		}
		return err
	})
	must(t, failure(cli.Delete(ctx, "l/holder")))
	err := <-earlier
	must(t, failure(cli.Revoke(ctx, clientv3.LeaseID(req.Lease))))
	return err
}

func TestLinesOutlastARollFromTheLastReleaseAndBackAndTheFinalize(t *testing.T) {
	t.Parallel()
	old, current := localtest.ReleasedBinary(t), localtest.Binary(t)
	c := localtest.StartWith(t, local.Config{Replicas: 3, Binary: old})
	cli, at := connect(t, c.Endpoints()...), c.Endpoints()
	var relays []string
	for _, binary := range []string{old, current} {
		relay, err := c.StartRelay(fmt.Sprint("relay", len(relays)))
		must(t, err)
		t.Cleanup(relay.Close)
		must(t, relay.WaitServing(patient(t)))
		must(t, relay.Install(patient(t), binary))
		relays = append(relays, relay.Endpoint())
	}
	oldRelay, newRelay := relays[0], relays[1]

	// One call at each relay waits from the start to the end.
	parked := make(chan error, len(relays))
	for _, relay := range relays {
		service, req := v3lockpb.NewLockClient(connectGRPC(t, relay)), lockRequest(t, cli)
		req.Name = []byte("parked/" + relay)
		must(t, failure(cli.Put(patient(t), string(req.Name)+"/holder", "")))
		go func() { parked <- failure(service.Lock(t.Context(), req)) }()
	}
	awaitTurns, finish := contend(t, cli, append(c.Endpoints(), relays...))
	roll := func(binary string, replicas ...int) {
		for _, i := range replicas {
			c.Install(i, binary)
			must(t, c.Roll(patient(t), i))
			awaitTurns()
		}
	}
	requireOutlives := func(earlierAt, laterAt string) {
		t.Helper()
		must(t, outliveLaterCall(t, cli, earlierAt, laterAt, false))
		requireExpired(t, outliveLaterCall(t, cli, earlierAt, laterAt, true))
	}
	requireOutlives(newRelay, at[1])
	roll(current, 0)
	requireOutlives(at[0], at[1])
	roll(current, 1, 2)
	roll(old, 2, 1, 0)
	roll(current, 0, 1, 2)
	requireOutlives(at[0], oldRelay)
	mustSay(t, "to 5", "upgrade", "finalize", endpointsFlag(c))
	awaitTurns()
	requireOutlives(at[0], oldRelay)
	requireOutlives(newRelay, at[1])
	must(t, outliveLaterCall(t, cli, oldRelay, newRelay, false))
	finish()
	for _, relay := range relays {
		must(t, failure(cli.Delete(patient(t), "parked/"+relay+"/holder")))
		select {
		case err := <-parked:
			must(t, err)
		case <-patient(t).Done():
			t.Fatalf("the call that waited at %s has not got its turn", relay)
		}
	}
}

// Nothing has recorded that withdrawal, which must not pass for a client's delete once others are recorded.
func TestAWithdrawalFromBeforeVersionFourIsNotTakenForAnExpiredSession(t *testing.T) {
	t.Parallel()
	for _, deletes := range []bool{false, true} {
		c := localtest.StartWith(t, local.Config{Replicas: 1, Binary: localtest.OutdatedBinary(t)})
		key, resume := withdrawnWaiter(t, c)
		c.Install(0, localtest.Binary(t))
		must(t, c.Roll(patient(t), 0))
		awaitStatus(t, c, 0, "at version 4.")
		cli := connect(t, c.Endpoints()...)
		if deletes {
			must(t, failure(cli.Delete(patient(t), key)))
			must(t, failure(cli.Delete(patient(t), "l/holder")))
		}
		if err := resume(); status.Code(err) != codes.Aborted {
			t.Errorf("with deletes=%t, the call ended with %v", deletes, err)
		}
		if deletes {
			awaitContenders(t, cli, 0)
		}
	}
}

func TestAWithdrawalAndAnUnlockAfterItOutlastKillsAndCopies(t *testing.T) {
	t.Parallel()
	for _, unlocks := range []bool{false, true} {
		t.Run(fmt.Sprint("unlocks=", unlocks), func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, 3)
			ctx, cli := patient(t), connect(t, c.Endpoints()...)
			key, resume := withdrawnWaiter(t, c)
			if unlocks {
				must(t, failure(cli.Txn(ctx).Then(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(key)}, nil)).Commit()))
			}
			for i := range 3 {
				c.Kill(i)
			}
			must(t, errors.Join(c.Restart(0), c.Restart(1), c.Restart(2), c.WaitServing(ctx)))
			must(t, errors.Join(c.Wipe(0), c.Restart(0), c.WaitServing(ctx))) // The call's replica
			must(t, failure(cli.Delete(ctx, "l/holder")))
			if err := resume(); unlocks {
				requireExpired(t, err)
			} else {
				must(t, err)
			}
		})
	}
}
