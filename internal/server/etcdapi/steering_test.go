package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// keepAdopting does as a replica does, until the function that it returns is called.
func (f *fixture) keepAdopting(t *testing.T, stance Mode) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var adopting sync.WaitGroup
	f.server.Adopt(stance)
	adopting.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			f.server.Adopt(stance)
		}
	})
	stop = func() { cancel(); adopting.Wait() }
	t.Cleanup(stop)
	return stop
}

func (f *fixture) inLobby() int {
	f.server.mu.Lock()
	defer f.server.mu.Unlock()
	return len(f.server.parkedConns.waiting)
}

func (f *fixture) inLobbyAfterAnyGlimpse() int {
	for deadline := time.Now().Add(time.Second); ; time.Sleep(time.Millisecond) {
		if guests := f.inLobby(); guests > 0 || time.Now().After(deadline) {
			return guests
		}
	}
}

func TestASlowReplicaSendsAwayOnlyThoseWhoHaveSomewhereElse(t *testing.T) {
	healthy, slow := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	slow.answerAll(t, service.Answer{})
	both, alone, plain := stockClient(t, healthy, slow), stockClient(t, slow), pb.NewKVClient(slow.dial(t))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n := 0
	putEverywhere := func() {
		t.Helper()
		n++
		_, bothErr := both.Put(ctx, "k", fmt.Sprint(n))
		_, aloneErr := alone.Put(ctx, "k", fmt.Sprint(n))
		_, plainErr := plain.Put(ctx, new(pb.PutRequest))
		_, localErr := pb.NewKVClient(slow.server.Local()).Put(ctx, new(pb.PutRequest))
		if err := errors.Join(bothErr, aloneErr, plainErr, localErr); err != nil {
			t.Fatal(err)
		}
	}
	for slow.server.Clients() < 3 {
		putEverywhere()
	}
	stop := slow.keepAdopting(t, Slow)
	for slow.inLobby() == 0 || slow.server.Clients() > 2 {
		putEverywhere()
	}
	if _, err := stockClient(t, slow).Put(ctx, "k", "from a newcomer"); err != nil || slow.inLobbyAfterAnyGlimpse() != 1 {
		t.Errorf("%v, with %d in the lobby", err, slow.inLobby())
	}
	stop()
	slow.keepAdopting(t, Welcoming)
	for slow.server.Clients() < 4 {
		putEverywhere()
	}
}

// startCrowded returns a healthy server that tries its clients.
func startCrowded(t *testing.T) *fixture {
	f := start(t, withCrowd(1))
	f.answerAll(t, service.Answer{})
	f.keepAdopting(t, Welcoming)
	return f
}

// putOnceSettled has each client make enough puts to be tried, and returns the errors of those that failed.
func putOnceSettled(t *testing.T, clients []*clientv3.Client) (failures []error) {
	const settled, puts = 4500 * time.Millisecond, 4
	for _, cli := range clients {
		cli.ActiveConnection().Connect()
	}
	time.Sleep(settled)
	for _, cli := range clients {
		for n := range puts {
			if _, err := cli.Put(t.Context(), "k", fmt.Sprint(n)); err != nil {
				failures = append(failures, err)
			}
		}
	}
	return failures
}

// Of so many clients, few may meet the rare bounce that gRPC leaves to them.
const loneClients, fewOfThem = 40, 10

func TestATrialAsARuleCostsALoneClientNoAttempt(t *testing.T) {
	t.Parallel()
	f := startCrowded(t)
	var clients []*clientv3.Client
	for range loneClients {
		clients = append(clients, configuredClient(t, clientv3.Config{MaxUnaryRetries: 1}, f))
	}
	if failures := putOnceSettled(t, clients); len(failures) > fewOfThem {
		t.Errorf("%d puts failed: %v", len(failures), failures[0])
	}
}

func TestAHealthyReplicaFailsNoCallOfACrowd(t *testing.T) {
	t.Parallel()
	first, second := startCrowded(t), startCrowded(t)
	var clients []*clientv3.Client
	for range fewOfThem {
		cli := configuredClient(t, clientv3.Config{MaxUnaryRetries: 1}, first)
		cli.SetEndpoints(first.address, second.address)
		clients = append(clients, cli)
	}
	knownbug.Expect(t, "B126", "no connection available", errors.Join(putOnceSettled(t, clients)...))
}

