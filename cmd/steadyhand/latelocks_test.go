package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
)

// A lateWrite holds back one transaction that puts a key, as a replica does that is cut off.
type lateWrite struct {
	grpc.ClientConnInterface
	before           atomic.Int32 // how many pass first
	arrived, release chan struct{}
}

func newLateWrite(conn grpc.ClientConnInterface, before int32) *lateWrite {
	c := &lateWrite{ClientConnInterface: conn, arrived: make(chan struct{}), release: make(chan struct{})}
	c.before.Store(before)
	return c
}

func (c *lateWrite) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	puts := func(op *pb.RequestOp) bool { return op.GetRequestPut() != nil }
	if txn, ok := req.(*pb.TxnRequest); ok && slices.ContainsFunc(txn.Success, puts) && c.before.Add(-1) == -1 {
		close(c.arrived)
		<-c.release
		ctx = context.WithoutCancel(ctx)
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}

// awaitWrites waits until a contender's key has been written so many times.
func awaitWrites(t *testing.T, cli *clientv3.Client, lease, writes int64) {
	t.Helper()
	eventually(t, func() error {
		resp, err := cli.Get(patient(t), "l/", clientv3.WithPrefix())
		for i := 0; err == nil && i < len(resp.Kvs); i++ {
			if resp.Kvs[i].Lease == lease && resp.Kvs[i].Version >= writes {
				return nil
			}
		}
		return context.DeadlineExceeded
	})
}

func TestALateCampaignCannotUndoItsRetry(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service := v3electionpb.NewElectionClient(conn)
	for _, late := range []struct {
		name           string
		before         int32
		known, resigns bool // that its caller has left; the retry, before the write lands
	}{
		{"the first write", 0, true, false},
		{"the first write, for a caller believed to wait", 0, false, false},
		{"the write at its turn", 1, false, false},
		{"the write at its turn, after the end of that", 1, false, true},
	} {
		held, err := service.Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte("l"), Lease: lockRequest(t, cli).Lease})
		must(t, err)
		req := &v3electionpb.CampaignRequest{Name: []byte("l"), Lease: lockRequest(t, cli).Lease, Value: []byte("starting")}
		slow, ended, won := newLateWrite(conn, late.before), make(chan struct{}), make(chan *v3electionpb.LeaderKey)
		first, abandon := context.WithCancel(ctx)
		go func() { _, _ = locks.New(slow).Campaign(first, req); close(ended) }()
		if late.before == 0 {
			<-slow.arrived
		} else {
			awaitWrites(t, cli, req.Lease, 1)
		}
		if late.known {
			abandon()
		}
		go func() { resp, _ := service.Campaign(ctx, req); won <- resp.GetLeader() }()
		awaitWrites(t, cli, req.Lease, int64(late.before)+1)
		_, err = service.Resign(ctx, &v3electionpb.ResignRequest{Leader: held.Leader})
		must(t, err)
		leader := <-won
		<-slow.arrived
		_, err = service.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte("ready")})
		must(t, err)
		want := []string{"ready"}
		if late.resigns {
			_, err = service.Resign(ctx, &v3electionpb.ResignRequest{Leader: leader})
			must(t, err)
			want = nil
		}
		close(slow.release)
		<-ended
		abandon()
		left, err := cli.Delete(ctx, "l/", clientv3.WithPrefix(), clientv3.WithPrevKV())
		must(t, err)
		var values []string
		for _, kv := range left.PrevKvs {
			values = append(values, string(kv.Value))
		}
		if !slices.Equal(values, want) {
			t.Errorf("%s left %q, want %q", late.name, values, want)
		}
	}
}

func TestALateLockCallDoesNotEvictItsRetry(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service, slow := v3lockpb.NewLockClient(conn), newLateWrite(conn, 0)
	held, err := service.Lock(ctx, lockRequest(t, cli))
	must(t, err)
	req, ended := lockRequest(t, cli), make(chan error, 2)
	first, abandon := context.WithCancel(ctx)
	go func() { _, err := locks.New(slow).Lock(first, req); ended <- err }()
	<-slow.arrived
	abandon()
	retried := make(chan error)
	go func() { _, err := service.Lock(ctx, req); retried <- err }()
	awaitContenders(t, cli, 2)
	close(slow.release)
	<-ended
	_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
	must(t, <-retried)
}

