package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// churns are write patterns that keep making the store forget deletions. Each is called with
// 0, 1, 2 and so on, on a store that starts with churnKeys keys.
var churns = map[string]func(t failer, s *Store, n int){
	"new names": func(t failer, s *Store, n int) {
		must[proto.Message](t, s, putOf(keyName(churnKeys+n), 100))
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: keyName(n)})
	},
	"names that come back": func(t failer, s *Store, n int) {
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: keyName(n % churnKeys)})
		must[proto.Message](t, s, putOf(keyName((n+churnKeys-50)%churnKeys), 100))
	},
	"bulk deletions": func(t failer, s *Store, n int) {
		must[proto.Message](t, s, putOf(keyName(churnKeys+n), 100))
		if n%200 == 0 {
			must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: keyName(n), RangeEnd: keyName(n + 200)})
		}
	},
	"leases that end": func(t failer, s *Store, n int) {
		const live = 300
		must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: int64(n + 1), TTL: 100})
		must[proto.Message](t, s, &pb.PutRequest{Key: keyName(churnKeys + n), Lease: int64(n + 1)})
		if n >= live {
			must[proto.Message](t, s, &pb.LeaseRevokeRequest{ID: int64(n + 1 - live)})
		}
	},
	"a compaction after every write": func(t failer, s *Store, n int) {
		must[proto.Message](t, s, putOf(keyName(churnKeys+n), 100))
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: keyName(n)})
		must[proto.Message](t, s, &pb.CompactionRequest{Revision: s.Revision()})
	},
	"values larger than a chunk": func(t failer, s *Store, n int) {
		must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: keyName(n)})
		must[proto.Message](t, s, putOf(keyName(churnKeys+n), 1+5000*int(boolInt(n%100 == 0))))
	},
}

const churnKeys = 2000

// Ten steps of churn come between any two chunks, which is more than the smallest history holds.
func TestATransferConvergesHoweverFewDeletionsAreRemembered(t *testing.T) {
	for name, churn := range churns {
		for _, history := range []int64{1, 4000} {
			for _, start := range []string{"empty", "stale"} {
				t.Run(fmt.Sprintf("%s/%d/%s", name, history, start), func(t *testing.T) {
					testConvergence(t, churn, history, start == "stale")
				})
			}
		}
	}
}

func testConvergence(t *testing.T, churn func(failer, *Store, int), history int64, stale bool) {
	// The twin replays nothing. It stops at the moment at which the export is to end.
	from, twin, to, reloaded := newStore(t), newStore(t), newStore(t), newStore(t)
	setLimits(from, history, 0)
	fill(from, churnKeys, 100)
	steps := 0
	write := func(n int) {
		for range n {
			churn(t, from, steps)
			tidy(from)
			steps++
		}
	}
	var at Cursor
	if stale {
		transfer(t, from, reloaded, nil, 0)
		at = transfer(t, from, to, nil, 0)
		write(3 * churnKeys / 2)
	}
	var mostKeys int64
	for chunks, final := 0, false; !final; chunks++ {
		chunk, err := from.Export(at, make([]byte, 0, 4096))
		if err != nil || chunks > 1000 {
			t.Fatalf("chunk %d: %v", chunks, err)
		}
		if chunk.Current {
			twin.Reset()
			transfer(t, from, twin, nil, 0)
		}
		for _, s := range []*Store{to, reloaded} {
			if at, final, err = s.Import(chunk.Data); err != nil {
				t.Fatalf("chunk %d: %v", chunks, err)
			}
		}
		mostKeys = max(mostKeys, to.table.liveKeys)
		write(10)
	}
	if to.Hash() != twin.Hash() || reloaded.Hash() != twin.Hash() {
		t.Fatalf("the states differ")
	}
	sameHistory(t, to, twin)
	audit(t, to)
	if most := max(twin.table.liveKeys, churnKeys) * 13 / 10; mostKeys > most {
		t.Errorf("the importer held %d keys at one time, and ended with %d", mostKeys, to.table.liveKeys)
	}
	// The last cursor serves for the next increment.
	transfer(t, from, to, at, 4096)
	sameHistory(t, to, from)
}

// Watchers are not served during an import, so nobody would release their hold.
func TestAWatchersHoldDoesNotKeepDeletedKeysThroughAnImport(t *testing.T) {
	const keys = 1000
	from, to := newStore(t), newStore(t)
	fill(from, keys, 1)
	at := transfer(t, from, to, nil, 0)
	if !to.Hold(to.PositionOf(to.Revision())) {
		t.Fatal("the hold was refused")
	}
	setLimits(from, 1, 0)
	must[proto.Message](t, from, &pb.DeleteRangeRequest{Key: keyName(1), RangeEnd: keyName(keys)})
	must[proto.Message](t, from, putOf(keyName(0), 1))
	for from.Compacted() < from.Revision() {
		apply(from, nil)
	}
	tidy(from)
	transfer(t, from, to, at, 0)
	if to.Hash() != from.Hash() {
		t.Errorf("the states differ")
	}
}

