package etcdapi

import (
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// feed sends a new stream's watch events of a size, until it is asked for progress or has lasted for so long.
func feed(w *fakeWatch, valueBytes int, patience time.Duration) (asked bool) {
	<-w.requests
	w.sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 5}, Created: true}), nil)
	events := encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: 6, Value: make([]byte, valueBytes)}}}})
	for overdue := time.After(patience); ; {
		select {
		case <-time.After(50 * time.Millisecond):
			w.sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 6}}), events)
		case <-w.resumed:
		case r := <-w.requests:
			return r.GetProgressRequest() != nil
		case <-overdue:
			return false
		}
	}
}

func TestAWatchWhoseEventsPileUpLeavesASlowReplicaUnlessItKeepsComingBack(t *testing.T) {
	t.Parallel()
	f := start(t)
	go stockClient(t, f).Watch(t.Context(), "busy")
	w := <-f.watches
	f.server.Adopt(Slow)
	for range deflections {
		if !feed(w, backlogStepBytes, 10*time.Second) {
			t.Fatal("the stream of a client that only watches stays")
		}
		w.sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 6}, WatchId: -1}), nil)
		<-w.closed
		w = <-f.watches
	}
	if feed(w, backlogStepBytes, 2*shortestStream) {
		t.Error("a stream that has nowhere else is sent on again")
	}
}

func TestAWatchWithFewEventsStaysAtASlowReplica(t *testing.T) {
	t.Parallel()
	f := start(t)
	go stockClient(t, f).Watch(t.Context(), "quiet")
	w := <-f.watches
	f.server.Adopt(Slow)
	if feed(w, 10, 2*shortestStream) {
		t.Error("the stream is sent on")
	}
}

func TestAWatchWithFewEventsLeavesADistantReplica(t *testing.T) {
	t.Parallel()
	f := start(t)
	go stockClient(t, f).Watch(t.Context(), "quiet")
	w := <-f.watches
	if _, far := f.server.ClientRoundTrips(); far == 0 && runtime.GOOS == "linux" {
		t.Error("the client's round trip is not known")
	}
	f.server.Adopt(Distant)
	if !feed(w, 10, 10*time.Second) {
		t.Error("the stream stays")
	}
}
