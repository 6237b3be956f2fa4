package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAgendaGivesTheEarliestAppointmentThatStands(t *testing.T) {
	var a agenda
	rng, calls, want := rand.New(rand.NewPCG(1, 2)), make([]call, 50), map[*call]time.Time{}
	for range 5000 {
		c := &calls[rng.IntN(len(calls))]
		if delete(want, c); rng.IntN(3) > 0 {
			want[c] = time.Unix(1+rng.Int64N(100), 0)
		}
		a.book(c, want[c])
		if len(a) != len(want) {
			t.Fatalf("%d appointments, want %d", len(a), len(want))
		}
		for c, at := range want {
			if got := a[c.place-1]; got.call != c || !got.at.Equal(at) || at.Before(a[0].at) {
				t.Fatalf("an appointment at %v is booked at %v, and the first is at %v", at, got.at, a[0].at)
			}
		}
	}
}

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
