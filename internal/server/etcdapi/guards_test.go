package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api/tunnel"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A denyingBackend has users, of whom the caller is none.
type denyingBackend struct{ *fakeBackend }

func (denyingBackend) Submit(c *service.Call) {
	go c.Done(service.Answer{Err: rpctypes.ErrGRPCPermissionDenied})
}

func (b denyingBackend) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	stream := b.fakeBackend.OpenWatch(sink, credential, holder)
	<-b.watches
	go sink.End(rpctypes.ErrGRPCPermissionDenied)
	return stream
}

// B2333. The backend limits a user's rate and audits a denial, so a method that does not ask it has neither.
func TestEveryMethodAsksTheBackendBeforeItServesAnyone(t *testing.T) {
	open := []string{
		grpc_health_v1.Health_Check_FullMethodName, grpc_health_v1.Health_Watch_FullMethodName,
		"/" + tunnel.Service + "/" + tunnel.Method, // which carries the native protocol's commands
	}
	leader := &v3electionpb.LeaderKey{Key: []byte("k")}
	requests := map[string]proto.Message{ // An empty one would be refused for itself.
		pb.KV_RangeStream_FullMethodName:              &pb.RangeRequest{Key: leader.Key},
		v3electionpb.Election_Proclaim_FullMethodName: &v3electionpb.ProclaimRequest{Leader: leader},
		v3electionpb.Election_Resign_FullMethodName:   &v3electionpb.ResignRequest{Leader: leader},
	}
	f := &fixture{fakeBackend: newFakeBackend()}
	f.serve(t, NewServer(denyingBackend{f.fakeBackend}, slog.New(slog.DiscardHandler)))
	conn, methods := f.dial(t), f.server.inquiries.methods
	if len(methods) < 50 {
		t.Fatalf("there are only %d methods", len(methods))
	}
	for name := range methods {
		if slices.Contains(open, name) {
			continue
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, name)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = stream.SendMsg(cmp.Or[proto.Message](requests[name], new(emptypb.Empty))), stream.CloseSend() // RecvMsg has any error.
		if err := stream.RecvMsg(new(emptypb.Empty)); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
}
