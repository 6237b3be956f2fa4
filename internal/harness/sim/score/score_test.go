package score

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// sheet has a command each millisecond for five seconds. They take 4 ms, but fail in the given windows.
func sheet(bad ...time.Duration) *Sheet {
	s, fails := new(Sheet), map[time.Duration]bool{}
	for _, at := range bad {
		fails[at/Window] = true
	}
	for due := time.Duration(0); due < 5*time.Second; due += ms {
		if fails[due/Window] {
			s.Failed(due)
		} else {
			s.Answered(due, due+4*ms)
		}
	}
	return s
}

func TestFailuresStallTheirWindows(t *testing.T) {
	s := sheet(1000*ms, 1100*ms)
	stalled, failed, goodput := s.Stalled(0, 5000*ms), s.Failures(0, 5000*ms), s.Goodput(1000*ms, 2000*ms)
	if stalled != 200*ms || failed != 200 || goodput != 800 {
		t.Errorf("%v stalled, %d failed, and goodput was %v", stalled, failed, goodput)
	}
}

func TestARelapsePutsOffTheRecovery(t *testing.T) {
	for want, s := range map[time.Duration]*Sheet{
		0:         sheet(),
		200 * ms:  sheet(1000*ms, 1100*ms),
		2100 * ms: sheet(1000*ms, 3000*ms),
		Endless:   sheet(1000*ms, 4500*ms),
	} {
		if got := s.Recovery(8*ms, time.Second, 5*time.Second); got != want {
			t.Errorf("recovery is %v, and should be %v", got, want)
		}
	}
}
