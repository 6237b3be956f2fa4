package meter

import (
	"testing"
	"time"
)

const ms, s = time.Millisecond, time.Second

// slowDuring is ten seconds of a command each millisecond, which take 2 ms unless due in a span.
func slowDuring(latency time.Duration, spans ...[2]time.Duration) *Meter {
	m := &Meter{}
	for due := time.Duration(0); due < 10*s; due += ms {
		took := 2 * ms
		for _, span := range spans {
			if due >= span[0] && due < span[1] {
				took = latency
			}
		}
		m.Add(due, took)
	}
	return m
}

func TestRecoveryAndStalls(t *testing.T) {
	for name, test := range map[string]struct {
		*Meter
		recovery, stalled time.Duration
	}{
		"unnoticed":      {slowDuring(0), 0, 0},
		"mild":           {slowDuring(10*ms, [2]time.Duration{2 * s, 3 * s}), s, 0},
		"failures":       {slowDuring(Never, [2]time.Duration{2 * s, 2500 * ms}), 500 * ms, 500 * ms},
		"relapse":        {slowDuring(s, [2]time.Duration{2 * s, 3 * s}, [2]time.Duration{6 * s, 7 * s}), 5 * s, 2 * s},
		"never recovers": {slowDuring(s, [2]time.Duration{2 * s, 10 * s}), Never, 8 * s},
	} {
		if recovery, stalled := test.Recovery(2*s, 10*s, 4*ms), test.Stalled(2*s, 10*s); recovery != test.recovery || stalled != test.stalled {
			t.Errorf("%s: recovery %v and stalled %v, want %v and %v", name, recovery, stalled, test.recovery, test.stalled)
		}
	}
}

func TestFailuresAreInfinitelySlowAndLateAnswersAreNotGoodput(t *testing.T) {
	if got, want := slowDuring(Never, [2]time.Duration{0, 200 * ms}).Between(0, 10*s), (Summary{9800, 200, 2 * ms, Never, Never}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := slowDuring(5*s, [2]time.Duration{s, 4 * s}).Goodput(2*s, 4*s); got != 0 {
		t.Errorf("goodput is %v while nothing is answered", got)
	}
}
