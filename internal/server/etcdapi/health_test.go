package etcdapi

import (
	"context"
	"log/slog"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	passes = healthpb.HealthCheckResponse_SERVING
	fails  = healthpb.HealthCheckResponse_NOT_SERVING
)

// followHealth returns a function that requires the next status of a new watch.
func followHealth(t *testing.T, conn *grpc.ClientConn, name string) (expect func(healthpb.HealthCheckResponse_ServingStatus)) {
	stream, err := healthpb.NewHealthClient(conn).Watch(t.Context(), &healthpb.HealthCheckRequest{Service: name})
	if err != nil {
		t.Fatal(err)
	}
	return func(want healthpb.HealthCheckResponse_ServingStatus) {
		t.Helper()
		if resp, err := stream.Recv(); resp.GetStatus() != want {
			t.Fatalf("the watch of %q gave %v, %v; want %v", name, resp, err, want)
		}
	}
}

func TestOnlyTheNamedHealthServiceFailsAndOnlyOnAVerdict(t *testing.T) {
	f := start(t)
	health := healthpb.NewHealthClient(f.dial(t))
	for stance := Welcoming; stance < Shedding; stance++ {
		f.server.Adopt(stance)
		for name, mayFail := range map[string]bool{"": false, NotSlowService: true} {
			want := passes
			if mayFail && (stance == Slow || stance == Starved) {
				want = fails
			}
			if resp, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: name}); resp.GetStatus() != want {
				t.Errorf("while %v, the check of %q gave %v, %v", stance, name, resp, err)
			}
		}
	}
	if _, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "other"}); status.Code(err) != codes.NotFound {
		t.Errorf("the check of an unknown service gave %v", err)
	}
}

func TestHealthWatchesFollowTheStanceAndTheStatus(t *testing.T) {
	f := start(t)
	conn := f.dial(t)
	unnamed, named := followHealth(t, conn, ""), followHealth(t, conn, NotSlowService)
	followHealth(t, conn, "other")(healthpb.HealthCheckResponse_SERVICE_UNKNOWN)
	unnamed(passes)
	named(passes)
	for _, stance := range []Mode{Slow, Starved} {
		f.server.Adopt(stance)
		named(fails)
		f.server.Adopt(Welcoming)
		named(passes)
	}
	for _, want := range []healthpb.HealthCheckResponse_ServingStatus{fails, passes} {
		f.update(func(s *service.Status) { s.Serving = want == passes })
		unnamed(want)
		named(want)
	}
}

func TestAFailedHealthWatchEndsOnlyTheWatchesThatItsClientHadOpen(t *testing.T) {
	f := start(t)
	watchKeys := func(conn *grpc.ClientConn) (pb.Watch_WatchClient, *fakeWatch) {
		stream, err := pb.NewWatchClient(conn).Watch(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return stream, <-f.watches
	}
	staysOpen := func(which string, stream pb.Watch_WatchClient, source *fakeWatch) {
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}})
		select {
		case <-source.requests:
		case <-source.closed:
			t.Errorf("%s was ended", which)
		}
	}
	asking, other := f.dial(t), f.dial(t)
	named := followHealth(t, asking, NotSlowService)
	named(passes)
	followHealth(t, other, "")(passes)
	moved, _ := watchKeys(asking)
	kept, keptSource := watchKeys(other)

	f.server.Adopt(Slow)
	named(fails)
	if _, err := moved.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the watch ended with %v", err)
	}
	staysOpen("the watch of a client that did not ask", kept, keptSource)
	again, againSource := watchKeys(asking)
	staysOpen("a watch that came back", again, againSource)
}

// locked is a backend with authentication on, to which no caller has logged in.
type locked struct{ *fakeBackend }

func (locked) Tenant([]byte, share.Tenant) share.Tenant { return share.Unauthenticated }

// A fleet's health watches carry no credentials, and a client makes no call where its watch is refused.
func TestHealthWatchesNeedNoneOfTheRoomThatStrangersShare(t *testing.T) {
	f := &fixture{fakeBackend: newFakeBackend()}
	server := NewServer(locked{f.fakeBackend}, slog.New(slog.DiscardHandler))
	server.LimitMemory(defaultMessageBytes, 1)
	f.serve(t, server)
	for range 20 {
		conn := f.dial(t)
		followHealth(t, conn, NotSlowService)(passes)
		ctx, cancel := context.WithCancel(t.Context())
		login := async(func() (*pb.AuthenticateResponse, error) {
			return pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "worker"})
		})
		select {
		case call := <-f.calls:
			call.Done(service.Answer{})
		case err := <-login:
			t.Errorf("a login beside the watch got %v", err)
		}
		cancel()
	}
}