func configuredClient(t *testing.T, cfg clientv3.Config, f *fixture) *clientv3.Client {
	cfg.Endpoints, cfg.Logger = []string{f.address}, zap.NewNop()
	cli, err := clientv3.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cli.Close() })
	return cli
}

func TestAStarvedReplicaSendsAwayThoseWhoHaveSomewhereElse(t *testing.T) {
	t.Parallel()
	healthy, starved := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	starved.answerAll(t, service.Answer{})
	both, alone := stockClient(t, healthy, starved), stockClient(t, starved)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	starved.keepAdopting(t, Starved)
	for n := 0; starved.inLobby() == 0; n++ {
		_, bothErr := both.Put(ctx, "k", fmt.Sprint(n))
		_, aloneErr := alone.Put(ctx, "k", fmt.Sprint(n))
		if err := errors.Join(bothErr, aloneErr); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := alone.Put(ctx, "k", "still served"); err != nil || starved.inLobbyAfterAnyGlimpse() != 1 {
		t.Errorf("%v, with %d in the lobby", err, starved.inLobby())
	}
}

// Reading a call from each of a crowd takes a starved process seconds.
func TestAStarvedReplicaNeedsNoCallFromACrowdToSendItAway(t *testing.T) {
	t.Parallel()
	healthy, starved := start(t), start(t, withCrowd(1))
	healthy.answerAll(t, service.Answer{})
	starved.answerAll(t, service.Answer{})
	both, alone := stockClient(t, healthy, starved), stockClient(t, starved)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for n := 0; starved.inLobby() == 0; {
		stop := starved.keepAdopting(t, Welcoming)
		for began := time.Now(); time.Since(began) < time.Second; n++ {
			_, bothErr := both.Put(ctx, "k", fmt.Sprint(n))
			_, aloneErr := alone.Put(ctx, "k", fmt.Sprint(n))
			if err := errors.Join(bothErr, aloneErr); err != nil {
				t.Fatal(err)
			}
		}
		stop()
		starved.server.Adopt(Starved)
		<-starved.server.Goodbyes()
		for began := time.Now(); starved.inLobby() == 0 && time.Since(began) < 100*time.Millisecond; {
			time.Sleep(time.Millisecond)
		}
	}
	if _, err := alone.Put(ctx, "k", "still served"); err != nil || starved.inLobbyAfterAnyGlimpse() != 1 {
		t.Errorf("%v, with %d in the lobby", err, starved.inLobby())
	}
}

func TestAStarvedReplicaReadsThoseWhoStayDuringItsGoodbyes(t *testing.T) {
	t.Parallel()
	healthy, starved := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	starved.answerAll(t, service.Answer{})
	both, stays := stockClient(t, healthy, starved), pb.NewKVClient(starved.dial(t))
	if _, err := stays.Put(t.Context(), new(pb.PutRequest)); err != nil {
		t.Fatal(err)
	}
	var unread error
	starved.abandonOnceTried(t, both, func() {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, unread = stays.Put(ctx, new(pb.PutRequest))
	})
	knownbug.Expect(t, "B230", "DeadlineExceeded", unread)
}

// stranded puts a key, and reports if its client is left in the lobby meanwhile.
func (f *fixture) stranded(t *testing.T, cli *clientv3.Client, value string) error {
	done := async(func() (any, error) { return cli.Put(t.Context(), "k", value) })
	for f.inLobby() == 0 {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Millisecond):
		}
	}
	return errors.New("the client's only connection waits in the lobby")
}

// strandsALazyClient reports whether a slow server sends away a client that has no other, and is slow to repeat a put of this value.
func strandsALazyClient(t *testing.T, value string) error {
	f := start(t)
	f.answerAll(t, service.Answer{})
	defer f.keepAdopting(t, Slow)()
	return f.stranded(t, configuredClient(t, clientv3.Config{BackoffWaitBetween: 30 * time.Second}, f), value)
}

func TestAClientThatIsSlowToRepeatACallIsAsARuleNotSentAway(t *testing.T) {
	t.Parallel()
	stranded := 0
	for range loneClients {
		if strandsALazyClient(t, "v") != nil {
			stranded++
		}
	}
	if stranded > fewOfThem {
		t.Errorf("%d of %d were", stranded, loneClients)
	}
}

