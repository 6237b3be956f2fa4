package etcdapi

import (
	"context"
	"log/slog"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestNoSpellingGivesALocksStepsAnIdentity(t *testing.T) {
	f := start(t)
	for _, name := range []string{api.RequestIDKey, "Steadyhand-Request-ID", "\u017fteadyhand-request-id"} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.MD{name: {"me:1:0"}})
		done := async(func() (any, error) {
			return v3lockpb.NewLockClient(f.server.Local()).Lock(ctx, &v3lockpb.LockRequest{Lease: 1})
		})
		call := <-f.calls
		if call.Command.Session != 0 {
			t.Errorf("%q gave the transaction an identity", name)
		}
		call.Done(service.Answer{Err: api.ErrNotServing})
		<-done
	}
}

func TestLocksDoNotTrustAResponsesShape(t *testing.T) {
	f := start(t)
	f.answerAll(t, service.Answer{Body: encode(&pb.TxnResponse{Succeeded: true})})
	conn := f.dial(t)
	_, lockErr := v3lockpb.NewLockClient(conn).Lock(t.Context(), &v3lockpb.LockRequest{Lease: 1})
	_, proclaimErr := v3electionpb.NewElectionClient(conn).Proclaim(t.Context(),
		&v3electionpb.ProclaimRequest{Leader: new(v3electionpb.LeaderKey)})
	for _, err := range []error{lockErr, proclaimErr} {
		if status.Code(err) != codes.Internal || status.Convert(err).Message() == status.Convert(errPanicked).Message() {
			t.Errorf("a response to another request gave %v", err)
		}
	}
}

// A faultyBackend panics on the goroutine of whoever gives it work.
type faultyBackend struct{ *fakeBackend }

type faultyWatch struct{ service.WatchStream }

func (faultyBackend) Submit(*service.Call)   { panic("a fault in Submit") }
func (faultyWatch) Request(*pb.WatchRequest) { panic("a fault in Request") }

func (b faultyBackend) OpenWatch(sink service.WatchSink, credential []byte, h share.Holder) service.WatchStream {
	return faultyWatch{b.fakeBackend.OpenWatch(sink, credential, h)}
}

func exchange(ctx context.Context, conn grpc.ClientConnInterface, name string, req any) error {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(req)
	return stream.RecvMsg(new(pb.PutResponse))
}

func TestAPanicEndsOnlyItsCall(t *testing.T) {
	f := &fixture{fakeBackend: newFakeBackend()}
	f.serve(t, NewServer(faultyBackend{f.fakeBackend}, slog.New(slog.DiscardHandler)))
	ctx := t.Context()
	for _, conn := range []grpc.ClientConnInterface{f.dial(t), f.server.Local()} {
		for i, err := range []error{
			conn.Invoke(ctx, pb.KV_Put_FullMethodName, new(pb.PutRequest), new(pb.PutResponse)),
			conn.Invoke(ctx, pb.KV_Compact_FullMethodName, new(pb.CompactionRequest), new(pb.PutResponse)),
			exchange(ctx, conn, pb.KV_RangeStream_FullMethodName, &pb.RangeRequest{Key: []byte("k")}),
			exchange(ctx, conn, pb.Lease_LeaseKeepAlive_FullMethodName, new(pb.LeaseKeepAliveRequest)),
			exchange(ctx, conn, pb.Watch_Watch_FullMethodName, new(pb.WatchRequest)),
		} {
			if status.Code(err) != codes.Internal {
				t.Errorf("call %d through a %T gave %v", i, conn, err)
			}
		}
	}
}

// The loop that answers a call must survive a panic in the answering, and must not survive its own.
func TestACallbackContainsOnlyItsOwnPanic(t *testing.T) {
	f := start(t)
	conn := f.dial(t)
	done := async(func() (any, error) { return pb.NewKVClient(conn).Put(t.Context(), new(pb.PutRequest)) })
	call := <-f.calls
	defer func() {
		cause, err := recover(), <-done
		if cause != "a fault in apply" || status.Code(err) != codes.Internal {
			t.Errorf("the loop ended with %v, and the call with %v", cause, err)
		}
	}()
	defer call.Done(service.Answer{Err: faultyError{}})
	panic("a fault in apply")
}

type faultyError struct{}

func (faultyError) Error() string { panic("a fault in the callback") }
