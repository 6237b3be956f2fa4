package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
)

func TestAWaiterWhoseCredentialIsVoidedLeavesNoKey(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t, 1, "--relay-cert-cn", "relay"), patient(t)
	s.do(s.root.UserAdd(ctx, "waiter", "secret"))
	s.do(s.root.Put(ctx, "l/holder", ""))
	for _, endpoint := range []string{s.Endpoints()[0], s.startRelay("relay")} {
		for _, void := range []func(){
			func() { s.do(s.root.UserChangePassword(ctx, "waiter", "secret")) },
			func() { s.do(s.root.UserRevokeRole(ctx, "waiter", "root")) },
		} {
			s.do(s.root.UserGrantRole(ctx, "waiter", "root"))
			cli := s.connect(clientv3.New, clientv3.Config{Endpoints: []string{endpoint}, TLS: s.guest, Username: "waiter", Password: "secret"})
			req, ended := lockRequest(t, cli), make(chan error)
			waiting, giveUp := context.WithCancel(ctx)
			go func() { ended <- failure(v3lockpb.NewLockClient(cli.ActiveConnection()).Lock(waiting, req)) }()
			awaitContenders(t, s.root, 2)
			void()
			giveUp()
			<-ended
			awaitContenders(t, s.root, 1)
		}
	}
}

func TestACallWhoseWriteIsNeverAnsweredCannotReleaseItsRetrysLock(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	req, slow, ended := lockRequest(t, cli), newLateWrite(lostAnswer{conn}, 0), make(chan error)
	go func() { ended <- failure(locks.New(slow).Lock(ctx, req)) }()
	<-slow.arrived
	must(t, failure(v3lockpb.NewLockClient(conn).Lock(ctx, req)))
	close(slow.release)
	if err := <-ended; !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Errorf("the first call ended with %v", err)
	}
	awaitContenders(t, cli, 1)
}

func TestAWaiterWhoseReplicaIsKilledLeavesNoKey(t *testing.T) {
	t.Parallel()
	cli, _ := killWaiter(t, func(conn *grpc.ClientConn, req *v3lockpb.LockRequest) error {
		return failure(v3lockpb.NewLockClient(conn).Lock(patient(t), req))
	})
	must(t, lockSoon(t, cli))
}

// To the cluster, this candidate is just like one that has left for good. So neither's key may go.
func TestACandidateWhoseReplicaIsKilledCanLeadByARead(t *testing.T) {
	t.Parallel()
	cli, lease := killWaiter(t, func(conn *grpc.ClientConn, req *v3lockpb.LockRequest) error {
		return failure(v3electionpb.NewElectionClient(conn).Campaign(patient(t), &v3electionpb.CampaignRequest{Name: req.Name, Lease: req.Lease}))
	})
	line, err := cli.Get(patient(t), "l/", clientv3.WithFirstCreate()...) // as concurrency.Election.Leader does
	if must(t, err); len(line.Kvs) != 1 || line.Kvs[0].Lease != lease {
		t.Fatalf("the candidate does not lead: %v", line.Kvs)
	}
	if err := lockSoon(t, cli); status.Code(err) != codes.DeadlineExceeded {
		t.Fatalf("while it leads, a rival's call ended with %v", err)
	}
	leader := &v3electionpb.LeaderKey{Key: line.Kvs[0].Key, Rev: line.Kvs[0].CreateRevision}
	must(t, failure(v3electionpb.NewElectionClient(cli.ActiveConnection()).Resign(patient(t), &v3electionpb.ResignRequest{Leader: leader})))
	must(t, lockSoon(t, cli))
}

// A server that lives gives up a failed Campaign's place, however late. So to lead by a read is safe only after a write.
func TestAProclaimKeepsTheKeyOfACampaignThatHasFailed(t *testing.T) {
	t.Parallel()
	for proclaims, keysLeft := range map[bool]int64{false: 0, true: 1} {
		c := localtest.Start(t, 1)
		ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
		must(t, failure(cli.Put(ctx, "l/holder", "")))
		req := lockRequest(t, cli)
		waiting, giveUp := context.WithCancel(echoing(ctx))
		server := locks.New(&heldUpCall{conn, 2, func() {
			giveUp()
			must(t, failure(cli.Delete(ctx, "l/holder")))
			head, err := v3electionpb.NewElectionClient(conn).Leader(ctx, &v3electionpb.LeaderRequest{Name: req.Name})
			if must(t, err); proclaims {
				leader := &v3electionpb.LeaderKey{Key: head.Kv.Key, Rev: head.Kv.CreateRevision, Lease: req.Lease}
				must(t, failure(v3electionpb.NewElectionClient(conn).Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: leader})))
			}
		}})
		if _, err := server.Campaign(waiting, &v3electionpb.CampaignRequest{Name: req.Name, Lease: req.Lease}); status.Code(err) != codes.Canceled {
			t.Fatalf("the call ended with %v", err)
		}
		awaitContenders(t, cli, keysLeft)
	}
}

// killWaiter kills the replica of a waiting call, and then frees its line. It returns a client of the others, and the call's lease.
func killWaiter(t *testing.T, wait func(*grpc.ClientConn, *v3lockpb.LockRequest) error) (_ *clientv3.Client, lease int64) {
	c := localtest.Start(t, 3)
	ctx, cli := patient(t), connect(t, c.Endpoints()[1:]...)
	doomed := connectGRPC(t, c.Endpoints()[0])
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	req, ended := lockRequest(t, cli), make(chan error)
	go func() { ended <- wait(doomed, req) }()
	awaitContenders(t, cli, 2)
	c.Kill(0)
	<-ended
	must(t, failure(cli.Delete(ctx, "l/holder")))
	return cli, req.Lease
}

