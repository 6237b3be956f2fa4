package etcdapi

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/internal/knownbug"
)

func TestAnUnreadWatchGivesWayToOneThatIsRead(t *testing.T) {
	const limit, patience = 8 << 20, 12 * time.Second
	f := start(t)
	f.server.LimitMemory(limit, defaultCallBytes)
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
	var outcome error
	select {
	case err := <-async(watch(3 << 20).Recv):
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(patience):
		outcome = errors.New("a watch that is read still waits for the room of one that has been unread for over 10 s")
	}
	knownbug.Expect(t, "B150", outcome)
}
