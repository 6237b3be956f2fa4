package etcdapi

import (
	"bytes"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestHealthWatchesCannotKeepRequestsBeyondTheLimit(t *testing.T) {
	const limit, length = 16 << 20, 256 << 10
	f := start(t, withMemory(limit, defaultCallBytes))
	health, kept := healthpb.NewHealthClient(f.dial(t)), 0
	for range 2 * limit / length {
		stream, err := health.Watch(t.Context(), &healthpb.HealthCheckRequest{Service: string(make([]byte, length))})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := stream.Recv(); err == nil {
			kept += length
		}
	}
	if kept == 0 || kept > limit {
		t.Errorf("%d bytes are kept, with a limit of %d", kept, limit)
	}
}

func TestARequestOfEndlessFieldsIsNotDecoded(t *testing.T) {
	f := start(t)
	stream, err := f.dial(t).NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, pb.Watch_Watch_FullMethodName)
	if err != nil {
		t.Fatal(err)
	}
	request := new(emptypb.Empty)
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{1<<3 | 2, 0, 2<<3 | 2, 0}, 1000))
	_ = stream.SendMsg(request)
	watch := <-f.watches
	select {
	case <-watch.requests:
		t.Error("it was decoded")
	case <-watch.closed:
		if err := stream.RecvMsg(request); !errors.Is(err, errTooManyFields) {
			t.Error(err)
		}
	}
}

func TestWatchBacklogsShareALimit(t *testing.T) {
	const limit, streams = 4 << 20, 100
	all, event := &backlogs{limit: share.NewLimit(limit)}, make([]byte, 1<<10)
	fill := func(user uint32) *watchSink {
		sink := &watchSink{sender: newLocalDuplex(nil), backlogs: all, holder: share.Holder{Tenant: share.User(user)}}
		t.Cleanup(sink.close)
		for sink.Send(nil, event) {
		}
		return sink
	}
	t.Cleanup(func() {
		if all.limit.Total() != 0 {
			t.Errorf("%d bytes are left", all.limit.Total())
		}
	})
	held := 0
	var last *watchSink
	for range streams {
		last = fill(1)
		held += last.bytes
	}
	if held > limit+streams*2*backlogStepBytes {
		t.Errorf("%d bytes wait, with a limit of %d", held, limit)
	}
	if other := fill(2); other.bytes < 4*last.bytes {
		t.Errorf("another user's stream is full at %d bytes", other.bytes)
	}
	if !last.release(last.bytes) {
		t.Error("a stream without a share is not resumed once it is empty")
	}
}