// lockSoon waits for the lock for twice as long as a key may miss its turn.
func lockSoon(t *testing.T, cli *clientv3.Client) error {
	next := lockRequest(t, cli)
	brief, cancel := context.WithTimeout(patient(t), 6*time.Second)
	defer cancel()
	return failure(v3lockpb.NewLockClient(connectGRPC(t, cli.Endpoints()[0])).Lock(brief, next))
}

// A heldUpCall runs a function before one of a call's steps, and then takes as long as a fault of the network would.
type heldUpCall struct {
	grpc.ClientConnInterface
	before    int
	meanwhile func()
}

func (c *heldUpCall) Invoke(ctx context.Context, method string, req, resp any, opts ...grpc.CallOption) error {
	if c.before--; c.before == -1 {
		c.meanwhile()
		time.Sleep(300 * time.Millisecond)
	}
	return c.ClientConnInterface.Invoke(ctx, method, req, resp, opts...)
}

func TestACampaignThatWasHeldUpLeavesWhatItsCallerHasDoneSince(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	ctx, cli, conn := patient(t), connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	service := v3electionpb.NewElectionClient(conn)
	for name, late := range map[string]struct {
		before                 int
		echo, retries, resigns bool
		want                   string
	}{
		"its read, until a Proclaim":             {retries: true, want: "new"},
		"its read, until a Resign":               {retries: true, resigns: true},
		"its write, until a Resign":              {before: 1, retries: true, resigns: true},
		"with an echo, its read":                 {echo: true, retries: true, resigns: true},
		"with an echo, its write":                {before: 1, echo: true, retries: true, resigns: true},
		"with an echo, and no retry":             {before: 1, echo: true},
		"its read, for a caller who still waits": {want: "old"},
	} {
		req := &v3electionpb.CampaignRequest{Name: []byte("l"), Lease: lockRequest(t, cli).Lease, Value: []byte("old")}
		call, hearOfDeparture := context.WithCancel(ctx)
		departed := false
		if late.echo {
			call = locks.WithEcho(call, func() <-chan struct{} {
				answer := make(chan struct{})
				if close(answer); departed {
					hearOfDeparture()
				}
				return answer
			})
		}
		_, _ = locks.New(&heldUpCall{conn, late.before, func() {
			if departed = true; !late.retries {
				return
			}
			won, err := service.Campaign(ctx, req)
			must(t, err)
			must(t, failure(service.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("new")})))
			if late.resigns {
				must(t, failure(service.Resign(ctx, &v3electionpb.ResignRequest{Leader: won.Leader})))
			}
		}}).Campaign(call, req)
		hearOfDeparture()
		left, err := cli.Delete(ctx, "l/", clientv3.WithPrefix(), clientv3.WithPrevKV())
		must(t, err)
		var value string
		for _, kv := range left.PrevKvs {
			value = string(kv.Value)
		}
		if value != late.want {
			t.Errorf("%s: it left %q, want %q", name, value, late.want)
		}
	}
}

// The request is held up before it arrives, so the call looks new.
func TestALockRequestThatArrivesAheadOfItsCancellationLeavesNoKey(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	cli, conn := connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	call, hearOfDeparture := context.WithCancel(patient(t))
	defer hearOfDeparture()
	call = locks.WithEcho(call, func() <-chan struct{} { hearOfDeparture(); return nil })
	for _, call := range []context.Context{call, locks.WithHangUpCheck(patient(t), func() bool { return true })} {
		_, _ = locks.New(conn).Lock(call, lockRequest(t, cli))
		left, err := cli.Delete(patient(t), "l/", clientv3.WithPrefix())
		if must(t, err); left.Deleted > 0 {
			t.Error("a caller who had left was given the lock")
		}
	}
}

func TestAWaiterThatCannotHearItsCallerDoesNotJoinAgain(t *testing.T) {
	t.Parallel()
	requireNoSecondJoin(patient(t), t)
	requireNoSecondJoin(locks.WithProxy(echoing(patient(t))), t)
}

// echoing is the context of a call whose client answers every PING at once.
func echoing(ctx context.Context) context.Context {
	answered := make(chan struct{})
	close(answered)
	return locks.WithEcho(ctx, func() <-chan struct{} { return answered })
}

func requireNoSecondJoin(ctx context.Context, t *testing.T) {
	c := localtest.Start(t, 1)
	cli := connect(t, c.Endpoints()...)
	service, req, ended := locks.New(connectGRPC(t, c.Endpoints()[0])), lockRequest(t, cli), make(chan error, 2)
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	go func() { ended <- failure(service.Lock(ctx, req)) }()
	awaitWrites(t, cli, req.Lease, 1)
	retry, giveUp := context.WithCancel(echoing(ctx)) // Without an echo, it would not write once it had been held up.
	withdrawn := make(chan error)
	go func() { withdrawn <- failure(service.Lock(retry, req)) }()
	awaitWrites(t, cli, req.Lease, 2)
	giveUp()
	<-withdrawn
	must(t, failure(cli.Delete(ctx, "l/holder")))
	if err := <-ended; status.Code(err) != codes.Aborted {
		t.Errorf("the first call ended with %v", err)
	}
}
