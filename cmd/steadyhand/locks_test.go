package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/etcdapi/locks"
	"github.com/quarrystone/steadyhand/internal/knownbug"
	"github.com/quarrystone/steadyhand/internal/local/localtest"
)

func lockRequest(t *testing.T, cli *clientv3.Client) *v3lockpb.LockRequest {
	lease, err := cli.Grant(patient(t), 600)
	must(t, err)
	return &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(lease.ID)}
}

func awaitContenders(t *testing.T, cli *clientv3.Client, want int64) {
	t.Helper()
	eventually(t, func() error {
		resp, err := cli.Get(patient(t), "l/", clientv3.WithPrefix())
		if err == nil && resp.Count != want {
			err = fmt.Errorf("%d contenders, want %d", resp.Count, want)
		}
		return err
	})
}

// Callers of the service on every replica contend with one that uses the concurrency package,
// while the leader is killed.
func TestALockHasOneHolder(t *testing.T) {
	c := localtest.Start(t, 3)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	leader, err := c.Leader(ctx)
	must(t, err)
	var holders, turns atomic.Int32
	hold := func() {
		if holders.Add(1) != 1 {
			t.Error("two hold the lock")
		}
		if turns.Add(1) == 20 {
			c.Kill(leader)
		}
		_, _ = cli.Get(ctx, "some work")
		holders.Add(-1)
	}
	var services []v3lockpb.LockClient
	for _, endpoint := range c.Endpoints() {
		services = append(services, v3lockpb.NewLockClient(connectGRPC(t, endpoint)))
	}
	var contenders sync.WaitGroup
	for at := range 6 {
		req := lockRequest(t, cli)
		contenders.Go(func() {
			for done := 0; done < 10 && ctx.Err() == nil; at++ {
				if held, err := services[at%3].Lock(ctx, req, grpc.WaitForReady(false)); err == nil {
					hold()
					_, _ = cli.Delete(ctx, string(held.Key))
					done++
				}
			}
		})
	}
	session, err := concurrency.NewSession(cli, concurrency.WithTTL(600))
	must(t, err)
	defer session.Close()
	for mutex := concurrency.NewMutex(session, "l"); turns.Load() < 60 && mutex.Lock(ctx) == nil; {
		hold()
		_ = mutex.Unlock(ctx)
	}
	contenders.Wait()
	must(t, ctx.Err())
}

// lateWithdrawals holds back the transactions that delete, which a contender sends only to withdraw.
type lateWithdrawals struct {
	grpc.ClientConnInterface
	arrived, release chan struct{}
}

func (c lateWithdrawals) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	if txn, ok := req.(*pb.TxnRequest); ok && txn.Success[0].GetRequestDeleteRange() != nil {
		close(c.arrived)
		<-c.release
		ctx = context.WithoutCancel(ctx)
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}

func TestAnAbandonedLockCallCannotUndoItsRetry(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service, late := v3lockpb.NewLockClient(conn), lateWithdrawals{conn, make(chan struct{}), make(chan struct{})}
	held, err := service.Lock(ctx, lockRequest(t, cli))
	must(t, err)

	req, ended := lockRequest(t, cli), make(chan error, 1)
	first, abandon := context.WithCancel(ctx)
	go func() { _, err := locks.New(late).Lock(first, req); ended <- err }()
	awaitContenders(t, cli, 2)
	abandon()
	<-late.arrived
	_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
	_, err = service.Lock(ctx, req)
	must(t, err)
	close(late.release)
	<-ended
	awaitContenders(t, cli, 1)

	// A waiter need not reach the head of the line to learn that its lease has ended.
	req = lockRequest(t, cli)
	go func() { _, err := service.Lock(ctx, req); ended <- err }()
	awaitContenders(t, cli, 2)
	_, err = cli.Revoke(ctx, clientv3.LeaseID(req.Lease))
	must(t, err)
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "session is expired") {
		t.Errorf("a waiter without a lease: %v", err)
	}
}

// abandonLock gives up a call once it has written its key so many times. Its withdrawal lands when withdraw is called.
func abandonLock(t *testing.T, cli *clientv3.Client, conn grpc.ClientConnInterface, req *v3lockpb.LockRequest, writes int64) (withdraw func()) {
	late, ended := lateWithdrawals{conn, make(chan struct{}), make(chan struct{})}, make(chan struct{})
	ctx, abandon := context.WithCancel(patient(t))
	go func() { _, _ = locks.New(late).Lock(ctx, req); close(ended) }()
	awaitWrites(t, cli, req.Lease, writes)
	abandon()
	<-late.arrived
	return func() { close(late.release); <-ended }
}

