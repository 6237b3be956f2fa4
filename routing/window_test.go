package routing

import (
	"testing"
	"time"
)

// roundTrip answers all that is in flight, for a client that always has more to send, and returns what is then.
func roundTrip(w *Window, congested bool) int {
	for range w.inFlight {
		w.Answered(congested, 1)
		w.Leave()
		for range w.Room(1000, 1) {
			w.Enter()
		}
	}
	return w.inFlight
}

func TestAWindowHalvesAndDoublesInARoundTrip(t *testing.T) {
	var w Window
	for range 64 {
		w.Enter()
	}
	for _, want := range []int{32, 16, 8, 4, 2, 2} {
		if got := roundTrip(&w, true); got != want {
			t.Fatalf("%d in flight after a round trip of marks, not %d", got, want)
		}
	}
	for _, want := range []int{4, 8, 16} {
		if got := roundTrip(&w, false); got != want {
			t.Fatalf("%d in flight after a round trip without, not %d", got, want)
		}
	}
}

func TestAWindowLapsesOnlyOnceAnswersArePrompt(t *testing.T) {
	var w Window
	for range 10 {
		w.Enter()
	}
	w.Answered(true, 0)
	w.Leave()
	for i := range 4 {
		if room := w.Room(1000, windowLasts*time.Duration(i)); room != i {
			t.Errorf("after %d spells of silence there is room for %d", i, room)
		}
	}
	if w.Took(windowLasts); !w.Limits(windowLasts) || w.Limits(unprovenLasts) {
		t.Error("a late answer opened the window, or it never lapses")
	}
	if w.Took(time.Millisecond); w.Limits(windowLasts) || !w.Limits(windowLasts-1) {
		t.Error("after a prompt answer it does not lapse at the usual time")
	}
}
