package store

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

func joinWith(key []byte, ticket int64) *pb.TxnRequest {
	txn := contendFor(key)
	txn.Compare[0].Target, txn.Compare[0].TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: ticket}
	return txn
}

// storeWithLine has the key NAME/0 at the head of a line, and so many behind it.
func storeWithLine(t *testing.T, cluster uint32, name string, waiters int) *Store {
	s := newStore(t)
	s.riseTo(cluster)
	must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 3600})
	for i := range 1 + waiters {
		must[proto.Message](t, s, joinWith(fmt.Appendf(nil, "%s/%x", name, i), 6))
	}
	return s
}

// wasEvicted reports whether the store has a record that the key which was created at a revision was evicted.
func wasEvicted(s *Store, key []byte, created int64) bool {
	fails := func(result pb.Compare_CompareResult) bool {
		holds, known := s.locks.Holds(&request.Comparison{Key: key, Result: result, Target: pb.Compare_MOD, Number: created}, s.lockRules())
		return known && !holds
	}
	return fails(api.NotEvicted) || fails(api.NotPutBack)
}

// leadFor applies ticks of some length as a leader makes them, and returns how many revisions they wrote.
func leadFor(s *Store, ticks int, millis int64) int64 {
	before := s.Revision()
	for range ticks {
		apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: millis, MissedTurns: s.MissedTurns()}})
	}
	return s.Revision() - before
}

func TestOnlyAKeyThatMissesItsTurnIsEvicted(t *testing.T) {
	for _, name := range []string{"l", strings.Repeat("long/", 100)} {
		for _, millis := range []int64{100, 2000} {
			s := transferred(t, storeWithLine(t, version.Third, name, 10))
			if n := leadFor(s, 100, millis); n > 0 {
				t.Fatalf("%d keys went while the lock was held", n)
			}
			must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte(name + "/0")})
			if n := leadFor(s, 30, millis); n > 0 {
				t.Fatalf("%d keys had too little time for a claim", n)
			}
			if n := leadFor(s, 30, millis); n != 10 {
				t.Fatalf("%d keys of 10 have gone", n)
			}
			last, created := []byte(name+"/a"), int64(12)
			for _, want := range []bool{true, false} {
				if known := wasEvicted(transferred(t, s), last, created); known != want {
					t.Errorf("a copy knows of the last eviction: %t, want %t", known, want)
				}
				must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: last})
			}
		}
	}
}

func TestAnEvictionSparesAKeyThatSomebodyMayHold(t *testing.T) {
	key := []byte("l/1")
	claim := joinWith(key, 0)
	claim.Success, claim.Failure = nil, claim.Success
	for name, each := range map[string]struct {
		cluster   uint32
		meanwhile proto.Message
		evicts    int64
	}{
		"a read":                 {version.Third, &pb.RangeRequest{Key: key}, 1},
		"a claim":                {version.Third, claim, 0},
		"a retry":                {version.Third, joinWith(key, 8), 0},
		"an older relay's retry": {version.Third, joinWith(key, 0), 0},
		"an odd ticket":          {version.Third, joinWith(key, 7), 0},
		"a mutex":                {version.Third, putIfAbsent(key), 0},
		"a put":                  {version.Third, &pb.PutRequest{Key: key, Lease: 1}, 0},
		"before it is finalized": {version.LeaseHolders, &pb.RangeRequest{Key: key}, 0},
	} {
		s := storeWithLine(t, each.cluster, "l", 1)
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("l/0")})
		leadFor(s, 31, 100) // The next tick names it.
		must[proto.Message](t, s, each.meanwhile)
		if n := leadFor(s, 1, 100); n != each.evicts {
			t.Errorf("after %s, %d keys were evicted", name, n)
		}
		if later := leadFor(s, 100, 100) > 0; later != (name == "a retry") {
			t.Errorf("after %s, it was evicted later: %t", name, later)
		}
	}
}

func TestWhateverWouldHaveDeletedAKeyCancelsItsEviction(t *testing.T) {
	for _, line := range []string{"l", strings.Repeat("long/", 100)} {
		key := []byte(line + "/1")
		remove := func(from, end string) *pb.DeleteRangeRequest {
			return &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(end)}
		}
		inTxn := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: remove("l", "m")}}
		for name, each := range map[string]struct {
			later   proto.Message
			cancels bool
		}{
			"its line":          {remove(line+"/", line+"0"), true},
			"a transaction":     {&pb.TxnRequest{Success: []*pb.RequestOp{inTxn}}, true},
			"a range in slices": {remove(string(key), "\x00"), true},
			"its lease":         {&pb.LeaseRevokeRequest{ID: 1}, true},
			"a neighbour":       {remove(line+"/2", ""), false},
			"the keys before":   {remove("a", string(key)), false},
			"the line before":   {remove(line+"-/", line+"-0"), false},
			"the line after":    {remove(line+"x/", line+"x0"), false},
			"the keys after":    {remove("m", "\x00"), false},
			"another lease":     {&pb.LeaseRevokeRequest{ID: 2}, false},
		} {
			s := storeWithLine(t, version.Third, line, 1)
			must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 2, TTL: 3600})
			must[proto.Message](t, s, remove(line+"/0", ""))
			leadFor(s, 60, 100)
			s = transferred(t, s)
			s.sliceKeys = 1
			for _, other := range []string{"x", "y"} {
				must[proto.Message](t, s, &pb.PutRequest{Key: []byte(other)})
			}
			must[proto.Message](t, s, each.later)
			copied := newStore(t)
			transfer(t, s, copied, nil, 1<<20)
			if counts := wasEvicted(copied, key, 3); counts == each.cancels || copied.Hash() != s.Hash() {
				t.Errorf("%d bytes, after %s: the eviction counts: %t, with hashes %x and %x", len(key), name, counts, copied.Hash(), s.Hash())
			}
		}
	}
}

