package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// twins are two stores with the same log, of which only the first has a limit on its memory.
type twins struct {
	t              *testing.T
	limited, plain *Store
	peak           int64
	sliceKeys      int64 // for deletions
}

func newTwins(t *testing.T, limits MemoryLimits) *twins {
	w := &twins{t: t, limited: New(), plain: New()}
	w.limited.LimitMemory(limits)
	for _, s := range []*Store{w.limited, w.plain} {
		t.Cleanup(s.Close)
		s.Apply(1, 1, &wire.Entry{Tick: &wire.Tick{HistoryBytes: 64 << 10}}, nil)
	}
	return w
}

func (w *twins) write(op api.Op, request proto.Message) {
	body, _ := proto.Marshal(request)
	entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: op, Body: body}}}}}
	entry.DeleteSliceKeys = w.sliceKeys
	if w.plain.index%16 == 0 {
		entry.Tick = &wire.Tick{FromMs: w.plain.clock}
	}
	for _, s := range []*Store{w.limited, w.plain} {
		s.Apply(s.index+1, 1, entry, nil)
		s.CollectGarbage(512)
	}
	w.peak = max(w.peak, w.limited.ResidentBytes())
}

func (w *twins) readAll(s *Store) *Reading {
	body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	return s.Read(api.Op_OP_RANGE, body)
}

func (w *twins) compare() {
	w.t.Helper()
	got, _ := w.readAll(w.limited).Step(unlimited)
	want, _ := w.readAll(w.plain).Step(unlimited)
	if !bytes.Equal(got.Body, want.Body) || w.limited.Hash() != w.plain.Hash() {
		w.t.Fatal("the stores differ")
	}
}

// leaveSurvivors writes 8 MiB of keys of one size, and deletes all but a few.
func (w *twins) leaveSurvivors(keyBytes, valueBytes int) {
	size := keyBytes + valueBytes + int(keyOverhead)
	for i := range 8 << 20 / size {
		key := fmt.Appendf(nil, "%t/%d/%0*d", i%max(100_000/size, 50) == 0, size, keyBytes, i)
		w.write(api.Op_OP_PUT, &pb.PutRequest{Key: key, Value: make([]byte, valueBytes)})
	}
	w.write(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("false/"), RangeEnd: []byte("false0")})
	w.write(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("next"), Value: make([]byte, 70<<10)})
	for w.limited.CollectGarbage(512) || w.plain.CollectGarbage(512) {
	}
}

func TestSurvivorsDoNotPinTheArena(t *testing.T) {
	limits := MemoryLimits{ArenaBytes: 16 << 20, SlackBytes: 8 << 20}
	w := newTwins(t, limits)
	for size := 100; size < 100<<10; size = size * 5 / 2 {
		w.leaveSurvivors(8, size)
		w.leaveSurvivors(size, 1)
	}
	if w.plain.ResidentBytes() < 3*(limits.ArenaBytes+limits.SlackBytes) {
		t.Errorf("without a limit only %d MiB are resident, so the test shows nothing", w.plain.ResidentBytes()>>20)
	}
	if w.peak > limits.ArenaBytes+limits.SlackBytes {
		t.Errorf("%d MiB were resident, for %d KiB of keys", w.peak>>20, w.limited.Bytes()>>10)
	}
	w.compare()
	audit(t, w.limited)
}

func TestMovingChangesNoResult(t *testing.T) {
	w := newTwins(t, MemoryLimits{ArenaBytes: 1, SlackBytes: 1 << 20})
	w.sliceKeys = 4
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte {
		n := random.IntN(3000)
		return fmt.Appendf(nil, "%04d%*s", n, n%5*100, "")
	}
	var reading *Reading
	var want Result
	overlaps := 0
	for i := range 30_000 {
		lease := int64(random.IntN(3))
		switch n := random.IntN(1000); {
		case n < 2:
			w.write(api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: lease})
		case n < 50:
			w.write(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: max(lease, 1), TTL: 1000})
		case n < 52:
			w.write(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: key(), RangeEnd: key()})
		case n < 200:
			w.write(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: key()})
		default:
			value := bytes.Repeat([]byte{byte(i)}, []int{10, 500, 17_000}[random.IntN(21)/10])
			w.write(api.Op_OP_PUT, &pb.PutRequest{Key: key(), Value: value, Lease: lease})
		}
		if reading == nil {
			reading = w.readAll(w.limited)
			want, _ = w.readAll(w.plain).Step(unlimited)
		}
		overlaps += min(len(w.limited.gc.defrag.stale), 1)
		got, done := reading.Step(20)
		if done && !bytes.Equal(got.Body, want.Body) {
			t.Fatalf("a reading that ended at write %d is wrong: %v", i, got.Err)
		}
		if done {
			reading = nil
		}
	}
	reading.Close()
	for w.limited.CollectGarbage(512) {
	}
	if overlaps == 0 {
		t.Error("nothing was moved during a reading")
	}
	w.compare()
	audit(t, w.limited)
}

// With little slack, no arrangement of the pages is dense enough, and Tidy must still come to an end.
func TestPassesDoNotCauseEachOther(t *testing.T) {
	for seed := range uint64(3) {
		w := newTwins(t, MemoryLimits{ArenaBytes: 1, SlackBytes: 16 << 10})
		random := rand.New(rand.NewPCG(seed, 1))
		for i := range 1500 {
			key := fmt.Appendf(nil, "%04d", random.IntN(300))
			if random.IntN(3) == 0 {
				w.write(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: key})
			} else {
				w.write(api.Op_OP_PUT, &pb.PutRequest{Key: key, Value: make([]byte, random.IntN(600))})
			}
			for calls := 0; w.limited.CollectGarbage(1); calls++ { // so that each pass ends with its call
				if calls == 100_000 {
					t.Fatalf("seed %d: after write %d, Tidy never ends", seed, i)
				}
			}
		}
	}
}
