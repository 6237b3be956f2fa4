package store

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
)

func leasedPut(key []byte) []*pb.RequestOp {
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Lease: 1}}}}
}

func contendFor(key []byte) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Result: api.Contending}}, Success: leasedPut(key)}
}

// putIfAbsent is how a client's own mutex joins a line.
func putIfAbsent(key []byte) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}}, Success: leasedPut(key)}
}

func TestOnlyAKeyThatTheServiceAloneHasUsedIsWithdrawable(t *testing.T) {
	for _, key := range [][]byte{keyName(1), append(keyName(1), bytes.Repeat([]byte("x"), lockqueue.PrefixBytes)...)} {
		nested := &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: putIfAbsent(key)}}}}
		sibling := append(bytes.Clone(key), '2')
		for name, test := range map[string]struct {
			requests []proto.Message
			want     bool
		}{
			"created":            {[]proto.Message{contendFor(key)}, true},
			"written again":      {[]proto.Message{contendFor(key), contendFor(key)}, true},
			"a sibling adopted":  {[]proto.Message{contendFor(key), contendFor(sibling), putIfAbsent(sibling)}, true},
			"adopted":            {[]proto.Message{contendFor(key), putIfAbsent(key)}, false},
			"adopted, nested":    {[]proto.Message{contendFor(key), nested}, false},
			"adopted, rewritten": {[]proto.Message{contendFor(key), putIfAbsent(key), contendFor(key)}, false},
			"a mutex's own":      {[]proto.Message{putIfAbsent(key), contendFor(key)}, false},
			"deleted":            {[]proto.Message{contendFor(key), &pb.DeleteRangeRequest{Key: key}}, false},
			"deleted in slices":  {[]proto.Message{contendFor(key), putOf(keyName(0), 1), deleteKeys(0, 2)}, false},
			"revoked":            {[]proto.Message{contendFor(key), &pb.LeaseRevokeRequest{ID: 1}}, false},
			"without its lease":  {[]proto.Message{contendFor(key), putOf(key, 1)}, false},
		} {
			s := newStore(t)
			apply(s, &wire.Entry{DeleteSliceKeys: 1})
			must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
			for _, request := range test.requests {
				must[proto.Message](t, s, request)
			}
			ask := &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Result: api.Withdrawable}}}
			got := must[*pb.TxnResponse](t, s, ask).Succeeded
			if held, _, _ := s.locks.Len(); got != test.want || int64(held) != boolInt(test.want) {
				t.Errorf("%s, %d bytes: withdrawable is %t, and the set has %d keys", name, len(key), got, held)
			}
		}
	}
}

func TestAdoptingAKeyTakesNoRevisionAndReachesACopy(t *testing.T) {
	s, other := newStore(t), newStore(t)
	must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
	for i := range 100 {
		must[proto.Message](t, s, contendFor(keyName(i)))
	}
	cursor := transfer(t, s, other, nil, 300)
	before := s.Revision()
	must[proto.Message](t, s, putIfAbsent(keyName(7)))
	if s.Revision() != before {
		t.Errorf("the revision went from %d to %d", before, s.Revision())
	}
	transfer(t, s, other, cursor, 300)
	for i := range 100 {
		if got := other.locks.IsWithdrawable(keyName(i)); got != (i != 7) {
			t.Errorf("in the copy, key %d is withdrawable: %t", i, got)
		}
	}
}

func TestStatesThatDifferInAWithdrawableKeyDifferInHash(t *testing.T) {
	hashAfter := func(join *pb.TxnRequest) uint64 {
		s := newStore(t)
		must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
		must[proto.Message](t, s, join)
		return s.Hash()
	}
	if hashAfter(contendFor(keyName(1))) == hashAfter(putIfAbsent(keyName(1))) {
		t.Error("the hashes are the same")
	}
}
