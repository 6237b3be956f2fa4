package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Pages follow the order of the keys, so reading them in another order would skip and repeat keys.
func TestASortedRangeStreamIsReadInOnePiece(t *testing.T) {
	f := start(t)
	want := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Limit: 500, SortTarget: pb.RangeRequest_VALUE}
	stream, err := pb.NewKVClient(f.dial(t)).RangeStream(t.Context(), want)
	if err != nil {
		t.Fatal(err)
	}
	call := <-f.calls
	got := new(pb.RangeRequest)
	if err := proto.Unmarshal(call.Command.Body, got); err != nil || !proto.Equal(got, want) {
		t.Errorf("the replica was asked for %v, %v", got, err)
	}
	call.Done(service.Answer{Body: encode(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 5}, Count: 7})})
	chunk, err := stream.Recv()
	if err != nil || chunk.RangeResponse.Count != 7 || chunk.RangeResponse.Header.GetRevision() != 5 {
		t.Errorf("the chunk is %v, %v", chunk, err)
	}
}
