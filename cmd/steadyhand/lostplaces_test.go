package main

import (
	"context"
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
	if later() == nil {
		t.Error("the later call took the lock")
	}
	var undone error
	if earlier() == nil {
		undone = errors.New("the earlier call took the lock")
	}
	knownbug.Expect(t, "B1365", "took the lock", undone)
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
	knownbug.Expect(t, "B1365", "Aborted", later())
}

func TestAnEvictedWaiterWhoseTokenHasExpiredLearnsThatItsLeaseEnded(t *testing.T) {
	t.Parallel()
	err := lockWithLateClaim(t, func(cli *clientv3.Client, req *v3lockpb.LockRequest) error {
		must(t, failure(v3lockpb.NewLockClient(connectGRPC(t, cli.Endpoints()[0])).Lock(patient(t), req)))
		return failure(cli.Revoke(patient(t), clientv3.LeaseID(req.Lease)))
	})
	var untold error
	if ending := status.Convert(err); ending.Message() != "mutex: session is expired" {
		untold = fmt.Errorf("it ended with %v", ending)
	}
	knownbug.Expect(t, "B1365", "Aborted", untold)
}

// A linklessRelay turns one step away, as a relay does that has lost its links.
type linklessRelay struct {
	grpc.ClientConnInterface
	refusesNext bool
}

func (c *linklessRelay) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	if c.refusesNext {
		c.refusesNext = false
		return status.Error(codes.Unavailable, "there is no connection available")
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}

func TestAWaiterOutlastsAStepThatIsTurnedAway(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	relay := &linklessRelay{ClientConnInterface: connectGRPC(t, c.Endpoints()[0])}
	resume := pauseAfterJoin(ctx, t, relay, lockRequest(t, cli))
	relay.refusesNext = true
	must(t, failure(cli.Delete(ctx, "l/holder")))
	knownbug.Expect(t, "B1365", "no connection available", resume())
}