func sessionWith(t *testing.T, cli *clientv3.Client, lease int64) *concurrency.Session {
	session, err := concurrency.NewSession(cli, concurrency.WithLease(clientv3.LeaseID(lease)))
	must(t, err)
	t.Cleanup(session.Orphan)
	return session
}

// Unlike a repeated Lock, the concurrency package does not ask to write a key that it finds.
func TestAnAbandonedLockCallCannotReleaseAMutexWithItsLease(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service := v3lockpb.NewLockClient(conn)
	for name, take := range map[string]func(*concurrency.Session) error{
		"Lock":     func(s *concurrency.Session) error { return concurrency.NewMutex(s, "l").Lock(ctx) },
		"TryLock":  func(s *concurrency.Session) error { return concurrency.NewMutex(s, "l").TryLock(ctx) },
		"Campaign": func(s *concurrency.Session) error { return concurrency.NewElection(s, "l").Campaign(ctx, "") },
	} {
		for _, taker := range []*clientv3.Client{cli, connectStock(t, c.Endpoints())} {
			held, err := service.Lock(ctx, lockRequest(t, cli))
			must(t, err)
			req := lockRequest(t, cli)
			withdraw := abandonLock(t, cli, conn, req, 1)
			_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
			must(t, err)
			must(t, take(sessionWith(t, taker, req.Lease)))
			withdraw()
			left, err := cli.Delete(ctx, "l/", clientv3.WithPrefix())
			if must(t, err); left.Deleted != 1 {
				t.Errorf("after %s, the holder's key was deleted", name)
			}
		}
	}
}

// The call is served only when the Mutex already waits, and nothing tells it in time that its caller has left.
func TestADelayedLockRequestCannotReleaseAMutexWithItsLease(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service := v3lockpb.NewLockClient(conn)
	held, err := service.Lock(ctx, lockRequest(t, cli))
	must(t, err)
	req, locked := lockRequest(t, cli), make(chan error, 1)
	mutex := concurrency.NewMutex(sessionWith(t, cli, req.Lease), "l")
	go func() { locked <- mutex.Lock(ctx) }()
	awaitWrites(t, cli, req.Lease, 1)
	withdraw := abandonLock(t, cli, conn, req, 2)
	_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
	must(t, <-locked)
	withdraw()
	owns, err := cli.Txn(ctx).If(mutex.IsOwner()).Commit()
	if must(t, err); !owns.Succeeded {
		err = errors.New("the holder's key was deleted")
	}
	knownbug.Expect(t, "B250", err)
}

func TestOnlyAContenderWritesTheKeyThatItFinds(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	lease := lockRequest(t, cli).Lease
	own, leased := fmt.Sprintf("l/%x", lease), clientv3.WithLease(clientv3.LeaseID(lease))
	head := []clientv3.Op{clientv3.OpGet("l/", clientv3.WithFirstCreate()...)}
	for _, txn := range []struct {
		key    string
		more   []clientv3.Op
		writes int64
	}{{own, nil, 1}, {own, head, 1}, {own, []clientv3.Op{clientv3.OpGet(own)}, 0}, {own + "0", nil, 0}} {
		put, err := cli.Put(ctx, txn.key, "old", leased)
		must(t, err)
		resp, err := cli.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(txn.key), "=", 0)).
			Then(append([]clientv3.Op{clientv3.OpPut(txn.key, "new", leased)}, txn.more...)...).
			Else(append([]clientv3.Op{clientv3.OpGet(txn.key)}, txn.more...)...).Commit()
		must(t, err)
		now, err := cli.Get(ctx, txn.key)
		must(t, err)
		kv := now.Kvs[0]
		if len(resp.Responses) != 1+len(txn.more) || kv.ModRevision != put.Header.Revision+txn.writes || string(kv.Value) != "old" || kv.Lease != lease {
			t.Errorf("%v answered %v, and left %v", txn, resp, kv)
		}
		for _, op := range resp.Responses {
			if !proto.Equal(op.GetResponseRange().Kvs[0], kv) {
				t.Errorf("%v read %v, and left %v", txn, op, kv)
			}
		}
	}
}
