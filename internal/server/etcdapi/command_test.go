package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Node's etcd3 repeats a call that ends with Aborted.
func TestAnUnnamedWriteThatRanGetsNoCodeThatIsRepeated(t *testing.T) {
	f := start(t)
	f.answerAll(t, service.Answer{Err: api.ErrResultDropped})
	named := metadata.AppendToOutgoingContext(t.Context(), api.RequestIDKey, "job:1:1")
	remote := pb.NewKVClient(f.dial(t))
	for _, kv := range []pb.KVClient{remote, pb.NewKVClient(f.server.Local())} {
		if _, err := kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("k")}); status.Code(err) != codes.DataLoss {
			t.Errorf("without a name: %v", err)
		}
	}
	if _, err := remote.DeleteRange(named, &pb.DeleteRangeRequest{Key: []byte("k")}); status.Code(err) != codes.Aborted {
		t.Errorf("with a name: %v", err)
	}
}

func TestOnlyAWriteCanShowAReplicaToBeStuck(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k")}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k")}}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: []*pb.RequestOp{read}}}}
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	for op, want := range map[*pb.RequestOp]bool{read: false, nested: false, put: true} {
		done := async(func() (*pb.TxnResponse, error) {
			return kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{read, op}})
		})
		call := <-f.calls
		if u := f.server.callGate; u.stuck(u.now()+stuckAfter) != want {
			t.Errorf("an unanswered transaction with %v: stuck = %v", op, !want)
		}
		call.Done(service.Answer{Err: api.ErrTooCostly})
		<-done
	}
}
