package netpath

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTheRoundTripFollowsThePathAndNotItsQueues(t *testing.T) {
	var e Estimate
	var now time.Duration
	for _, step := range []struct {
		what            string
		lasts, measured time.Duration
		loaded          bool
		want            time.Duration
	}{
		{"at first", 10 * ms, 2 * ms, false, 2 * ms},
		{"a brief queue", 300 * ms, 80 * ms, false, 2 * ms},
		{"after it", time.Second, 2 * ms, false, 2 * ms},
		{"a queue of its own making", time.Minute, 80 * ms, true, 2 * ms},
		{"a longer path", 1100 * ms, 50 * ms, false, 50 * ms},
		{"a shorter one, under load", 10 * ms, 5 * ms, true, 5 * ms},
	} {
		for end := now + step.lasts; now < end; now += 5 * ms {
			e.Timed(step.measured, step.loaded, now)
		}
		if e.RoundTrip() != step.want || e.Distance() != 2*ms {
			t.Errorf("%s: the round trip is %v, want %v; the distance is %v", step.what, e.RoundTrip(), step.want, e.Distance())
		}
	}
	e.Timed(time.Minute, false, now+time.Minute)
	if e.RoundTrip() != 5*ms {
		t.Errorf("an answer that an outage held up made the round trip %v", e.RoundTrip())
	}
}

func TestTheWindowFillsAnyPathAndQueuesLittle(t *testing.T) {
	const piece = 16 << 10
	for _, roundTrip := range []time.Duration{ms / 10, 2 * ms, 50 * ms, time.Second} {
		for _, rate := range []float64{250e3, 10e6, 1e9} {
			var e Estimate
			e.Timed(roundTrip, false, 0)
			crossing := time.Duration(piece / rate * float64(time.Second))
			settled := 40 * (roundTrip + turnaround + crossing)
			var now, linkFree, longestQueue time.Duration
			var arrivals []time.Duration
			carried := 0
			for now < 2*settled {
				for len(arrivals)*piece < max(e.Window(), 2*piece) {
					longestQueue = max(longestQueue, linkFree-now)
					linkFree = max(linkFree, now) + crossing
					arrivals = append(arrivals, linkFree+roundTrip)
				}
				now, arrivals = arrivals[0], arrivals[1:]
				e.Carried(piece, now)
				if now > settled {
					carried += piece
				}
			}
			used := float64(carried) / settled.Seconds() / rate
			if used < 0.95 || longestQueue > roundTrip+2*turnaround+4*crossing {
				t.Errorf("%v and %g bytes a second: %.2f of it was used, and a piece queued for %v", roundTrip, rate, used, longestQueue)
			}
		}
	}
}
