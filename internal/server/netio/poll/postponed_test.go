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

// postponedFor returns how long each piece of work waits, one of which is postponed after each step, a second apart.
func postponedFor(t *testing.T, steps int, step func(f *Flusher[time.Time])) (waits []time.Duration) {
	synctest.Test(t, func(*testing.T) {
		stop := make(chan struct{})
		defer close(stop)
		f := newFlusher(func(since time.Time, _ Urgency) { waits = append(waits, time.Since(since).Round(time.Second)) }, stop)
		go f.run()
		for range steps {
			step(f)
			f.Schedule(time.Now(), new(Listing), Postponed)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
	})
	return waits
}

func TestPostponedWorkWaitsForACrowdsHandshakes(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		clients int
		take    time.Duration
		want    []time.Duration
	}{
		"a few":                   {arrivingSockets - 1, s, []time.Duration{0}},
		"a crowd":                 {arrivingSockets, s, []time.Duration{s}},
		"one that keeps arriving": {arrivingSockets, time.Minute, []time.Duration{3 * s, 3 * s, 3 * s, 3 * s, 3 * s}},
	} {
		got := postponedFor(t, len(c.want), func(f *Flusher[time.Time]) {
			began := time.Now()
			for range c.clients {
				f.BeginHandshake(began)
				time.AfterFunc(c.take, func() { f.EndHandshake(began) })
			}
		})
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the work waited %v, want %v", name, got, c.want)
		}
	}
}

func TestAHandshakeThatTakesLongIsForgotten(t *testing.T) {
	for _, later := range []time.Duration{2 * handshakePeriod, time.Hour} {
		var h handshakes
		h.begin(0)
		if n := h.count(handshakePeriod); n != 1 {
			t.Errorf("%d are counted after one period", n)
		}
		h.begin(later)
		before := h.count(later)
		h.end(0)
		if after := h.count(later); before != 1 || after != 1 {
			t.Errorf("after %v, %d are counted before it ends, and %d afterwards", later, before, after)
		}
	}
}
