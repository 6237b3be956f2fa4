package etcdapi

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestAnUnreadWatchGivesWayToOneThatIsRead(t *testing.T) {
	const limit, patience = 8 << 20, 12 * time.Second
	f := start(t, withMemory(limit, defaultCallBytes))
	watch := func(bytes int) pb.Watch_WatchClient {
		stream, err := pb.NewWatchClient(f.dial(t)).Watch(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		(<-f.watches).sink.Send(nil, encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: rangeOfSize(bytes).Kvs[0]}}}))
		return stream
	}
	unread := watch(limit)
	if _, err := unread.Header(); err != nil { // It comes once the response has its room.
		t.Fatal(err)
	}
	select {
	case err := <-async(watch(3 << 20).Recv):
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(patience):
		t.Error("a watch that is read still waits for the room of one that has been unread for over 10 s")
	}
}

func TestAnEventWithoutRoomStaysOnTheBackendsAccount(t *testing.T) {
	const limit = 8 << 20
	f := start(t, withMemory(limit, defaultCallBytes))
	f.server.limits.Bytes.Force(share.Holder{Tenant: 1}, limit)
	stream, err := pb.NewWatchClient(f.dial(t)).Watch(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	w := <-f.watches
	w.sink.Send(nil, encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: rangeOfSize(1 << 20).Kvs[0]}}}))
	select {
	case <-async(stream.Header):
	case <-time.After(20 * time.Second):
		t.Fatal("the event waits for room")
	}
	w.sink.End(status.Error(codes.Unavailable, "unread"))
	if <-w.closed; len(w.resumed) > 0 {
		t.Error("the backend was told that an unread event had gone")
	}
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
}
