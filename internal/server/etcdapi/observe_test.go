package etcdapi

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

var firstLeader = &mvccpb.KeyValue{Key: []byte("e/1"), CreateRevision: 4, ModRevision: 4, Version: 1}

func lineAt(revision int64, head ...*mvccpb.KeyValue) service.Answer {
	return service.Answer{Body: encode(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: revision}, Kvs: head})}
}

// observeFirstLeader returns an observer that has been told of firstLeader at revision 5, and the sink of its watch.
func (f *fixture) observeFirstLeader(t *testing.T) (v3electionpb.Election_ObserveClient, service.WatchSink) {
	observer, err := v3electionpb.NewElectionClient(f.dial(t)).Observe(t.Context(), &v3electionpb.LeaderRequest{Name: []byte("e")})
	if err != nil {
		t.Fatal(err)
	}
	(<-f.calls).Done(lineAt(5, firstLeader))
	if _, err := observer.Recv(); err != nil {
		t.Fatal(err)
	}
	w := <-f.watches
	<-w.requests
	return observer, w.sink
}

func endAsCompacted(sink service.WatchSink) {
	sink.Send(encode(&pb.WatchResponse{Header: new(pb.ResponseHeader), Canceled: true, CompactRevision: 8}), nil)
}

func TestAnObserverThatMayHaveMissedAValueEnds(t *testing.T) {
	for _, leader := range []*mvccpb.KeyValue{
		{Key: []byte("e/1"), CreateRevision: 4, ModRevision: 7, Version: 3},
		{Key: []byte("e/2"), CreateRevision: 7, ModRevision: 7, Version: 1},
	} {
		f := start(t)
		observer, sink := f.observeFirstLeader(t)
		endAsCompacted(sink)
		(<-f.calls).Done(lineAt(9, leader))
		if resp, err := observer.Recv(); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			t.Errorf("got %v, %v", resp, err)
		}
	}
}

func TestAnObserverOfAnUnchangedLeaderOutlastsACompaction(t *testing.T) {
	f := start(t)
	_, sink := f.observeFirstLeader(t)
	endAsCompacted(sink)
	(<-f.calls).Done(lineAt(9, firstLeader))
	if create := (<-(<-f.watches).requests).GetCreateRequest(); create.StartRevision != 10 {
		t.Errorf("it watches %v", create)
	}
}

func TestAnObserverLooksForASuccessorAsOfItsLeadersEnd(t *testing.T) {
	f := start(t)
	_, sink := f.observeFirstLeader(t)
	sink.Send(encode(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 20}, Events: []*mvccpb.Event{
		{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: firstLeader.Key, ModRevision: 7}},
	}}), nil)
	call := <-f.calls
	defer call.Done(lineAt(20))
	var read pb.RangeRequest
	if err := proto.Unmarshal(call.Command.Body, &read); err != nil || read.Revision != 7 {
		t.Errorf("it reads at revision %d: %v", read.Revision, err)
	}
}
