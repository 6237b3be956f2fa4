package store

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// Pairs of keys are created together, and so tie.
func TestTheKeyThatIsPickedFromALongLineIsTheOneThatSortsFirst(t *testing.T) {
	s, order := newStore(t), rand.New(rand.NewPCG(1, 2)).Perm(4*maxSortAtOnce)
	for i := 0; i < len(order); i += 2 {
		pair := new(pb.TxnRequest)
		for _, key := range order[i : i+2] {
			pair.Success = append(pair.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(key), 1)}})
		}
		must[proto.Message](t, s, pair)
	}
	for bound := int64(0); bound < s.Revision(); bound += 37 {
		for _, read := range []*pb.RangeRequest{
			{SortOrder: pb.RangeRequest_ASCEND, MinCreateRevision: bound},
			{SortOrder: pb.RangeRequest_DESCEND, MaxCreateRevision: bound},
		} {
			read.Key, read.RangeEnd, read.SortTarget, read.Limit = []byte{0}, []byte{0}, pb.RangeRequest_CREATE, 2
			want := must[*pb.RangeResponse](t, s, read)
			want.Kvs, want.More, read.Limit = want.Kvs[:1], true, 1
			if got := must[*pb.RangeResponse](t, s, read); !proto.Equal(got, want) {
				t.Fatalf("%v gave %v, want %v", read, got, want)
			}
		}
	}
}
