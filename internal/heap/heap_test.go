package heap

import (
	"context"
	"runtime/debug"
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
		go Limit(ctx, left.Load)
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
