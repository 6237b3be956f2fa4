package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

func TestATicketUndoesItsOwnWriteAndNothingElse(t *testing.T) {
	key := []byte("l/1")
	own := &pb.DeleteRangeRequest{Key: key}
	for name, c := range map[string]struct {
		cluster uint32
		later   proto.Message
		ticket  int64
		undo    *pb.DeleteRangeRequest
		deletes bool
	}{
		"its own":                {version.Third, nil, 7, own, true},
		"a retry's own":          {version.Third, joinWith(key, 8), 8, own, true},
		"after a retry":          {version.Third, joinWith(key, 8), 7, own, false},
		"after a turn":           {version.Third, joinWith(key, 0), 0, own, false},
		"after a put":            {version.Third, &pb.PutRequest{Key: key, Lease: 1}, 7, own, false},
		"after a mutex":          {version.Third, putIfAbsent(key), 7, own, false},
		"a guess":                {version.Third, nil, 6, own, false},
		"another key":            {version.Third, nil, 7, &pb.DeleteRangeRequest{Key: []byte("m")}, false},
		"a range":                {version.Third, nil, 7, &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}}, false},
		"the value":              {version.Third, nil, 7, &pb.DeleteRangeRequest{Key: key, PrevKv: true}, false},
		"before it is finalized": {version.LeaseHolders, nil, 7, own, false},
	} {
		s := newStore(t)
		s.riseTo(c.cluster)
		for _, request := range []proto.Message{&pb.LeaseGrantRequest{ID: 1, TTL: 60}, putOf([]byte("m"), 1), joinWith(key, 7), c.later} {
			if request != nil {
				must[proto.Message](t, s, request)
			}
		}
		guarded := transferred(t, s)
		guarded.SetAuth(twoRoots())
		stores := []*Store{guarded}
		if c.undo == own {
			stores = append(stores, s)
		}
		for _, s := range stores {
			before := s.Revision()
			result := apply(s, entryOf(command(&pb.TxnRequest{
				Compare: []*pb.Compare{{Key: key, Result: api.LacksTicket, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.ticket}}},
				Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: c.undo}}},
			})))
			if deleted := s.Revision() > before; deleted != c.deletes || (result.Err != nil) != (s == guarded && !c.deletes) {
				t.Errorf("%s, with users %t: deleted: %t, error: %v", name, s == guarded, deleted, result.Err)
			}
		}
	}
}

func TestWhatABackupHoldsOfATicketUndoesNothing(t *testing.T) {
	key := []byte("l/1")
	for _, joinedAt := range []uint32{version.Third, version.Fourth} {
		s := newStore(t)
		s.riseTo(joinedAt)
		must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
		must[proto.Message](t, s, joinWith(key, 7))
		s.riseTo(version.Fourth)
		exported, _ := transferred(t, s).locks.WithdrawableStage(s.lockRules())(nil, 1<<10)
		d := codec.NewDecoder(exported)
		_, _, kept := d.Int(), d.Blob(), d.Int() // The key's revision and name come first.
		lacks := func(ticket int64) bool {
			return must[*pb.TxnResponse](t, s, &pb.TxnRequest{Compare: []*pb.Compare{lockComparison(key, api.LacksTicket, ticket)}}).Succeeded
		}
		if kept == 0 || !lacks(kept) || lacks(7) {
			t.Errorf("after a join at version %d, the state keeps the ticket 7 as %d", joinedAt, kept)
		}
	}
}
