package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func scatteredKey(i int) []byte { return fmt.Appendf(nil, "/size/%x", mix(uint64(i))>>(4*(i%8))) }

func TestAKeyTakesLittleMoreThanItsBytes(t *testing.T) {
	const keys, mostOverhead = 20_000, 170
	s := newStore(t)
	for i := range keys {
		apply(s, entryOf(command(putOf(scatteredKey(i), i%64))))
	}
	taken := int64(s.table.arena.Used())
	if overhead := (taken - s.Bytes()) / keys; overhead > mostOverhead || taken > s.Footprint()*21/20 {
		t.Errorf("a key's overhead is %d bytes; they take %d, and count as %d", overhead, taken, s.Footprint())
	}
}

func TestTheHistoryIsChargedAsOldLogsWere(t *testing.T) {
	s := newStore(t)
	apply(s, entryOf(command(putOf([]byte("k"), 10))))
	if got := s.HistoryBytes(); got != 96+1+10 {
		t.Errorf("a put was charged %d bytes", got)
	}
}

// BenchmarkStepsBySize fills a store, overwrites it and empties it. No step should be longer in a larger one.
func BenchmarkStepsBySize(b *testing.B) {
	const putsAStep, tidyBudget = 100, 512
	for _, keys := range []int{1_200_000, 12_000_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			for b.Loop() {
				s, random := New(), rand.New(rand.NewPCG(1, 1))
				setLimits(s, 16<<20, 1<<40)
				var populating sync.WaitGroup
				s.MapAhead(func(region []byte) { populating.Go(func() { Populate(region) }) })
				write := func(key func(i int) int) {
					for i := range putsAStep {
						apply(s, entryOf(command(putOf(scatteredKey(key(i)), i%64))))
					}
					s.CollectGarbage(tidyBudget)
				}
				timeSteps(b, "fill", func(step int) bool {
					write(func(i int) int { return step*putsAStep + i })
					return step+1 < keys/putsAStep
				})
				b.ReportMetric(float64(int64(s.table.arena.Used())-s.Bytes())/float64(keys), "overhead-B/key")
				timeSteps(b, "overwrite", func(step int) bool {
					write(func(int) int { return random.IntN(keys) })
					return step < keys*3/2/putsAStep
				})
				began := time.Now()
				runtime.GC()
				b.ReportMetric(time.Since(began).Seconds()*1000, "collect-ms")
				deleteInSteps(b, s, tidyBudget)
				populating.Wait()
				s.Close()
			}
		})
	}
}

func deleteInSteps(b *testing.B, s *Store, tidyBudget int) {
	deletion := entryOf(command(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
	timeSteps(b, "delete", func(step int) bool {
		e := entryOf(command(&pb.CompactionRequest{Revision: s.Revision()}))
		if step == 0 {
			e = deletion
		}
		e.DeleteSliceKeys = 512
		apply(s, e)
		return s.CollectGarbage(tidyBudget) || s.Deleting()
	})
}

// timeSteps reports this thread's time for the median step and for the longest, so a busy machine matters less.
func timeSteps(b *testing.B, name string, step func(n int) (more bool)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var times []time.Duration
	for more := true; more; {
		began := threadTime()
		more = step(len(times))
		times = append(times, threadTime()-began)
	}
	b.Log(name, len(times), "steps; the longest is number", slices.Index(times, slices.Max(times)))
	slices.Sort(times)
	for suffix, i := range map[string]int{"-median-µs": len(times) / 2, "-p999-µs": len(times) * 999 / 1000, "-longest-µs": len(times) - 1} {
		b.ReportMetric(float64(times[i].Microseconds()), name+suffix)
	}
}
