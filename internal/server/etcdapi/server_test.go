package etcdapi

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestCommandPassesThroughAndGainsAHeader(t *testing.T) {
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	req := &pb.PutRequest{Key: []byte("k"), Value: []byte("v")}
	for term := uint64(9); term <= 10; term++ {
		f.update(func(s *service.Status) { s.Term = term })
		go func() {
			c := <-f.calls
			if cmd := c.Command; cmd.Op != api.Op_OP_PUT || cmd.Session != 0 || string(cmd.Body) != string(encode(req)) {
				t.Errorf("submitted %v", cmd)
			}
			c.Done(service.Answer{Body: encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: 5}})})
		}()
		resp, err := kv.Put(t.Context(), req)
		if want := (&pb.ResponseHeader{ClusterId: 7, MemberId: 8, RaftTerm: term, Revision: 5}); !proto.Equal(resp.GetHeader(), want) {
			t.Errorf("Put = %v, %v; want the header %v", resp, err, want)
		}
	}
}

func TestOnlyARefusalIsBounced(t *testing.T) {
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	for _, c := range []struct {
		answer service.Answer
		want   error
	}{
		{service.Answer{Err: api.ErrNotServing, Outcome: service.Refused}, errTryElsewhere},
		{service.Answer{Err: api.ErrNotServing, Outcome: service.Unknown}, api.ErrNotServing},
		{service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused}, rpctypes.ErrGRPCRequestTooManyRequests},
	} {
		done := async(func() (any, error) { return kv.Put(t.Context(), &pb.PutRequest{}) })
		(<-f.calls).Done(c.answer)
		if err := <-done; !errors.Is(err, c.want) {
			t.Errorf("%+v reached the client as %v", c.answer, err)
		}
	}
}

func stockClient(t *testing.T, replicas ...*fixture) *clientv3.Client {
	return dialStockClient(t, replicas)
}

func dialStockClient(t *testing.T, replicas []*fixture, options ...grpc.DialOption) *clientv3.Client {
	cfg := clientv3.Config{Logger: zap.NewNop(), DialOptions: options}
	for _, f := range replicas {
		cfg.Endpoints = append(cfg.Endpoints, f.address)
	}
	cli, err := clientv3.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cli.Close() })
	return cli
}

func TestStockClientRepeatsABouncedWrite(t *testing.T) {
	f := start(t)
	cli := stockClient(t, f)
	done := async(func() (any, error) { return cli.Put(t.Context(), "k", "v") })
	(<-f.calls).Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	select {
	case c := <-f.calls:
		c.Done(service.Answer{})
	case err := <-done:
		t.Fatalf("the client gave up: %v", err)
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestShed(t *testing.T) {
	f, ctx := start(t), t.Context()
	conn := f.dial(t)
	write := async(func() (any, error) { return pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{}) })
	writeCall := <-f.calls
	read := async(func() (any, error) { return pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{}) })
	<-f.calls
	renewals, _ := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1})
	<-f.calls
	watches, _ := pb.NewWatchClient(conn).Watch(ctx)
	watch := <-f.watches
	// A client that never finishes its handshake must not hold up the others.
	mute, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	mute.Read(make([]byte, 1))

	f.server.Adopt(Shedding)
	for name, ended := range map[string]<-chan error{"read": read, "renewals": async(renewals.Recv), "watch": async(watches.Recv)} {
		if err := <-ended; !errors.Is(err, errTryElsewhere) {
			t.Errorf("the %s ended with %v", name, err)
		}
	}
	<-watch.closed
	conn.WaitForStateChange(ctx, connectivity.Ready) // GOAWAY
	writeCall.Done(service.Answer{})
	if err := <-write; err != nil {
		t.Errorf("the write in flight failed: %v", err)
	}
	if _, err := pb.NewMaintenanceClient(f.dial(t)).Status(ctx, &pb.StatusRequest{}); status.Code(err) != codes.Unavailable {
		t.Errorf("a new connection got %v", err)
	}
	f.server.Adopt(Welcoming)
	if _, err := pb.NewMaintenanceClient(f.dial(t)).Status(ctx, &pb.StatusRequest{}); err != nil {
		t.Errorf("after Adopt(Welcoming): %v", err)
	}
}