// A lostAnswer lets each transaction that puts a key run, and says that it timed out.
type lostAnswer struct{ grpc.ClientConnInterface }

func (c lostAnswer) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	err := c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
	if txn, ok := req.(*pb.TxnRequest); ok && err == nil && len(txn.Success) > 0 && txn.Success[0].GetRequestPut() != nil {
		return rpctypes.ErrGRPCTimeout
	}
	return err
}

// keyLeftBy returns an error if a call whose write runs, but times out, ends with its key in the line.
func keyLeftBy(t *testing.T, request func(*testing.T, *clientv3.Client) *v3lockpb.LockRequest) error {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	if _, err := locks.New(lostAnswer{conn}).Lock(ctx, request(t, cli)); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Fatalf("the call ended with %v", err)
	}
	line, err := cli.Get(ctx, "l/", clientv3.WithPrefix())
	must(t, err)
	if line.Count > 0 {
		return fmt.Errorf("a call that failed holds the lock, as %s", line.Kvs[0].Key)
	}
	return nil
}

func TestALockCallWithoutALeaseWhoseWriteTimesOutLeavesNoKey(t *testing.T) {
	must(t, keyLeftBy(t, func(*testing.T, *clientv3.Client) *v3lockpb.LockRequest {
		return &v3lockpb.LockRequest{Name: []byte("l")}
	}))
}

func TestALockCallWithALeaseWhoseWriteTimesOutLeavesNoKey(t *testing.T) {
	must(t, keyLeftBy(t, lockRequest))
}

// The outage outlasts both a replica's limit on a call and the service's on a write. It catches some of the calls between their reads and their writes.
func TestLockCallsThatFailInAnOutageLeaveNoKeys(t *testing.T) {
	c := localtest.Start(t, 3)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	leader, err := c.Leader(ctx)
	must(t, err)
	service, lease := v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[leader])), lockRequest(t, cli).Lease
	var names, held atomic.Int64
	var callers sync.WaitGroup
	var paused atomic.Bool
	for range 64 {
		callers.Go(func() {
			for !paused.Load() && ctx.Err() == nil {
				if _, err := service.Lock(ctx, &v3lockpb.LockRequest{Name: fmt.Append(nil, "l/", names.Add(1)), Lease: lease}); err == nil {
					held.Add(1)
				}
			}
		})
	}
	for held.Load() < 200 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	must(t, errors.Join(c.Pause((leader+1)%3), c.Pause((leader+2)%3)))
	paused.Store(true)
	callers.Wait()
	must(t, errors.Join(c.Resume((leader+1)%3), c.Resume((leader+2)%3), c.WaitServing(ctx)))
	awaitContenders(t, cli, held.Load())
}

func TestALateLockCallDoesNotReviveAKeyThatWasUnlocked(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service, slow := v3lockpb.NewLockClient(conn), newLateWrite(conn, 0)
	req, ended := lockRequest(t, cli), make(chan struct{})
	first, abandon := context.WithCancel(ctx)
	go func() { _, _ = locks.New(slow).Lock(first, req); close(ended) }()
	<-slow.arrived
	abandon()
	held, err := service.Lock(ctx, req)
	must(t, err)
	unlocked, err := service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
	close(slow.release)
	<-ended
	now, err := cli.Get(ctx, string(held.Key))
	must(t, err)
	if now.Count > 0 {
		t.Error("the late call's key was not withdrawn")
	}
	if now.Header.Revision != unlocked.Header.Revision {
		t.Error("the key came back for a moment")
	}
}

func TestAReplicaThatStopsWithdrawsOnlyTheWaitersWhoDoNotAskAgain(t *testing.T) {
	c := localtest.Start(t, 3)
	ctx, cli := patient(t), connect(t, c.Endpoints()[1:]...)
	stopping, other := v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[0])), v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[1]))
	_, err := other.Lock(ctx, lockRequest(t, cli))
	must(t, err)
	again, ended := lockRequest(t, cli), make(chan error, 3)
	for i, req := range []*v3lockpb.LockRequest{again, lockRequest(t, cli), {Name: []byte("l")}} {
		go func() { _, err := stopping.Lock(ctx, req); ended <- err }()
		awaitContenders(t, cli, int64(2+i))
	}
	go func() { _, _ = other.Lock(ctx, again) }()
	awaitWrites(t, cli, again.Lease, 2)
	must(t, syscall.Kill(c.PID(0), syscall.SIGTERM))
	for range 3 {
		if err := <-ended; status.Code(err) != codes.Unavailable {
			t.Errorf("a waiter got %v", err)
		}
	}
	awaitContenders(t, cli, 2)
	awaitWrites(t, cli, again.Lease, 2)
	must(t, c.Restart(0)) // or its end would count as a crash
}

