package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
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

// Unlike a repeated Lock, a Mutex takes the key that it finds without writing it.
func TestAnAbandonedLockCallCannotReleaseAMutexWithItsLease(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service, late := v3lockpb.NewLockClient(conn), lateWithdrawals{conn, make(chan struct{}), make(chan struct{})}
	held, err := service.Lock(ctx, lockRequest(t, cli))
	must(t, err)
	req, ended := lockRequest(t, cli), make(chan struct{})
	first, abandon := context.WithCancel(ctx)
	go func() { _, _ = locks.New(late).Lock(first, req); close(ended) }()
	awaitContenders(t, cli, 2)
	abandon()
	<-late.arrived
	_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)

	session, err := concurrency.NewSession(cli, concurrency.WithLease(clientv3.LeaseID(req.Lease)))
	must(t, err)
	defer session.Close()
	mutex := concurrency.NewMutex(session, "l")
	must(t, mutex.Lock(ctx))
	close(late.release)
	<-ended
	owns, err := cli.Txn(ctx).If(mutex.IsOwner()).Commit()
	if must(t, err); !owns.Succeeded {
		t.Error("the holder's key was deleted")
	}
}

func TestACampaignThatGivesUpLeavesTheLineAfterARefusedProclaim(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	service := v3electionpb.NewElectionClient(connectGRPC(t, c.Endpoints()[0]))
	req := &v3electionpb.CampaignRequest{Name: []byte("l"), Lease: lockRequest(t, cli).Lease}
	former, err := service.Campaign(ctx, req)
	must(t, err)
	_, err = service.Resign(ctx, &v3electionpb.ResignRequest{Leader: former.Leader})
	must(t, err)
	_, err = service.Campaign(ctx, &v3electionpb.CampaignRequest{Name: req.Name, Lease: lockRequest(t, cli).Lease})
	must(t, err)

	again, giveUp := context.WithCancel(ctx)
	go func() { _, _ = service.Campaign(again, req) }()
	awaitContenders(t, cli, 2)
	_, err = service.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: former.Leader})
	if err == nil || !strings.Contains(err.Error(), "not leader") {
		t.Errorf("a former leader's Proclaim: %v", err)
	}
	giveUp()
	awaitContenders(t, cli, 1)
}
