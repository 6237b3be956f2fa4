package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRuntimesLimitFollowsWhatIsLeft(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	synctest.Test(t, func(t *testing.T) {
		before := debug.SetMemoryLimit(-1)
		var left atomic.Int64
		left.Store(64 << 30)
		ctx, cancel := context.WithCancel(t.Context())
		go Limit(ctx, nil, left.Load)
		for _, want := range []int64{64 << 30, 32 << 30, 48 << 30} {
			left.Store(want + 1)
			time.Sleep(2 * limitEvery)
			if got := debug.SetMemoryLimit(-1); got != want {
				t.Errorf("the limit is %d, want %d", got, want)
			}
		}
		cancel()
		synctest.Wait()
		if got := debug.SetMemoryLimit(-1); got != before {
			t.Errorf("the limit was left at %d", got)
		}
	})
}

var sink []byte

func TestTheHeapGrowsByMoreWhenMarkingCostsMore(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMAXPROCS", "")
	defer runtime.SetDefaultGOMAXPROCS()
	const garbageBytes, rounds, pieceBytes = 128 << 20, 10, 1 << 20
	runtime.SetDefaultGOMAXPROCS() // whatever the variable said when the process began
	cores := runtime.GOMAXPROCS(0)
	for pointers, growth := range map[int]int{0: garbageBytes / leastGrowthShare, 2 << 20: garbageBytes} {
		synctest.Test(t, func(t *testing.T) {
			live := slices.Repeat([]*int{new(int)}, pointers)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go Manage(ctx, nil, garbageBytes, garbageBytes, func() int { return 0 })
			synctest.Wait()
			var before, after debug.GCStats
			debug.ReadGCStats(&before)
			for range rounds * growth / pieceBytes {
				sink = make([]byte, pieceBytes)
				// This waits for any collection to end. That takes real time, which simulated time would outrun.
				debug.SetGCPercent(debug.SetGCPercent(-1))
				time.Sleep(checkEvery)
				synctest.Wait()
			}
			debug.ReadGCStats(&after)
			runtime.KeepAlive(live)
			if n := after.NumGC - before.NumGC; n < rounds/3 || n > 3*rounds {
				t.Errorf("with %d pointers there were %d collections, want about %d", pointers, n, rounds)
			}
			if got := runtime.GOMAXPROCS(0); got <= cores {
				t.Errorf("%d processors for %d cores", got, cores)
			}
		})
	}
}

func TestLongMarkingsAreMadeRarerWhereMemoryIsAmple(t *testing.T) {
	const garbageMiB = 640
	for _, c := range []struct{ scannedMiB, ampleMiB, wantMiB int }{
		{4, 1500, 80}, {8, 1500, 160}, {16, 1500, 640}, {24, 1500, 1440}, {4000, 1500, 1500},
		{24, 0, 480}, {24, -100, 480}, {24, 500, 500}, {4000, 500, garbageMiB},
	} {
		if got := (sizes{scanned: c.scannedMiB << 20}).growth(garbageMiB<<20, c.ampleMiB<<20); got != c.wantMiB<<20 {
			t.Errorf("%+v: the heap grows by %d MiB", c, got>>20)
		}
	}
}