func TestASecondEvictionSpeaksForTheFirstUnlessADeleteCameBetween(t *testing.T) {
	key := []byte("l/1")
	for _, deleted := range []bool{false, true} {
		s := storeWithLine(t, version.Third, "l", 0)
		var created [2]int64
		for i := range created {
			if deleted {
				must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: key})
			}
			must[proto.Message](t, s, &pb.PutRequest{Key: []byte("l/0")})
			must[proto.Message](t, s, joinWith(key, 6))
			created[i] = s.Revision()
			must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("l/0")})
			leadFor(s, 60, 100)
		}
		if first, second := wasEvicted(s, key, created[0]), wasEvicted(s, key, created[1]); first == deleted || !second {
			t.Errorf("deleted: %t. The first counts: %t, and the second: %t", deleted, first, second)
		}
	}
}

func TestNoEvictionIsForgottenToMakeRoomForAnother(t *testing.T) {
	const lines, room = 16_000, lockqueue.RecordsBytes/(lockqueue.RecordCharge+lockqueue.PrefixBytes) + 1
	key := func(line, place int) []byte { return fmt.Appendf(nil, "%0*d/%d", lockqueue.PrefixBytes-2, line, place) }
	s := storeWithLine(t, version.Third, "l", 0)
	for line := range lines {
		must[proto.Message](t, s, &pb.PutRequest{Key: key(line, 0)})
		must[proto.Message](t, s, joinWith(key(line, 1), 6))
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: key(line, 0)})
	}
	leadFor(s, 50, 100)
	follower := newStore(t)
	transfer(t, s, follower, nil, 1<<20)
	for _, deleted := range []int{0, 1000} {
		for _, s := range []*Store{s, follower} {
			must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: key(0, 0), RangeEnd: key(deleted, 0)})
		}
		for range 300 {
			tick := &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: 100, MissedTurns: s.MissedTurns()}}
			apply(s, tick)
			apply(follower, tick)
		}
		for line := deleted; line < lines; line++ {
			if stays := s.locks.IsWithdrawable(key(line, 1)); stays == wasEvicted(s, key(line, 1), s.Revision()) {
				t.Fatalf("key %d stays, and is known to be evicted: both %t", line, stays)
			}
		}
		if _, kept, _ := s.locks.Len(); kept != room || s.Hash() != follower.Hash() {
			t.Fatalf("%d evictions are kept, want %d; the hashes are %x and %x", kept, room, s.Hash(), follower.Hash())
		}
	}
	must[proto.Message](t, follower, &pb.LeaseRevokeRequest{ID: 1})
	if _, left, _ := follower.locks.Len(); left != 0 || follower.locks.Hash() != 0 {
		t.Errorf("%d evictions outlast their lease", left)
	}
}

func TestEvictionsExceedTheirLimitByOneKeyAtMost(t *testing.T) {
	name := strings.Repeat("l", lockqueue.RecordsBytes*3/40)
	s := storeWithLine(t, version.Third, name, 16)
	must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte(name + "/0")})
	if n := leadFor(s, 200, 100); n != 14 || len(s.MissedTurns()) > 0 {
		t.Errorf("%d keys were evicted, want 14, and ticks still name %d", n, len(s.MissedTurns()))
	}
	copied := newStore(t)
	transfer(t, s, copied, nil, 1<<20)
	if n := leadFor(copied, 200, 100); n != 0 {
		t.Errorf("a copy evicted %d more", n)
	}
	if leadFor(s, 200, 100); copied.Hash() != s.Hash() {
		t.Errorf("the hashes are %x and %x", copied.Hash(), s.Hash())
	}
}

func TestNoKeyIsEvictedWhileItCouldNotBePutBack(t *testing.T) {
	s := storeWithLine(t, version.Third, "l", 1)
	must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("l/0")})
	for want, quota := range []int64{1, DefaultQuotaBytes} {
		setLimits(s, DefaultHistoryBytes, quota)
		if n := leadFor(s, 100, 100); n != int64(want) {
			t.Errorf("with a quota of %d, %d keys were evicted", quota, n)
		}
	}
}

// B2363.
func TestAFullStoreEvictsAKeyAndTakesItBack(t *testing.T) {
	key := []byte("l/1")
	for name, limit := range map[string]int64{"bytes": 1, "memory": DefaultQuotaBytes} {
		s := storeWithLine(t, version.Fourth, "l", 1)
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("l/0")})
		lead := func() int64 {
			before := s.Revision()
			for range 100 {
				tick := &wire.Tick{FromMs: s.Clock(), ElapsedMs: 100, MissedTurns: s.MissedTurns(), QuotaBytes: limit}
				apply(s, &wire.Entry{Tick: tick, NoSpace: name == "memory"})
			}
			return s.Revision() - before
		}
		alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
		if must[proto.Message](t, s, alarm); lead() != 0 {
			t.Errorf("%s: a key was evicted while an operator's alarm closed the reserve", name)
		}
		alarm.Action = pb.AlarmRequest_DEACTIVATE
		must[proto.Message](t, s, alarm)
		write := func(request proto.Message) error {
			e := entryOf(command(request))
			e.NoSpace = name == "memory"
			return apply(s, e).Err
		}
		if write(putOf([]byte("large"), 2000)) == nil {
			t.Fatalf("%s: the store is not full", name)
		}
		if n := lead(); n != 1 {
			t.Errorf("%s: %d keys were evicted", name, n)
		}
		if err := write(joinWith(key, 8)); err != nil {
			t.Errorf("%s: putting the key back got %v", name, err)
		}
	}
}