func TestAClientThatIsSlowToRepeatALargeCallIsNotSentAway(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "B124", "waits in the lobby", strandsALazyClient(t, string(make([]byte, 300_000))))
}

func TestANewcomerDoesNotTakeThePlaceOfOneWhoWasSentAway(t *testing.T) {
	f := start(t)
	f.answerAll(t, service.Answer{})
	f.server.Adopt(Slow)
	f.server.expectBack(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(f.address)), true)
	knownbug.Expect(t, "B66", "waits in the lobby", f.stranded(t, stockClient(t, f), "v"))
}

func TestBeingCutOffFailsNoCallOfAClientThatWouldNotRepeatIt(t *testing.T) {
	f := start(t)
	kv, stock := pb.NewKVClient(f.dial(t)), stockClient(t, f)
	read := async(func() (any, error) { return kv.Range(t.Context(), new(pb.RangeRequest)) })
	call := <-f.calls
	repeated := async(func() (any, error) { return stock.Get(t.Context(), "k") })
	<-f.calls
	f.server.Adopt(CutOff)
	f.server.Adopt(Welcoming)
	(<-f.calls).Done(service.Answer{})
	time.Sleep(50 * time.Millisecond)
	call.Done(service.Answer{})
	if err := errors.Join(<-read, <-repeated); err != nil {
		t.Error(err)
	}
}

func TestAWatchThatIsMovedResumesFromWhereItHadGot(t *testing.T) {
	t.Parallel()
	for _, stance := range []Mode{CutOff, Shedding} {
		f := start(t)
		cli := stockClient(t, f)
		go cli.Watch(t.Context(), "quiet")
		w := <-f.watches
		<-w.requests
		w.sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 5}, Created: true}), nil)
		f.server.Adopt(stance)
		select {
		case <-w.requests:
			w.sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 100}, WatchId: -1}), nil)
			<-w.closed
		case <-w.closed:
		}
		stop := f.keepAdopting(t, Welcoming)
		if from := (<-(<-f.watches).requests).GetCreateRequest().StartRevision; from != 101 {
			t.Errorf("after %v the watch resumes from %d", stance, from)
		}
		stop()
	}
}

func TestStreamsOfRenewalsCostLittleAndHaveRoomOfTheirOwn(t *testing.T) {
	const limit, leases = 4 << 20, 500
	f := start(t, withMemory(defaultMessageBytes, limit))
	f.answerAll(t, service.Answer{})
	conn := f.dial(t)
	for range 2 * limit / handlerBytes { // These never send their requests, and take all the room that there is for calls.
		_, _ = conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, pb.KV_RangeStream_FullMethodName)
	}
	for id := range int64(leases) {
		stream, _ := pb.NewLeaseClient(conn).LeaseKeepAlive(t.Context())
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
		if _, err := stream.Recv(); err != nil {
			t.Fatalf("lease %d: %v", id, err)
		}
	}

	// A connection's own room is enough to wait for a lock.
	f = start(t, withMemory(defaultMessageBytes, 0))
	refused := async(func() (any, error) {
		return v3lockpb.NewLockClient(f.dial(t)).Lock(t.Context(), &v3lockpb.LockRequest{Lease: 1})
	})
	select {
	case call := <-f.calls:
		call.Done(service.Answer{Err: context.Canceled})
		<-refused
	case err := <-refused:
		t.Error(err)
	}
}

// etcd's Go client does not repeat one.
func TestARangeStreamIsNotBounced(t *testing.T) {
	f := start(t)
	f.answerAll(t, service.Answer{Body: encode(rangeOfSize(1))})
	cli := stockClient(t, f)
	for _, stance := range []Mode{Deflecting, CutOff, Slow} {
		f.server.Adopt(stance)
		stream, err := cli.GetStream(t.Context(), "k")
		if err == nil {
			_, err = clientv3.GetStreamToGetResponse(stream)
		}
		if err != nil {
			t.Errorf("%v: %v", stance, err)
		}
	}
}

