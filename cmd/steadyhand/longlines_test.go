package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// crowdLine has one connection wait for the lock "l", which is held, 300 times: more than the smallest budget has room for.
// It returns the error of the first call that ends.
func crowdLine(t *testing.T, cli *clientv3.Client, conn *grpc.ClientConn) error {
	const waiters = 300
	ctx, ended := patient(t), make(chan error, waiters)
	for i := range int64(waiters) {
		req := lockRequest(t, cli)
		go func() { _, err := v3lockpb.NewLockClient(conn).Lock(ctx, req); ended <- err }()
		for joined := false; !joined; {
			if len(ended) > 0 {
				return fmt.Errorf("after %d waiters: %w", i, <-ended)
			}
			line, err := cli.Get(ctx, "l/", clientv3.WithPrefix(), clientv3.WithCountOnly())
			must(t, err)
			joined = line.Count == i+2
		}
	}
	return nil
}

func sessionWith(t *testing.T, cli *clientv3.Client, lease int64) *concurrency.Session {
	session, err := concurrency.NewSession(cli, concurrency.WithLease(clientv3.LeaseID(lease)))
	must(t, err)
	t.Cleanup(session.Orphan)
	return session
}

func startSmall(t *testing.T) (context.Context, *clientv3.Client, *grpc.ClientConn) {
	c := localtest.StartWith(t, local.Config{Replicas: 1, Flags: []string{"--memory-budget=512MiB"}})
	return patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
}

// The waiters give back no room until the holder has let go.
func TestAHolderCanLetGoThoughItsWaitersHaveTakenAllTheRoom(t *testing.T) {
	ctx, cli, conn := startSmall(t)
	lock, election := v3lockpb.NewLockClient(conn), v3electionpb.NewElectionClient(conn)
	won, err := election.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("e")})
	must(t, err)
	held, err := lock.Lock(ctx, lockRequest(t, cli))
	must(t, err)
	t.Log(crowdLine(t, cli, conn))
	_, err = election.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader})
	must(t, err)
	_, err = election.Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader})
	must(t, err)
	_, err = lock.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
}

// A Mutex lets go with a delete or by ending its lease, and its connection's own allowance may be used up too.
func TestAConnectionCanWriteThoughItsWaitersHaveTakenAllTheRoom(t *testing.T) {
	ctx, cli, conn := startSmall(t)
	req := lockRequest(t, cli)
	held, err := v3lockpb.NewLockClient(conn).Lock(ctx, req)
	must(t, err)
	t.Log(crowdLine(t, cli, conn))
	for range 40 { // which take what the waiters have left
		_, err := pb.NewWatchClient(conn).Watch(ctx)
		must(t, err)
	}
	for range 40 {
		_, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		must(t, err)
	}
	// Its padding makes the call cost more than any of those.
	ctx = metadata.AppendToOutgoingContext(ctx, "padding", strings.Repeat("x", 12<<10))
	_, err = pb.NewKVClient(conn).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: held.Key})
	must(t, err)
}

func TestHundredsOfLockCallsCanWaitOnOneConnection(t *testing.T) {
	ctx, cli, conn := startSmall(t)
	_, err := v3lockpb.NewLockClient(conn).Lock(ctx, lockRequest(t, cli))
	must(t, err)
	knownbug.Expect(t, "B264", "REFUSED_STREAM", crowdLine(t, cli, conn))
}

func TestAMutexCanJoinAVeryLongLine(t *testing.T) {
	must(t, joinLineOf(t, "l", 45_000))
	must(t, joinLineOf(t, strings.Repeat("long", 50), 40_000))
}

func TestAMutexCanJoinALineOfAnyLength(t *testing.T) {
	knownbug.Expect(t, "B264", "--max-command-cost", joinLineOf(t, "l", 55_000))
}

func joinLineOf(t *testing.T, name string, contenders int) error {
	ctx, cli, _ := startSmall(t)
	for batch := range contenders / 100 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%s/%08x%08x", name, batch, i), ""))
		}
		_, err := cli.Txn(ctx).Then(puts...).Commit()
		must(t, err)
	}
	err := concurrency.NewMutex(sessionWith(t, cli, lockRequest(t, cli).Lease), name).TryLock(ctx)
	if errors.Is(err, concurrency.ErrLocked) {
		return nil
	}
	return err
}
