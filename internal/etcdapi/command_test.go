package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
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
