package store

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// heldBytes is the size of the keys and values of every record that has not been freed.
func heldBytes(s *Store) (bytes int64) {
	s.table.bySeq.Ascend(0, func(_ uint64, at ref) bool {
		bytes += index.RecordBytes + s.table.record(at).Size()
		return true
	})
	return bytes
}

// overwrite writes small values to a few keys.
func overwrite(s *Store, times int) {
	for i := range times {
		apply(s, entryOf(command(putOf(keyName(i%10), 1))))
	}
}

func TestAFullStoreDoesNotTradeValuesForKeys(t *testing.T) {
	trade := &pb.TxnRequest{}
	for i := range 20 {
		trade.Success = append(trade.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(i), 0)}})
	}
	for rules, want := range []error{nil, rpctypes.ErrGRPCNoSpace} {
		s := newStore(t)
		must[proto.Message](t, s, putOf(keyName(0), 1000))
		e := entryOf(command(trade))
		e.NoSpace, e.Rules = true, uint32(rules)
		s.Apply(s.index+1, 1, e, func(_ *wire.Batch, _ int, r Result) {
			if r.Err != want {
				t.Errorf("by the rules of edition %d it gave %v, want %v", rules, r.Err, want)
			}
		})
	}
}

func TestTrimmingKeepsPaceWithLargeValues(t *testing.T) {
	const limit, size = 4 << 20, 200_000
	s := newStore(t)
	setLimits(s, limit, 0)
	overwrite(s, 50_000)
	for range 100 {
		must[proto.Message](t, s, putOf([]byte("large"), size))
		if s.HistoryBytes() > limit {
			t.Fatalf("the history has %d bytes, and its limit is %d", s.HistoryBytes(), limit)
		}
	}
}

func TestTrimmingPassesADeletionThatIsNotSettled(t *testing.T) {
	const limit, size = 1 << 20, 100_000
	s := newStore(t)
	setLimits(s, limit, 0)
	fill(s, 1000, 0)
	e := entryOf(command(deleteKeys(0, 1000)))
	e.DeleteSliceKeys = 10
	apply(s, e)
	deletedAt := s.Revision()
	for i := range 100 {
		must[proto.Message](t, s, putOf([]byte("large"), size))
		if i < limit/size-1 && s.Compacted() >= deletedAt {
			t.Fatalf("the deletion was trimmed after only %d puts", i+1)
		}
	}
	if tidy(s); len(s.table.deletions) == 0 || heldBytes(s) > 2*limit {
		t.Errorf("%d bytes are held beside %d deletions", heldBytes(s), len(s.table.deletions))
	}
	audit(t, s)
}

func TestLoadingFreesOldValuesAsFastAsItReadsNewOnes(t *testing.T) {
	const size = 500_000
	from, to := newStore(t), newStore(t)
	overwrite(from, 30_000)
	at := transfer(t, from, to, nil, 0)
	before := heldBytes(to)
	for range 60 {
		must[proto.Message](t, from, putOf([]byte("large"), size))
		must[proto.Message](t, from, &pb.CompactionRequest{Revision: from.Revision()})
		at = transfer(t, from, to, at, 0)
		if held := heldBytes(to); held > 2*before+2*size {
			t.Fatalf("it holds %d bytes, of which %d are live", held, to.Bytes())
		}
	}
}

func TestLongKeysLeaveNothingInTheIndex(t *testing.T) {
	const half, long, rounds = index.LeafEntries / 2, 20_000, 300
	s := newStore(t)
	setLimits(s, 1000, 0)
	var longKeys [][]byte
	for i := range rounds * half {
		key := keyName(i)
		if n := i % half; i > 0 && (n == 0 || n == half-1) { // the two on either side of each split
			key = append(append(keyName(i-int(boolInt(n == 0))), bytes.Repeat([]byte{'x'}, long)...), byte(boolInt(n == 0)))
			longKeys = append(longKeys, key)
		}
		must[proto.Message](t, s, putOf(key, 0))
	}
	if s.table.byKey.BoundBytes() < rounds/2*long || s.Footprint() < s.Bytes()+int64(s.table.byKey.BoundBytes()) {
		t.Errorf("%d bytes of keys and %d of bounds have a footprint of %d", s.Bytes(), s.table.byKey.BoundBytes(), s.Footprint())
	}
	for _, key := range longKeys {
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: key})
	}
	overwrite(s, 100)
	if tidy(s); s.table.byKey.BoundBytes() > long {
		t.Errorf("the bounds still take %d bytes", s.table.byKey.BoundBytes())
	}
	audit(t, s)
	for i := 1; i < rounds*half; i += half {
		if got := must[*pb.RangeResponse](t, s, &pb.RangeRequest{Key: keyName(i), RangeEnd: keyName(i + half), CountOnly: true}); got.Count != half-2 {
			t.Fatalf("%d keys from number %d", got.Count, i)
		}
	}
}