func TestAWriteCutOffByShedIsNotBounced(t *testing.T) {
	t.Parallel()
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	write := async(func() (any, error) { return kv.Put(t.Context(), &pb.PutRequest{}) })
	<-f.calls
	f.server.Adopt(Shedding)
	if err := <-write; err == nil || errors.Is(err, errTryElsewhere) {
		t.Errorf("a write that may yet be applied ended with %v", err)
	}
}

func TestFlappingFailsNoWrite(t *testing.T) {
	healthy, flapping := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	flapping.answerAll(t, service.Answer{})
	for range 30 {
		flapping.server.Adopt(Welcoming)
		cli := stockClient(t, healthy, flapping)
		var writers sync.WaitGroup
		for i := range 4 {
			writers.Go(func() {
				for n := range 40 {
					if i == 0 && n == 20 {
						flapping.server.Adopt(Shedding)
					}
					if _, err := cli.Put(t.Context(), "k", "v"); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writers.Wait()
	}
}

func TestRenewalsArePipelinedAndAnsweredInOrder(t *testing.T) {
	f := start(t)
	stream, _ := pb.NewLeaseClient(f.dial(t)).LeaseKeepAlive(t.Context())
	const n = 10
	for id := range int64(n) {
		stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
	}
	stream.CloseSend()
	var calls []*service.Call
	for range n {
		calls = append(calls, <-f.calls)
	}
	for _, c := range slices.Backward(calls) {
		var req pb.LeaseKeepAliveRequest
		proto.Unmarshal(c.Command.Body, &req)
		c.Done(service.Answer{Body: encode(&pb.LeaseKeepAliveResponse{ID: req.ID, TTL: 5})})
	}
	for id := range int64(n) {
		if resp, err := stream.Recv(); err != nil || resp.ID != id {
			t.Fatalf("response %d is %v, %v", id, resp, err)
		}
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("after the half-close: %v", err)
	}
}

func TestSlowWatcherFillsItsSinkAndResumes(t *testing.T) {
	f := start(t)
	stream, _ := pb.NewWatchClient(f.dial(t)).Watch(t.Context())
	stream.Send(&pb.WatchRequest{})
	stream.CloseSend()
	w := <-f.watches
	<-w.requests

	filler := encode(&pb.WatchResponse{CancelReason: strings.Repeat("x", 10<<10)})
	sent := int64(0)
	for room := true; room; sent++ {
		if sent > 4*maxWatchBacklogBytes/int64(len(filler)) {
			t.Fatal("the sink has no limit")
		}
		room = w.sink.Send(encode(&pb.WatchResponse{WatchId: sent}), filler)
	}
	for id := range sent {
		if resp, err := stream.Recv(); err != nil || resp.WatchId != id || resp.Header.MemberId != 8 {
			t.Fatalf("response %d: watch %d, %v", id, resp.GetWatchId(), err)
		}
	}
	<-w.resumed
	w.sink.Send(encode(&pb.WatchResponse{Canceled: true}), nil)
	w.sink.End(rpctypes.ErrGRPCStopped)
	if resp, err := stream.Recv(); !resp.GetCanceled() {
		t.Errorf("the response before the end is %v, %v", resp, err)
	}
	if _, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Errorf("the stream ended with %v", err)
	}
	<-w.closed
}

func TestRequireLeader(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.answerAll(t, service.Answer{})
	conn, strict := f.dial(t), clientv3.WithRequireLeader(t.Context())
	stream, _ := pb.NewWatchClient(conn).Watch(strict)
	<-f.watches
	f.update(func(s *service.Status) { s.Leader = 0 })
	if _, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("the watch ended with %v", err)
	}
	if _, err := pb.NewKVClient(conn).Range(strict, &pb.RangeRequest{}); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("a call that requires a leader got %v", err)
	}
	if _, err := pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{}); err != nil {
		t.Errorf("a call that does not got %v", err)
	}
}

