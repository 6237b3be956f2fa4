package relay

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

func TestAWriteBeyondTheDefaultLimitsGetsAnIdentity(t *testing.T) {
	long := new(pb.TxnRequest)
	for i := range 200 {
		put := &pb.PutRequest{Key: fmt.Append(nil, i)}
		long.Success = append(long.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	large := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 2<<20)}
	for op, request := range map[api.Op]proto.Message{api.Op_OP_TXN: long, api.Op_OP_PUT: large} {
		body, err := proto.Marshal(request)
		if isWrite, _ := classify(&api.Command{Op: op, Body: body}); err != nil || !isWrite {
			t.Errorf("%v is not taken for a write: %v", op, err)
		}
	}
}
