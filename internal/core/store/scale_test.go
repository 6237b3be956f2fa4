package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// The property tests use ten keys; this one has enough to split and merge the indexes' blocks.
func TestIndexesAsKeysComeAndGo(t *testing.T) {
	s, random, want := newStore(t), rand.New(rand.NewPCG(1, 1)), map[string]int{}
	setLimits(s, 20_000, 0)
	key := func() string {
		k := []string{"", "/a/", "/a/long/shared/prefix/", "\x00\x00\x00\x00\x00\x00\x00\x00\x00"}[random.IntN(4)]
		for range 1 + random.IntN(7) {
			k += []string{"\x00", "a", "b", "\xff", "........."}[random.IntN(5)]
		}
		return k
	}
	for round := range 12 {
		for range 6000 {
			k, size := key(), random.IntN(40)
			must[proto.Message](t, s, putOf([]byte(k), size))
			want[k] = size
			s.CollectGarbage(4)
		}
		sorted := slices.Sorted(maps.Keys(want))
		for range 20 {
			from := key()
			i, _ := slices.BinarySearch(sorted, from)
			got := must[*pb.RangeResponse](t, s, &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte{0}, Limit: 200})
			same := func(kv *mvccpb.KeyValue, k string) bool { return string(kv.Key) == k && len(kv.Value) == want[k] }
			if int(got.Count) != len(sorted)-i || !slices.EqualFunc(got.Kvs, sorted[i:min(i+200, len(sorted))], same) {
				t.Fatalf("round %d: wrong keys from %q", round, from)
			}
		}
		other := New()
		transfer(t, s, other, nil, 4096)
		audit(t, other)
		other.Close()
		for i, k := range sorted {
			if round%3 == 1 && i%20 != 0 || round%3 == 2 && i > len(sorted)/5 {
				must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte(k)})
				delete(want, k)
			}
		}
		tidy(s)
		audit(t, s)
	}
}

func TestMemoryIsFlat(t *testing.T) {
	s, random := newStore(t), rand.New(rand.NewPCG(2, 2))
	setLimits(s, 1<<20, 0)
	var pages int
	for round := range 16 {
		for i := range 8000 {
			// Each round uses another size class, and leaves behind the markers of new keys.
			apply(s, entryOf(
				command(putOf(keyName(random.IntN(1000)), 2000-64*round)),
				command(putOf(fmt.Appendf(nil, "lock/%02d/%04d", round, i), 8)),
				command(&pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "lock/%02d/%04d", round, i)}),
			))
			s.CollectGarbage(8)
		}
		if round == 1 {
			pages = s.table.arena.Pages()
		}
	}
	if s.table.arena.Pages() > pages+2 || s.table.bySeq.Slots() > 100 || s.table.byKey.Slots() > 100 {
		t.Errorf("grew from %d to %d pages, with %d blocks and %d leaves", pages, s.table.arena.Pages(), s.table.bySeq.Slots(), s.table.byKey.Slots())
	}
	audit(t, s)
}

func TestLargestValues(t *testing.T) {
	s, other := newStore(t), newStore(t)
	for i := range 12 {
		must[proto.Message](t, s, putOf(keyName(i%8), service.DefaultRequestBytes-40-i))
	}
	must[proto.Message](t, s, putOf([]byte(strings.Repeat("k", service.DefaultRequestBytes-10)), 1))
	transfer(t, s, other, nil, 1024)
	if !proto.Equal(must[proto.Message](t, s, everything()), must[proto.Message](t, other, everything())) {
		t.Error("the importer's keys differ")
	}
}

func fill(s *Store, keys, size int) {
	for i := range keys {
		apply(s, entryOf(command(putOf(keyName(i), size))))
		s.CollectGarbage(4)
	}
}

func TestLargeSortIsSliced(t *testing.T) {
	s, random := newStore(t), rand.New(rand.NewPCG(3, 3))
	for range 9000 {
		must[proto.Message](t, s, putOf(keyName(random.IntN(3000)), 1))
	}
	want := must[*pb.RangeResponse](t, s, everything()).Kvs
	slices.SortStableFunc(want, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(b.Version, a.Version) })
	for _, limit := range []int{len(want), 7} {
		request := everything()
		request.SortTarget, request.SortOrder, request.Limit = pb.RangeRequest_VERSION, pb.RangeRequest_DESCEND, int64(limit)
		got := must[*pb.RangeResponse](t, s, request)
		if got.More != (limit == 7) || !slices.EqualFunc(got.Kvs, want[:limit], func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }) {
			t.Errorf("limit %d: wrong order, or More = %v", limit, got.More)
		}
	}
}

