package poll

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPostponedWorkWaitsForACrowdButNotForEver(t *testing.T) {
	const write = time.Millisecond
	for crowd, want := range map[int]int{10: 0, 1000: 1000 - swampedSockets, 10_000: int(longestPostponement / write)} {
		synctest.Test(t, func(t *testing.T) {
			var order []Urgency
			stop := make(chan struct{})
			f := newFlusher(func(_ int, u Urgency) {
				order = append(order, u)
				time.Sleep(write)
			}, stop)
			for conn := range crowd {
				listed := new(Listing)
				f.Schedule(conn, listed, Background)
				f.Schedule(conn, listed, Postponed)
			}
			close(stop) // It still does all that is queued.
			f.run()
			if first := slices.Index(order, Postponed); len(order) != 2*crowd || first < want || first > want+3*backgroundTurn {
				t.Errorf("a crowd of %d had %d flushes, and the first postponed one was number %d", crowd, len(order), first)
			}
		})
	}
}
