package client

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeadlineRunsOnceAtTheEarliestTimeAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var a deadline
		var rings []time.Time
		a.run = func() {
			mu.Lock()
			defer mu.Unlock()
			a.passed()
			rings = append(rings, time.Now())
		}
		for i, waits := range [][]time.Duration{{5, 2}, {2, 5}, {3}, {900, 1}} {
			mu.Lock()
			now := time.Now()
			for _, wait := range waits {
				a.advanceTo(now.Add(wait*time.Millisecond), now)
			}
			mu.Unlock()
			time.Sleep(time.Second)
			mu.Lock()
			if want := now.Add(slices.Min(waits) * time.Millisecond); len(rings) != i+1 || !rings[i].Equal(want) {
				t.Errorf("set for %v ms, it rang at %v; want once more, at %v", waits, rings, want)
			}
			mu.Unlock()
		}
	})
}