// An expiredToken may revoke no lease, as at a relay.
type expiredToken struct{ grpc.ClientConnInterface }

func (c expiredToken) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	if _, ok := req.(*pb.LeaseRevokeRequest); ok {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}

func TestALockCallThatMayNotRevokeItsLeaseWithdrawsItsLateKey(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	slow := newLateWrite(expiredToken{connectGRPC(t, c.Endpoints()[0])}, 0)
	service := locks.New(slow)
	if _, err := service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("l")}); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Fatalf("the call ended with %v", err)
	}
	close(slow.release)
	eventually(t, func() error {
		resp, err := cli.Get(ctx, "l/", clientv3.WithPrefix())
		if err == nil && resp.Header.Revision != 3 {
			err = fmt.Errorf("the key has not come and gone: %v", resp)
		}
		return err
	})
	leases, err := cli.Leases(ctx)
	if must(t, err); len(leases.Leases) == 0 {
		t.Error("the key stayed until its lease ended")
	}
}

// A slowLink keeps what a client sends, once it is told to hold, for the test to pass on.
type slowLink struct {
	net.Conn
	holds atomic.Bool
	held  chan []byte
}

func (l *slowLink) Write(b []byte) (int, error) {
	if !l.holds.Load() {
		return l.Conn.Write(b)
	}
	l.held <- bytes.Clone(b)
	return len(b), nil
}

// A call is given up while its request is on its way, and its retry arrives first by another connection.
func TestALockRequestThatWasGivenUpOnItsWayLeavesItsRetryAlone(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	socket, err := net.Dial("tcp", strings.TrimPrefix(c.Endpoints()[0], "http://"))
	must(t, err)
	link := &slowLink{Conn: socket, held: make(chan []byte, 100)}
	conn, err := grpc.NewClient("passthrough:///slow", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return link, nil }))
	must(t, err)
	defer conn.Close()
	service, slow := v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[0])), v3lockpb.NewLockClient(conn)
	held, err := slow.Lock(ctx, lockRequest(t, cli))
	must(t, err)

	req, ended := lockRequest(t, cli), make(chan error, 1)
	body, err := proto.Marshal(req)
	must(t, err)
	link.holds.Store(true)
	first, abandon := context.WithCancel(ctx)
	go func() { _, err := slow.Lock(first, req); ended <- err }()
	var request []byte
	for !bytes.Contains(request, body) {
		request = append(request, <-link.held...)
	}
	abandon()
	<-ended
	go func() { _, err := service.Lock(ctx, req); ended <- err }()
	awaitWrites(t, cli, req.Lease, 1)

	_, err = socket.Write(request)
	must(t, err)
	time.Sleep(300 * time.Millisecond) // for the request to be served
	_, err = socket.Write(<-link.held)
	must(t, err)
	time.Sleep(100 * time.Millisecond) // for a withdrawal
	_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
	must(t, <-ended)
}

// The earlier call's request is delayed until its retry waits, and the news that its caller has left until it has written.
func TestADelayedLockRequestDoesNotEvictItsRetry(t *testing.T) {
	c := localtest.Start(t, 1)
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	service := v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[0]))
	held, err := service.Lock(ctx, lockRequest(t, cli))
	must(t, err)
	req, retried := lockRequest(t, cli), make(chan error, 1)
	go func() { _, err := service.Lock(ctx, req); retried <- err }()
	awaitWrites(t, cli, req.Lease, 1)
	first, abandon := context.WithCancel(ctx)
	go func() { _, _ = service.Lock(first, req) }()
	awaitWrites(t, cli, req.Lease, 2)
	withdrawal := cli.Watch(ctx, "l/", clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithRev(held.Header.Revision))
	abandon()
	<-withdrawal
	_, err = service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	must(t, err)
	must(t, <-retried)
	awaitWrites(t, cli, req.Lease, 1)
}
