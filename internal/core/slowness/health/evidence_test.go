package health

import (
	"testing"
	"time"
)

// A verdict for pauses outlasts them, and meanwhile every replica's replies slow down.
func TestEvidenceNeverShowsTheAccusedAsQuickerThanItsPeers(t *testing.T) {
	w := newWorld(fast)
	for range 20 {
		w.machines[4].frozen = true
		w.run(15 * ms)
		w.machines[4].frozen = false
		w.run(25 * ms)
	}
	if !w.detectors[0].Slow(4) {
		t.Fatal("there is no verdict")
	}
	for i := range w.machines {
		w.machines[i].reply = 40 * ms
	}
	for range 500 {
		w.run(ms)
		if v := w.detectors[0].Verdict(4); v.Resource != None && v.Delay <= v.Usual {
			t.Fatalf("the verdict is %q", v.Evidence())
		}
	}
}

func TestEvidenceDoesNotRoundItsDifferenceAway(t *testing.T) {
	a := Accusation{Resource: Network, Delay: 18400 * time.Microsecond, Usual: 17600 * time.Microsecond}
	if got, want := a.Evidence(), "replies take 18.400 ms against 17.600 ms on its peers"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