// waitForLock returns once a call that brought no lease stands second in a line.
func (f *fixture) waitForLock(t *testing.T) <-chan error {
	locked := async(func() (any, error) {
		return v3lockpb.NewLockClient(f.dial(t)).Lock(t.Context(), new(v3lockpb.LockRequest))
	})
	(<-f.calls).Done(service.Answer{Body: encode(&pb.LeaseGrantResponse{ID: 1})})
	created := func(revision int64) *pb.ResponseOp {
		found := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("k"), CreateRevision: revision}}}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}}
	}
	put := &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: new(pb.PutResponse)}}
	for _, step := range [][]*pb.ResponseOp{{created(0)}, {put, created(5), created(2)}, {created(5), created(2)}} {
		(<-f.calls).Done(service.Answer{Body: encode(&pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 5}, Succeeded: true, Responses: step})})
	}
	<-f.watches
	return locked
}

func TestAServerThatStopsLeavesNoWaitersKeyBehind(t *testing.T) {
	f := start(t)
	locked := f.waitForLock(t)
	closed := async(func() (any, error) { f.server.Close(); return nil, <-locked })
	select {
	case call := <-f.calls:
		call.Done(service.Answer{})
		<-closed
	case <-closed:
		t.Error("it stopped without withdrawing the key")
	}
}

func TestAWaiterThatIsSentAwayLeavesNoKeyBehind(t *testing.T) {
	f := start(t)
	locked := f.waitForLock(t)
	f.server.Adopt(Shedding)
	if err := <-locked; status.Code(err) != codes.Unavailable || errors.Is(err, errTryElsewhere) {
		t.Errorf("a call whose repetition would have another key ended with %v", err)
	}
	f.server.Adopt(Welcoming)
	select {
	case call := <-f.calls:
		var txn pb.TxnRequest
		if _ = proto.Unmarshal(call.Command.Body, &txn); txn.Success[0].GetRequestDeleteRange() == nil {
			t.Errorf("then came %v", &txn)
		}
		call.Done(service.Answer{})
	case <-time.After(20 * time.Second):
		t.Error("its key is never withdrawn")
	}
}

func TestAWithdrawalThatFindsNoRoomIsMadeAgain(t *testing.T) {
	f := start(t)
	locked := f.waitForLock(t)
	f.server.Adopt(Shedding)
	<-locked
	f.server.Adopt(Welcoming)
	(<-f.calls).Done(service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
	select {
	case call := <-f.calls:
		call.Done(service.Answer{})
	case <-time.After(20 * time.Second):
		t.Error("the key stays in the line")
	}
}

// With a twentieth of a core, 3,000 goodbyes take about three seconds.
func TestGoodbyesThatTakeSecondsStillGoBeforeNewConnections(t *testing.T) {
	s := &Server{callGate: newUsher(), goodbyes: make(chan struct{})}
	s.callGate.adopt(Starved)
	s.expectBack(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, true)
	synctest.Test(t, func(t *testing.T) {
		s.starvedAt = time.Now()
		if time.Sleep(4 * time.Second); !s.Preoccupied() {
			t.Error("those who were sent away first may come back before the rest have been told")
		}
		if time.Sleep(time.Second); s.Preoccupied() {
			t.Error("new connections wait without end")
		}
		close(s.goodbyes)
		if s.starvedAt = time.Now(); s.Preoccupied() {
			t.Error("new connections wait for nothing")
		}
	})
}

func TestWritesThatWaitedForTheGoodbyesGoBeforeNewConnections(t *testing.T) {
	t.Parallel()
	f := start(t)
	if _, err := healthpb.NewHealthClient(f.dial(t)).Check(t.Context(), new(healthpb.HealthCheckRequest)); err != nil {
		t.Fatal(err)
	}
	s := f.server
	s.callGate.writeBegan()
	began := time.Now()
	s.Adopt(Starved)
	s.expectBack(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, true)
	<-s.Goodbyes()
	s.mu.Lock()
	s.starvedAt = s.starvedAt.Add(-preoccupiedFor) // as if they had taken so long
	s.mu.Unlock()
	if !s.Preoccupied() && time.Since(began) < preoccupiedFor {
		t.Error("those who were sent away come back before the write has had its turn")
	}
	if s.callGate.writeEnded(true); s.Preoccupied() {
		t.Error("new connections wait for nothing")
	}
}