func TestAWatchOutlastsALackOfALeaderThatFailsOtherCalls(t *testing.T) {
	t.Parallel()
	f := start(t)
	watches, strict := pb.NewWatchClient(f.dial(t)), clientv3.WithRequireLeader(t.Context())
	old, _ := watches.Watch(strict)
	<-f.watches
	began := time.Now()
	f.update(func(s *service.Status) { s.Leader = 0 })
	<-*f.server.leader.lost.Load()
	reopened, _ := watches.Watch(strict)
	for _, stream := range []pb.Watch_WatchClient{reopened, old} {
		if _, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) || time.Since(began) < 3*time.Second {
			t.Errorf("after %v the stream ended with %v", time.Since(began), err)
		}
	}
}

func TestRenewalsAndLoginsOutlastALackOfALeaderThatFailsOtherCalls(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.answerAll(t, service.Answer{})
	conn, strict := f.dial(t), clientv3.WithRequireLeader(t.Context())
	old, _ := pb.NewLeaseClient(conn).LeaseKeepAlive(strict)
	began := time.Now()
	f.update(func(s *service.Status) { s.Leader = 0 })
	<-*f.server.leader.lost.Load()
	if _, err := pb.NewAuthClient(conn).Authenticate(strict, new(pb.AuthenticateRequest)); err != nil && time.Since(began) < 3*time.Second {
		t.Errorf("after %v a login got %v", time.Since(began), err)
	}
	reopened, _ := pb.NewLeaseClient(conn).LeaseKeepAlive(strict)
	for _, stream := range []pb.Lease_LeaseKeepAliveClient{reopened, old} {
		if _, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) || time.Since(began) < 3*time.Second {
			t.Errorf("after %v the stream ended with %v", time.Since(began), err)
		}
	}
}

func TestBriefLackOfALeaderIsNotReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		b, m := newFakeBackend(), newLeaderMonitor()
		go m.run(ctx, b)
		for i, step := range []struct {
			leader uint64
			lost   bool
		}{{0, false}, {1, false}, {0, false}, {0, true}, {0, true}, {0, true}, {2, false}, {0, false}, {0, true}} {
			b.update(func(s *service.Status) { s.Leader = step.leader })
			time.Sleep(api.LeaderlessGrace * 3 / 4)
			if m.isLost() != step.lost {
				t.Errorf("step %d: lost = %t", i, !step.lost)
			}
		}
	})
}

func TestStatusReportsTroubleOnlyWhenItCannotAnswer(t *testing.T) {
	f := start(t)
	conn := f.dial(t)
	f.update(func(s *service.Status) { s.Members = []service.Member{{Name: "r2", Slow: "disk"}} })
	health, _ := healthpb.NewHealthClient(conn).Watch(t.Context(), &healthpb.HealthCheckRequest{}, grpc.WaitForReady(true))
	if resp, err := pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{}); err != nil || resp.Leader != 8 || len(resp.Errors) > 0 {
		t.Errorf("Status = %v, %v", resp, err)
	}
	if resp, err := health.Recv(); resp.GetStatus() != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("health = %v, %v", resp, err)
	}

	f.update(func(s *service.Status) { s.Leader, s.Waiting = 0, "electing" })
	resp, err := pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{})
	text := strings.Join(resp.GetErrors(), "\n")
	if !strings.Contains(text, "electing") || !strings.Contains(text, "r2 is slow") {
		t.Errorf("Status = %v, %v", resp, err)
	}

	f.update(func(s *service.Status) { s.Serving, s.Waiting = false, "catching up" })
	resp, err = pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{})
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "catching up") {
		t.Errorf("Status = %v, %v", resp, err)
	}
	if resp, err := health.Recv(); resp.GetStatus() != healthpb.HealthCheckResponse_NOT_SERVING {
		t.Errorf("health = %v, %v", resp, err)
	}
}

