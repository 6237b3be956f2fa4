package etcdapi

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// observeNobody returns an observer of an election that has no leader, and the sink of its watch.
func (f *fixture) observeNobody(t *testing.T) (v3electionpb.Election_ObserveClient, service.WatchSink) {
	observer, err := v3electionpb.NewElectionClient(f.dial(t)).Observe(t.Context(), &v3electionpb.LeaderRequest{Name: []byte("e")})
	if err != nil {
		t.Fatal(err)
	}
	(<-f.calls).Done(service.Answer{Body: encode(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 5}})})
	w := <-f.watches
	<-w.requests
	return observer, w.sink
}

func TestAnObserverHearsOfALeaderThatCameWhileItsWatchLagged(t *testing.T) {
	f := start(t)
	observer, sink := f.observeNobody(t)
	event := func(kind mvccpb.Event_EventType, key, value string, revision int64) *mvccpb.Event {
		return &mvccpb.Event{Type: kind, Kv: &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), ModRevision: revision}}
	}
	sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 9}, Events: []*mvccpb.Event{
		event(mvccpb.Event_PUT, "e/1", "first", 6),
		event(mvccpb.Event_PUT, "e/2", "a contender's", 7),
		event(mvccpb.Event_DELETE, "e/2", "", 8),
		event(mvccpb.Event_PUT, "e/1", "second", 9),
	}}), nil)
	for i, want := range []string{"first", "second"} {
		resp, err := observer.Recv()
		if err != nil || string(resp.Kv.Value) != want || resp.Header.Revision != int64(6+3*i) {
			t.Fatalf("got %v; want %q: %v", resp, want, err)
		}
	}
}

func TestAnObserverWatchesOnlyItsLeaderOnceThereIsOne(t *testing.T) {
	f := start(t)
	_, sink := f.observeNobody(t)
	sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 6}, Events: []*mvccpb.Event{
		{Kv: &mvccpb.KeyValue{Key: []byte("e/1"), ModRevision: 6}},
	}}), nil)
	select {
	case w := <-f.watches:
		if create := (<-w.requests).GetCreateRequest(); string(create.Key) != "e/1" || len(create.RangeEnd) > 0 {
			t.Errorf("it watches %v", create)
		}
	case <-time.After(time.Minute):
		t.Error("it still watches every contender")
	}
}

func TestAnObserverOfNobodyEndsAtACompactionSinceALeaderMayHaveComeAndGone(t *testing.T) {
	f := start(t)
	observer, sink := f.observeNobody(t)
	sink.Send(encode(&pb.WatchResponse{Header: new(pb.ResponseHeader), Canceled: true, CompactRevision: 8}), nil)
	f.answerAll(t, service.Answer{Body: encode(&pb.RangeResponse{
		Header: &pb.ResponseHeader{Revision: 9}, Kvs: []*mvccpb.KeyValue{{Key: []byte("e/1"), ModRevision: 6}},
	})})
	if _, err := observer.Recv(); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Error(err)
	}
}