func TestAReadOfThePresentOutlastsAnUnrelatedDeletion(t *testing.T) {
	s := newStore(t)
	s.limits.HeldBytes = 1 << 20
	setLimits(s, 1<<20, 0)
	fill(s, 100, 1)
	for i := range 100 {
		must[proto.Message](t, s, putOf(fmt.Appendf(nil, "tree/%d", i), 100_000))
	}
	body := command(&pb.RangeRequest{Key: keyName(0), RangeEnd: keyName(100)}).Body
	want := finish(s.Read(api.Op_OP_RANGE, body), 1000)
	r := s.Read(api.Op_OP_RANGE, body)
	r.Step(1)
	must[proto.Message](t, s, putOf([]byte("other"), 1))
	must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("tree/"), RangeEnd: []byte("tree0")})
	tidy(s)
	tidy(s) // The first stopped at the reading's revision.
	if got := finish(r, 1); !bytes.Equal(got.Body, want.Body) {
		t.Errorf("the reading did not end at the revision where it began: %v", got.Err)
	}
}

func TestAReadOfThePresentBeginsAgainRatherThanHoldTooMuch(t *testing.T) {
	s := newStore(t)
	s.limits.HeldBytes = 1 << 20
	setLimits(s, 10_000, 0)
	fill(s, 20, 100_000)
	var orders []*Order
	s.OrderBuffers(func(o *Order) { orders = append(orders, o) })
	body := command(everything()).Body
	r := s.Read(api.Op_OP_RANGE, body)
	for !r.Waiting() {
		if result, done := r.Step(1); done {
			t.Fatalf("it ended early, with %v", result.Err)
		}
	}
	fill(s, 30, 100_000)
	if tidy(s); heldBytes(s) > s.Bytes()+1<<20 {
		t.Errorf("%d bytes are held, and %d are live", heldBytes(s), s.Bytes())
	}
	orders[0].Deliver(make([]byte, orders[0].Bytes))
	s.OrderBuffers(nil)
	if got, want := finish(r, 1), finish(s.Read(api.Op_OP_RANGE, body), 1000); !bytes.Equal(got.Body, want.Body) {
		t.Errorf("the reading did not give the present state: %v", got.Err)
	}
}

func TestTidyingKeepsPaceWithLargeValues(t *testing.T) {
	const limit, size = 4 << 20, 200_000
	s := newStore(t)
	setLimits(s, limit, 0)
	overwrite(s, 50_000)
	tidy(s)
	for range 100 {
		before := s.Added()
		must[proto.Message](t, s, putOf([]byte("large"), size))
		if s.TidyAfter(s.Added()-before, 1); heldBytes(s) > limit*3/2 {
			t.Fatalf("%d bytes are held, and the history's limit is %d", heldBytes(s), limit)
		}
	}
}

func TestTidyingKeepsPaceWithTransactionsOfManyPuts(t *testing.T) {
	const limit = 100_000
	s := newStore(t)
	setLimits(s, limit, 0)
	txn := &pb.TxnRequest{}
	for i := range 20 {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(i), 0)}})
	}
	for range 1000 {
		before := s.Added()
		must[proto.Message](t, s, txn)
		s.TidyAfter(s.Added()-before, 2)
	}
	if heldBytes(s) > limit {
		t.Errorf("%d bytes are held, and the history's limit is %d", heldBytes(s), limit)
	}
}

func TestALargeTrimIsFreedAtThePaceOfTheWrites(t *testing.T) {
	const added = 256 << 10
	s := newStore(t)
	for range 5000 {
		must[proto.Message](t, s, putOf([]byte("hot"), 1024))
	}
	s.raiseCompacted(s.rev)
	before := s.table.arena.Freed()
	more := s.TidyAfter(added, 1024)
	if freed := s.table.arena.Freed() - before; !more || freed < added || freed > 3*added {
		t.Errorf("%d bytes were freed after %d were added, and more is %v", freed, added, more)
	}
}