func TestAMemberListIsCurrentIfAQuorumAnswersAndLocalIfNot(t *testing.T) {
	f := start(t)
	cluster := pb.NewClusterClient(f.dial(t))
	go func() {
		select {
		case read := <-f.calls:
			f.update(func(s *service.Status) { s.Members = []service.Member{{Name: "just added"}} })
			read.Done(service.Answer{})
		case <-t.Context().Done():
		}
	}()
	for _, quorum := range []string{"answers", "is silent"} {
		resp, err := cluster.MemberList(t.Context(), &pb.MemberListRequest{})
		if len(resp.GetMembers()) != 1 {
			t.Errorf("when the quorum %s, MemberList = %v, %v", quorum, resp, err)
		}
	}
}

func TestUnimplementedCallsSaySo(t *testing.T) {
	conn := start(t).dial(t)
	for _, method := range []string{"/etcdserverpb.Auth/NoSuchCall", "/etcdserverpb.Cluster/NoSuchCall"} {
		err := conn.Invoke(t.Context(), method, &pb.StatusRequest{}, &pb.StatusResponse{})
		if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), method+" is not implemented") {
			t.Errorf("%s: %v", method, err)
		}
	}
}

func TestStarvationFailsNoWrite(t *testing.T) {
	healthy, starved := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	cli := stockClient(t, healthy, starved)
	kv := pb.NewKVClient(starved.dial(t))
	submitted := async(func() (any, error) { return kv.Put(t.Context(), &pb.PutRequest{}) })
	call := <-starved.calls
	starved.answerAll(t, service.Answer{})
	var writers sync.WaitGroup
	for i := range 8 {
		writers.Go(func() {
			for n := range 40 {
				if i == 0 && n == 20 {
					starved.server.Adopt(Starved)
				}
				if _, err := cli.Put(t.Context(), "k", "v"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	call.Done(service.Answer{})
	if err := <-submitted; err != nil {
		t.Errorf("the write in flight failed: %v", err)
	}
}

func TestStatusIsAnsweredLocallyWhileShedding(t *testing.T) {
	f := start(t)
	f.server.Adopt(Shedding)
	if _, err := pb.NewMaintenanceClient(f.server.Local()).Status(t.Context(), &pb.StatusRequest{}); err != nil {
		t.Error(err)
	}
}

// Behind a relay, the next page may be read by a replica that is a little behind the last one.
func TestARangeStreamOutlastsAReplicaThatIsBehind(t *testing.T) {
	f := start(t)
	stream, err := pb.NewKVClient(f.dial(t)).RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")})
	if err != nil {
		t.Fatal(err)
	}
	page := func(key string, more bool) service.Answer {
		return service.Answer{Body: encode(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 5}, Kvs: []*mvccpb.KeyValue{{Key: []byte(key)}}, More: more})}
	}
	(<-f.calls).Done(page("a", true))
	go func() {
		for request := new(pb.RangeRequest); ; {
			select {
			case c := <-f.calls:
				if _ = proto.Unmarshal(c.Command.Body, request); request.Serializable || request.Revision != 5 {
					c.Done(service.Answer{Err: rpctypes.ErrGRPCFutureRev})
				} else {
					c.Done(page("b", false))
				}
			case <-t.Context().Done():
				return
			}
		}
	}()
	for _, want := range []string{"a", "b"} {
		if chunk, err := stream.Recv(); err != nil || string(chunk.RangeResponse.Kvs[0].Key) != want {
			t.Fatalf("for %s came %v, %v", want, chunk, err)
		}
	}
}

// Otherwise one client that keeps writing to a full store has everyone else's deletions held.
func TestAWriteThatTheStoreRefusesIsProgress(t *testing.T) {
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	for _, a := range []service.Answer{{Err: rpctypes.ErrGRPCNoSpace}, {Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}} {
		put := async(func() (any, error) { return kv.Put(t.Context(), &pb.PutRequest{}) })
		call := <-f.calls
		f.server.callGate.progressAt.Store(0)
		call.Done(a)
		if <-put; (f.server.callGate.progressAt.Load() != 0) != (a.Outcome == service.Final) {
			t.Errorf("%v is misjudged", a.Err)
		}
	}
}
