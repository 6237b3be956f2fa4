package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestAKeysOnlyRangeGivesLeases(t *testing.T) {
	const lease = 7
	s, key := newStore(t), []byte("lock")
	must[*pb.LeaseGrantResponse](t, s, &pb.LeaseGrantRequest{ID: lease, TTL: 60})
	must[*pb.PutResponse](t, s, &pb.PutRequest{Key: key, Value: []byte("holder"), Lease: lease})
	check := func(way string, r *pb.RangeResponse, want int64) {
		t.Helper()
		if len(r.Kvs) != 1 || r.Kvs[0].Lease != want || r.Kvs[0].Value != nil {
			t.Errorf("%s: got %v, want one key with lease %d and no value", way, r.Kvs, want)
		}
	}
	first := func(r *pb.TxnResponse) *pb.RangeResponse { return r.Responses[0].GetResponseRange() }
	for _, end := range [][]byte{nil, {0}} {
		request := &pb.RangeRequest{Key: key, RangeEnd: end, KeysOnly: true}
		read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf([]byte("a"), 1)}}
		write := &pb.TxnRequest{Success: []*pb.RequestOp{read, put}}
		check("a range", must[*pb.RangeResponse](t, s, request), lease)
		check("a transaction", first(must[*pb.TxnResponse](t, s, &pb.TxnRequest{Success: []*pb.RequestOp{read}})), lease)
		check("a write", first(must[*pb.TxnResponse](t, s, write)), lease)

		old := entryOf(command(write))
		old.Rules = 2
		s.Apply(s.index+1, 1, old, func(_ *wire.Batch, _ int, r Result) {
			response, _ := decode(t, r, new(pb.TxnResponse))
			check("a write of edition 2", first(response.(*pb.TxnResponse)), 0)
		})
	}
}
