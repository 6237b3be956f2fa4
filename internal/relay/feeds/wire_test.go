package feeds

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/routing/watching"
)

func TestAResponseStaysCanonicalUnderAnyID(t *testing.T) {
	header := &pb.ResponseHeader{ClusterId: 1, MemberId: 2, Revision: 300, RaftTerm: 4}
	events := []*mvccpb.Event{
		{Kv: &mvccpb.KeyValue{Key: []byte("a"), CreateRevision: 5, ModRevision: 200}},
		{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: []byte("a"), ModRevision: 201}, PrevKv: &mvccpb.KeyValue{ModRevision: 200}},
	}
	for _, want := range []*pb.WatchResponse{
		{Header: header},
		{Header: header, Events: events},
		{Header: header, WatchId: -7, Fragment: true, Events: events},
		{Header: header, WatchId: -1, Created: true, Canceled: true, CancelReason: "no"},
		{Header: new(pb.ResponseHeader), WatchId: 3, Canceled: true, CompactRevision: 9},
	} {
		encoded, _ := proto.Marshal(want)
		var r response
		if err := r.parse(encoded); err != nil || r.Response != watching.Summarize(want) || r.id != want.WatchId {
			t.Fatalf("%v was read as %+v: %v", want, r, err)
		}
		for _, want.WatchId = range []int64{1000, 0, -1} {
			if canonical, _ := proto.Marshal(want); !bytes.Equal(slices.Concat(r.headFor(want.WatchId), r.events), canonical) {
				t.Errorf("%v became %x", want, r.head)
			}
		}
		if new(response).parse(encoded[:len(encoded)-1]) == nil {
			t.Errorf("%v was accepted without its last byte", want)
		}
	}
}
