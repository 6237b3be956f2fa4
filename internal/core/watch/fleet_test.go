package watch

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func workerKey(i int) string { return fmt.Sprintf("/workers/%07d/orders", i) }

// newFleet gives each worker a key and a watch, on streams that many share, as a relay's are.
func newFleet(r *rig, workers int, prefixes bool) (streams []*client) {
	const watchersAStream = 256
	r.Limit(Limits{EventBytes: DefaultLimits().EventBytes, WatcherBytes: 1 << 30})
	for i := range workers {
		r.put(workerKey(i), 1)
	}
	for i := range workers {
		if i%watchersAStream == 0 {
			streams = append(streams, r.client())
		}
		request := &pb.WatchCreateRequest{Key: []byte(workerKey(i)), PrevKv: true}
		if prefixes {
			request.RangeEnd = []byte(workerKey(i) + "~")
		}
		streams[len(streams)-1].watch(request)
		streams[len(streams)-1].take()
	}
	return streams
}

func laggingWatchers(streams []*client) (n int) {
	for _, c := range streams {
		n += c.lagging.Len()
	}
	return n
}

func TestDeletingAFleetsKeysCostsInProportionToTheFleet(t *testing.T) {
	const workers, spared, budget = 10_000, 100, 1000
	for _, prefixes := range []bool{false, true} {
		r := newRig(t, 1<<30)
		r.sliceKeys = 100
		streams := newFleet(r, workers, prefixes)
		r.delete(workerKey(spared), workerKey(workers-spared))
		r.Pump(r.now, budget)
		if n := laggingWatchers(streams); n > deliveryFactor*budget {
			t.Errorf("one pump dealt with %d watchers", n)
		}
		for pumps := 0; r.Pump(r.now, budget); pumps++ {
			if pumps*budget > 50*workers {
				t.Fatalf("%d watchers still lag after %d pumps", laggingWatchers(streams), pumps)
			}
		}
		told := map[string]int{}
		for _, c := range streams {
			for _, response := range c.take() {
				if e := response.Events; len(e) != 1 || e[0].Type != mvccpb.Event_DELETE || e[0].PrevKv == nil {
					t.Fatalf("got %v, want a deletion with its previous value", response)
				}
				told[string(response.Events[0].Kv.Key)]++
			}
		}
		for i := range workers {
			if n, deleted := told[workerKey(i)], spared <= i && i < workers-spared; n > 1 || (n == 1) != deleted {
				t.Fatalf("worker %d had %d events", i, n)
			}
		}
	}
}

func TestALaneThatLosesItsPlaceDemotesAFleetInSlices(t *testing.T) {
	const workers, budget = 5000, 1000
	r := newRig(t, 1000)
	streams := newFleet(r, workers, false)
	plain := r.client()
	plain.watch(&pb.WatchCreateRequest{Key: []byte(workerKey(0))})
	plain.take()
	r.put(workerKey(0), 1)
	for range 100 {
		r.put("other", 100)
		r.store.CollectGarbage(workers)
	}
	r.Pump(r.now, budget)
	if n := laggingWatchers(streams); n == 0 || n > budget {
		t.Errorf("one pump dealt with %d watchers", n)
	}
	r.settle()
	r.put(workerKey(0), 1)
	r.settle()
	if got := plain.take(); len(got) != 2 || laggingWatchers(streams) > 0 {
		t.Errorf("got %v, want both puts, and no watcher lagging", got)
	}
	if got := streams[0].take(); len(got) != 1 || got[0].CompactRevision == 0 {
		t.Errorf("a watcher whose previous value has been trimmed got %v", got)
	}
}

// BenchmarkIdleFleet is what 500,000 watchers of their own keys add to changes that concern few of them.
func BenchmarkIdleFleet(b *testing.B) {
	const workers = 500_000
	r := newRig(b, 1<<20)
	r.sliceKeys = 1
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	streams := newFleet(r, workers, false)
	runtime.GC()
	runtime.ReadMemStats(&after)
	r.settle()

	b.Run("put", func(b *testing.B) {
		for i := 0; b.Loop(); i = (i + 7919) % workers {
			r.put(workerKey(i), 1)
			r.Pump(r.now+time.Millisecond, 1000)
			streams[i/256].take()
		}
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/workers, "B/watcher")
	})
	b.Run("deletion-elsewhere", func(b *testing.B) {
		for b.Loop() {
			r.put("a", 1)
			r.put("b", 1)
			r.delete("a", "c")
			r.settle()
			for range 2 { // which settle the deletion, so that the next is done in slices too
				r.index++
				r.store.Apply(r.index, 1, &wire.Entry{Tick: new(wire.Tick)}, nil)
			}
		}
	})
}