func TestReadingOutlivesTrimmingWithinALimit(t *testing.T) {
	s := newStore(t)
	setLimits(s, 10_000, 0)
	fill(s, 100, 100)
	body := command(everything()).Body
	want := finish(s.Read(api.Op_OP_RANGE, body), 1000)
	named := everything()
	named.Revision = s.Revision()
	patient, stuck := s.Read(api.Op_OP_RANGE, body), s.Read(api.Op_OP_RANGE, command(named).Body)
	patient.Step(1)
	stuck.Step(1)
	fill(s, 100, 100_000)
	if got := finish(patient, 1); !bytes.Equal(got.Body, want.Body) {
		t.Errorf("the reading changed under trimming: %v", got.Err)
	}
	for range 7 {
		fill(s, 100, 100_000)
	}
	if got := finish(stuck, 1); got.Err != rpctypes.ErrGRPCCompacted {
		t.Errorf("a reading that held back 70 MB gave %v", got.Err)
	}
}

func TestReadingEndsWithItsState(t *testing.T) {
	donor := newStore(t)
	fill(donor, 20, 1)
	for name, disturb := range map[string]func(*Store){
		"reset":  (*Store).Reset,
		"close":  (*Store).Close,
		"import": func(s *Store) { transfer(t, donor, s, s.Cursor(), 0) },
	} {
		s := newStore(t)
		fill(s, 10, 1)
		r := s.Read(api.Op_OP_RANGE, command(everything()).Body)
		r.Step(1)
		disturb(s)
		if got := finish(r, 1); got.Err != api.ErrNotServing || len(s.readings) != 0 {
			t.Errorf("%s: got %v", name, got.Err)
		}
	}
}

func TestLoweringTheHistoryLimitTrimsGradually(t *testing.T) {
	s := newStore(t)
	fill(s, 2000, 10)
	setLimits(s, 1000, 0)
	if s.Compacted() < 2 || s.Compacted() > 300 {
		t.Errorf("one entry compacted to %d", s.Compacted())
	}
	for range 10 {
		apply(s, nil)
	}
	if s.Compacted() < s.Revision()-10 {
		t.Errorf("compacted to %d of %d", s.Compacted(), s.Revision())
	}
}

func TestRegionsAreReportedBeforeUseAndPopulatingChangesNothing(t *testing.T) {
	s, plain := newStore(t), newStore(t)
	var regions [][]byte
	s.MapAhead(func(region []byte) {
		if len(bytes.Trim(region, "\x00")) != 0 {
			t.Error("a region was reported after its first use")
		}
		regions = append(regions, region)
	})
	fill(s, 5000, 1000)
	fill(plain, 5000, 1000)
	mapped, _ := s.table.arena.Mapped()
	if len(regions) < 2 || len(regions) != mapped-1 || !bytes.Contains(regions[0], []byte("vvvv")) {
		t.Fatalf("%d of %d regions were reported, or the first went unused", len(regions), mapped)
	}
	for _, region := range regions {
		arena.Populate(region)
	}
	if !proto.Equal(must[proto.Message](t, s, everything()), must[proto.Message](t, plain, everything())) {
		t.Error("the keys differ")
	}
}

func TestAPageWithoutACountStopsAtItsLimit(t *testing.T) {
	s := newStore(t)
	fill(s, 5000, 1)
	page := everything()
	page.Limit, page.Revision = 10, s.Revision()
	must[proto.Message](t, s, putOf([]byte("other"), 1))
	want := must[*pb.RangeResponse](t, s, page)
	api.MarkLaterPage(page)
	before := s.table.scanned
	got := must[*pb.RangeResponse](t, s, page)
	if got.Count = want.Count; !proto.Equal(got, want) || s.table.scanned-before > 20 {
		t.Errorf("it visited %d keys, and gave %v", s.table.scanned-before, got)
	}
}
