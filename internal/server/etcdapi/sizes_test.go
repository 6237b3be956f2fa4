package etcdapi

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

func TestManySmallKeysCostMoreToConvertThanFewLargeOnes(t *testing.T) {
	limit := conversionLimit{freeBytes: 100_000, mostCost: 3_000_000}
	for keys, want := range map[int]bool{100: true, 10_000: false} {
		kv := &mvccpb.KeyValue{Key: []byte("k"), Value: make([]byte, 1_000_000/keys)}
		list := &pb.RangeResponse{Kvs: slices.Repeat([]*mvccpb.KeyValue{kv}, keys)}
		txn := &pb.TxnResponse{Succeeded: true, Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: list}}}}
		for op, response := range map[api.Op]proto.Message{api.Op_OP_RANGE: list, api.Op_OP_TXN: txn} {
			if body, err := proto.Marshal(response); err != nil || limit.allows(op, body) != want {
				t.Errorf("%v of %d keys: allowed should be %v: %v", op, keys, want, err)
			}
		}
	}
}