func TestTheEndOfAnImportIsSliced(t *testing.T) {
	const keys, budget = 50_000, 500
	from, to := newStore(t), newStore(t)
	fill(from, keys, 1)
	at := transfer(t, from, to, nil, 0) // all of it is history still, which the importer must tidy first
	setLimits(from, 1, 0)
	must[proto.Message](t, from, &pb.DeleteRangeRequest{Key: keyName(1), RangeEnd: keyName(keys)})
	must[proto.Message](t, from, putOf(keyName(0), 1))
	for from.Compacted() < from.Revision() {
		apply(from, nil)
	}
	tidy(from)
	chunk, _ := from.Export(at, nil)
	if _, final, err := to.Importer().Receive(chunk.Data); err != nil || !final {
		t.Fatalf("final %v, %v", final, err)
	}
	for !to.Whole() {
		before := to.table.liveKeys
		if _, err := to.Importer().Finish(budget); err != nil || before-to.table.liveKeys > budget+1 {
			t.Fatalf("a slice removed %d keys: %v", before-to.table.liveKeys, err)
		}
	}
	if to.Hash() != from.Hash() {
		t.Errorf("the states differ")
	}
	audit(t, to)
}

// A watch must not be told that nothing happened to a key whose deletion was swept, not sent.
func TestASweptKeyIsAGapForAQuietWatch(t *testing.T) {
	for _, deletedBefore := range []bool{false, true} {
		from, to := newStore(t), newStore(t)
		fill(from, 2, 1)
		if deletedBefore {
			must[proto.Message](t, from, &pb.DeleteRangeRequest{Key: keyName(0)})
		}
		at, since := transfer(t, from, to, nil, 0), from.Revision()+1
		must[proto.Message](t, from, putOf(keyName(0), 1))
		must[proto.Message](t, from, &pb.DeleteRangeRequest{Key: keyName(0)})
		must[proto.Message](t, from, putOf(keyName(1), 1))
		setLimits(from, 1, 0)
		tidy(from)
		setLimits(from, DefaultHistoryBytes, 0) // so that the importer forgets nothing by itself
		transfer(t, from, to, at, 0)
		survey := to.Survey(keyName(0), nil, since)
		survey.Step(100)
		if changes, _, ok := survey.Result(nil); ok {
			t.Errorf("deleted before: %v. The survey found %d changes of 2, and no gap", deletedBefore, len(changes))
		}
	}
}

// BenchmarkSweep times the slices of the largest list and sweep of a full-sized state, of which half
// has been deleted and forgotten. Run it with -benchtime 1x.
func BenchmarkSweep(b *testing.B) {
	const keys = 2_000_000
	from, to := newStore(b), newStore(b)
	setLimits(from, 1, 0)
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(keys) {
		apply(from, entryOf(command(putOf(keyName(i), 1024))))
	}
	at := transfer(b, from, to, nil, 0)
	for i := 0; i < keys; i += 2 {
		apply(from, entryOf(command(&pb.DeleteRangeRequest{Key: keyName(i)})))
		tidy(from)
	}
	var listing, sweeping []time.Duration
	bytes := 0
	for final := false; !final; {
		began := time.Now()
		chunk, err := from.Export(at, make([]byte, 0, 256<<10))
		listing, bytes = append(listing, time.Since(began)), bytes+len(chunk.Data)
		if err == nil {
			at, final, err = to.Importer().Receive(chunk.Data)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	for !to.Whole() {
		began := time.Now()
		if _, err := to.Importer().Finish(4096); err != nil {
			b.Fatal(err)
		}
		sweeping = append(sweeping, time.Since(began))
	}
	b.ReportMetric(float64(bytes)/1e6, "MB")
	for name, times := range map[string][]time.Duration{"list": listing, "sweep": sweeping} {
		slices.Sort(times)
		b.ReportMetric(float64(len(times)), name+"-slices")
		b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
	}
}

// B1381.
func TestADonorThatHasYetToWriteItsMarkersHasNoneSweptAway(t *testing.T) {
	const keys = 100
	prompt, late, to := newStore(t), newStore(t), newStore(t)
	for _, s := range []*Store{prompt, late} {
		setLimits(s, 1<<20, 0)
		fill(s, keys, 1)
		apply(s, &wire.Entry{DeleteSliceKeys: 1})
		deleted := must[*pb.DeleteRangeResponse](t, s, deleteKeys(0, keys))
		for i := range keys {
			must[proto.Message](t, s, putOf(keyName(keys+i), 1000))
		}
		must[proto.Message](t, s, &pb.CompactionRequest{Revision: deleted.Header.Revision})
	}
	prompt.table.writeAllMarkers()
	at, _ := WithLists(to.Cursor())
	for _, donor := range []*Store{prompt, prompt, late} {
		if place, _, _ := decodeCursor(at); donor == late {
			at = place.encode(cursorDetail{listed: keys + keys/2}) // The last list ended amid the markers.
		}
		chunk, err := donor.Export(at, make([]byte, 0, 16<<10))
		if err == nil {
			at, _, err = to.Import(chunk.Data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	transfer(t, prompt, to, at, 0)
	sameHistory(t, to, prompt)
}
