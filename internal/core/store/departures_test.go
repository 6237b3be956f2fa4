package store

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
)

func lockComparison(key []byte, result pb.Compare_CompareResult, number int64) *pb.Compare {
	return &pb.Compare{Key: key, Result: result, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: number}}
}

func onlyDelete(key []byte) []*pb.RequestOp {
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}}
}

func withdrawalOf(key []byte, operand int64) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{lockComparison(key, api.Withdrawable, operand)}, Success: onlyDelete(key)}
}

func TestTheStoreTellsAWithdrawalFromAClientsDelete(t *testing.T) {
	key := []byte("l/1")
	const created = 3
	retry, withdrawal, unlock := joinWith(key, 8), withdrawalOf(key, 0), &pb.DeleteRangeRequest{Key: key}
	byTicket := &pb.TxnRequest{Compare: []*pb.Compare{lockComparison(key, api.LacksTicket, 8)}, Failure: onlyDelete(key)}
	var eviction proto.Message
	for name, each := range map[string]struct {
		cluster            uint32
		steps              []proto.Message
		evicted, withdrawn bool
	}{
		"a retry's withdrawal":           {version.Fourth, []proto.Message{retry, withdrawal}, false, true},
		"by its ticket":                  {version.Fourth, []proto.Message{retry, byTicket}, false, true},
		"before it is finalized":         {version.Third, []proto.Message{retry, withdrawal}, false, false},
		"the only call's withdrawal":     {version.Fourth, []proto.Message{withdrawal}, false, false},
		"an Unlock":                      {version.Fourth, []proto.Message{retry, unlock}, false, false},
		"an Unlock in a transaction":     {version.Fourth, []proto.Message{retry, &pb.TxnRequest{Success: onlyDelete(key)}}, false, false},
		"a withdrawal, then an Unlock":   {version.Fourth, []proto.Message{retry, withdrawal, unlock}, false, false},
		"an Unlock, then a withdrawal":   {version.Fourth, []proto.Message{unlock, retry, retry, withdrawal}, false, false},
		"a withdrawal, then the lease":   {version.Fourth, []proto.Message{retry, withdrawal, &pb.LeaseRevokeRequest{ID: 1}}, false, false},
		"two withdrawals":                {version.Fourth, []proto.Message{retry, withdrawal, retry, withdrawal}, false, true},
		"an eviction, then a withdrawal": {version.Fourth, []proto.Message{eviction, retry, withdrawal}, false, true},
		"an eviction that was undone":    {version.Fourth, []proto.Message{eviction, retry, withdrawalOf(key, api.AfterPutBack)}, true, false},
		"the same, before finalizing":    {version.Third, []proto.Message{eviction, retry, withdrawalOf(key, api.AfterPutBack)}, false, false},
	} {
		s := storeWithLine(t, each.cluster, "l", 1)
		for _, step := range each.steps {
			if step == eviction {
				must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("l/0")})
				leadFor(s, 60, 100)
			} else {
				must[proto.Message](t, s, step)
			}
			s = transferred(t, s)
		}
		holds := func(c *pb.Compare) bool {
			return must[*pb.TxnResponse](t, s, &pb.TxnRequest{Compare: []*pb.Compare{c}}).Succeeded
		}
		evicted := !holds(lockComparison(key, api.NotEvicted, created))
		either := !holds(&pb.Compare{Key: key, Result: api.NotEvicted, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: created}})
		if evicted != each.evicted || either != (each.evicted || each.withdrawn) {
			t.Errorf("%s: it counts as evicted: %t, and as evicted or withdrawn: %t", name, evicted, either)
		}
		if may := holds(lockComparison(key, api.MayBeWithdrawn, created)); may != (each.withdrawn || each.cluster < version.Fourth) {
			t.Errorf("%s: it may have been withdrawn: %t", name, may)
		}
	}
}

func TestWithdrawalsHaveTheirOwnLimit(t *testing.T) {
	s := storeWithLine(t, version.Fourth, "l", 1)
	var key []byte
	for line := range 16 {
		key = fmt.Appendf(nil, "%s%d/1", strings.Repeat("m", lockqueue.RecordsBytes*3/40), line)
		for _, step := range []proto.Message{joinWith(key, 6), joinWith(key, 8), withdrawalOf(key, 0)} {
			must[proto.Message](t, s, step)
		}
	}
	if _, _, kept := s.locks.Len(); kept != 14 {
		t.Errorf("%d withdrawals are recorded, want 14", kept)
	}
	created := s.Revision() - 2
	question := &pb.TxnRequest{Compare: []*pb.Compare{lockComparison(key, api.MayBeWithdrawn, created)}}
	if !must[*pb.TxnResponse](t, s, question).Succeeded {
		t.Error("a withdrawal that found no room passes for a client's delete")
	}
	must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("l/0")})
	if n := leadFor(s, 60, 100); n != 1 {
		t.Errorf("%d keys were evicted, want 1", n)
	}
	must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("m"), RangeEnd: key[:len(key)-len("5/1")]}) // the first record
	copied := newStore(t)
	transfer(t, s, copied, nil, 1<<20)
	if _, _, kept := copied.locks.Len(); kept != 13 || !must[*pb.TxnResponse](t, copied, question).Succeeded {
		t.Errorf("with %d records left, that withdrawal passes for a client's delete", kept)
	}
}
