package feeds

import (
	"bytes"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

func TestAResponseMayRepeatOnlyWholeEventsOfTheLast(t *testing.T) {
	event := func(revision int64) []byte {
		encoded, _ := proto.Marshal(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte("k"), ModRevision: revision}}}})
		return encoded
	}
	var l link
	take := func(own []byte, repeated int) (r response, err error) {
		encoded, err := l.complete(&api.WatchData{Response: own, RepeatedBytes: uint32(repeated)})
		if err == nil {
			err = r.parseBoth(encoded)
		}
		return r, err
	}
	first, events := header{}.notice(1, 7), slices.Concat(event(6), event(7))
	if _, err := take(slices.Concat(first, events), 0); err != nil {
		t.Fatal(err)
	}
	head := header{}.notice(2, 7)
	for _, own := range [][]byte{nil, event(5)} {
		r, err := take(slices.Concat(head, own), len(events))
		if err != nil || r.id != 2 || r.LastEvent != 7 || !bytes.Equal(r.head, head) || !bytes.Equal(r.events, slices.Concat(own, events)) {
			t.Errorf("got %+v, %v", r, err)
		}
	}
	for _, repeated := range []int{1, len(events) - 1, len(events) + len(first), len(events) + len(first) + 1, 1<<32 - 1} {
		if _, err := take(head, repeated); err == nil {
			t.Errorf("a repeat of %d bytes was accepted, where the events have %d", repeated, len(events))
		}
	}
}
