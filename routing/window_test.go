package routing

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// A queued is a call of a test's.
type queued struct {
	turn     Turn[*queued]
	began    time.Duration
	answerAt time.Duration
	marked   bool
}

// enterAll returns those of n new calls that may go.
func enterAll(w *Window[*queued], n int, now time.Duration) (inside []*queued) {
	for range n {
		if c := new(queued); w.Enter(&c.turn, c, Never, now) {
			inside = append(inside, c)
		}
	}
	return inside
}

func takeAll(w *Window[*queued], now time.Duration) (inside []*queued) {
	for c, ok := w.Next(now); ok; c, ok = w.Next(now) {
		inside = append(inside, c)
	}
	return inside
}

// roundTrip answers all that is in flight, for a client that always has more to send, and returns what is then.
func roundTrip(w *Window[*queued], inFlight []*queued, congested bool) (next []*queued) {
	for _, c := range inFlight {
		w.Answered(&c.turn, congested, Never, 1)
		next = slices.Concat(next, enterAll(w, 2, 1), takeAll(w, 1))
	}
	return next
}

func TestAWindowHalvesAndDoublesInARoundTrip(t *testing.T) {
	var w Window[*queued]
	inFlight := enterAll(&w, 64, 1)
	for _, want := range []int{32, 16, 8, 4, 2, 2} {
		if inFlight = roundTrip(&w, inFlight, true); len(inFlight) != want {
			t.Fatalf("%d in flight after a round trip of marks, not %d", len(inFlight), want)
		}
	}
	for _, want := range []int{4, 8, 16} {
		if inFlight = roundTrip(&w, inFlight, false); len(inFlight) != want {
			t.Fatalf("%d in flight after a round trip without, not %d", len(inFlight), want)
		}
	}
}

func TestAWindowLapsesOnlyOnceAnswersArePrompt(t *testing.T) {
	var w Window[*queued]
	inFlight := enterAll(&w, 10, 0)
	w.Answered(&inFlight[0].turn, true, Never, 0)
	enterAll(&w, 100, 0)
	var probes []*queued
	for i := range 4 {
		if probes = append(probes, takeAll(&w, windowLasts*time.Duration(i))...); len(probes) != i {
			t.Fatalf("after %d spells of silence %d more have gone", i, len(probes))
		}
	}
	now := 3 * windowLasts
	if w.Answered(&inFlight[1].turn, false, Never, now); !w.Limits(now) || w.Limits(unprovenLasts) {
		t.Error("a late answer opened the window, or it never lapses")
	}
	if w.Answered(&probes[2].turn, false, Never, now+ms); w.Limits(windowLasts) || !w.Limits(windowLasts-1) {
		t.Error("after a prompt answer it does not lapse at the usual time")
	}
}

func TestARefusalNarrowsTheWindowBelowWhatWasTakenAndItsCallGoesFirst(t *testing.T) {
	var w Window[*queued]
	inFlight := enterAll(&w, 4, 0)
	w.Refused(&inFlight[3].turn, 0)
	if extra := slices.Concat(enterAll(&w, 5, 0), takeAll(&w, 0)); len(extra) > 0 {
		t.Fatalf("%d more went, beside the three that were taken", len(extra))
	}
	if w.Answered(&inFlight[0].turn, false, Never, ms); len(takeAll(&w, ms)) > 0 {
		t.Fatal("a call went beside the two that are left")
	}
	w.Answered(&inFlight[1].turn, false, Never, ms)
	if next := takeAll(&w, ms); !slices.Equal(next, inFlight[3:]) {
		t.Errorf("%d went, and the refused call is inside: %v", len(next), inFlight[3].turn.Inside())
	}
}

// A bottleneck is one client and a server that answers a thousand calls a second, in order. It runs in steps of 1 ms.
type bottleneck struct {
	window   Window[*queued]
	now      time.Duration
	freeAt   time.Duration
	inFlight []*queued
	begun    []*queued // whose deadlines have not come

	// These change the server, unless they are zero.
	perCall time.Duration // how long it works on each call
	jitter  float64       // the share of its answers that are late, though nothing queues
	timeout time.Duration // the callers'

	failed int
	took   map[time.Duration]time.Duration // the longest wait for an answer, by the second in which the call began
}

const bottleneckTimeout = 5 * time.Second

func (b *bottleneck) begin() {
	c := &queued{began: b.now}
	b.begun = append(b.begun, c)
	if b.window.Enter(&c.turn, c, b.now+cmp.Or(b.timeout, bottleneckTimeout), b.now) {
		b.send(c)
	}
}

func (b *bottleneck) send(c *queued) {
	b.freeAt = max(b.freeAt, b.now) + cmp.Or(b.perCall, ms)
	c.answerAt, c.marked = b.freeAt+2*ms, b.freeAt-b.now > 50*ms
	b.inFlight = append(b.inFlight, c)
}

// run lets time pass, with calls at random. Ended is called as each ends.
func (b *bottleneck) run(lasts time.Duration, rate float64, ended func()) {
	if b.took == nil {
		b.took = map[time.Duration]time.Duration{}
	}
	rng := rand.New(rand.NewPCG(1, uint64(b.now)))
	end := func(c *queued) {
		second := c.began.Truncate(time.Second)
		b.took[second] = max(b.took[second], b.now-c.began)
		ended()
	}
	for until := b.now + lasts; b.now < until; b.now += ms {
		for range 4 {
			if rng.Float64() < rate/4000 {
				b.begin()
			}
		}
		for len(b.inFlight) > 0 && b.inFlight[0].answerAt <= b.now {
			c := b.inFlight[0]
			if b.inFlight = b.inFlight[1:]; c.turn.Inside() {
				calm := 12 * ms
				if b.jitter > 0 && rng.Float64() < b.jitter {
					calm = 2 * ms
				}
				b.window.Answered(&c.turn, c.marked, calm, b.now)
				end(c)
			}
		}
		for len(b.begun) > 0 && b.begun[0].began+cmp.Or(b.timeout, bottleneckTimeout) <= b.now {
			c := b.begun[0]
			if b.begun = b.begun[1:]; c.turn.Inside() || c.turn.KeptOut() {
				b.window.Leave(&c.turn, b.now)
				b.failed++
				end(c)
			}
		}
		for _, c := range takeAll(&b.window, b.now) {
			b.send(c)
		}
	}
}

func TestFreshCallsDoNotWaitForWhatAnOverloadHasLeft(t *testing.T) {
	for _, overload := range []struct {
		rate  float64
		lasts time.Duration
	}{{1500, 5 * time.Second}, {3000, 2 * time.Second}, {3000, 20 * time.Second}, {1200, 30 * time.Second}} {
		var b bottleneck
		b.run(overload.lasts, overload.rate, func() {})
		b.run(10*time.Second, 600, func() {})
		for second := overload.lasts + 2*time.Second; second < b.now-time.Second; second += time.Second {
			if b.took[second] > 50*ms {
				t.Errorf("%v: a call that began %v afterwards took %v", overload, second-overload.lasts, b.took[second])
			}
		}
		if excess := (overload.rate - 1000) * overload.lasts.Seconds(); float64(b.failed) > excess {
			t.Errorf("%v: %d failed, of an excess of %.0f", overload, b.failed, excess)
		}
	}
}

func TestABacklogThatSpareCapacityCanDrainFailsNoCall(t *testing.T) {
	for _, load := range []struct{ burst, usual float64 }{{2000, 300}, {2000, 0}, {1400, 600}, {1400, 950}} {
		var b bottleneck
		b.run(2*time.Second, load.burst, func() {})
		if b.run(30*time.Second, load.usual, func() {}); b.failed > 0 {
			t.Errorf("%v: %d failed", load, b.failed)
		}
	}
}

// Each caller waits for its answer, so there is never capacity to spare, and the queue never drains.
func TestAFixedNumberOfCallersAllTakeTurns(t *testing.T) {
	var b bottleneck
	b.run(2*time.Second, 1250, b.begin) // Each arrival adds a caller.
	leaving := 300
	b.run(30*time.Second, 0, func() {
		if leaving--; leaving < 0 {
			b.begin()
		}
	})
	if b.failed > 0 {
		t.Errorf("%d calls failed", b.failed)
	}
}

// B1916. Calls near their deadlines once went ahead of the pace while answers were late, and so kept the answers late.
func TestABacklogNearItsDeadlinesDoesNotKeepFreshCallsLate(t *testing.T) {
	for lasts := 2 * time.Second; lasts <= 6*time.Second; lasts += 500 * ms {
		var b bottleneck
		b.run(lasts, 2000, func() {})
		b.run(10*time.Second, 300, func() {})
		for second := (lasts + 2500*ms).Truncate(time.Second); second < b.now-time.Second; second += time.Second {
			if b.took[second] > 50*ms {
				t.Errorf("after %v: a call that began %v later took %v", lasts, second-lasts, b.took[second])
			}
		}
	}
}

// B2345. The server is slow for a spell, in which the calls pile up, and then has room for twenty thousand a second.
func TestABacklogGoesAtThePaceOfAClusterThatHasMended(t *testing.T) {
	for _, perCall := range []time.Duration{4 * ms, 16 * ms} {
		for _, usualRate := range []float64{5, 50, 1500} {
			for jitter, limit := range map[float64]time.Duration{0: 3500 * ms, 0.1: 8 * time.Second, 1: 8 * time.Second} {
				b := bottleneck{perCall: perCall, jitter: jitter, timeout: 30 * time.Second}
				b.run(8*time.Second, 1500, func() {})
				backlog, mendedAt := b.window.room.calls, b.now
				for b.perCall = ms / 20; b.window.room.calls > 0; {
					b.run(100*ms, usualRate, func() {})
				}
				if took := b.now - mendedAt; took > limit || b.failed > 0 {
					t.Errorf("after %v a call, with %v calls a second and %v of the answers late: a backlog of %d took %v, and %d calls failed",
						perCall, usualRate, jitter, backlog, took, b.failed)
				}
			}
		}
	}
}

// loseHopelessBacklog has calls run out of time while the server is slow. It returns an error if many more do once that has mended.
func loseHopelessBacklog(jitter float64) error {
	b := bottleneck{perCall: 16 * ms, jitter: jitter}
	b.run(8*time.Second, 1500, func() {})
	backlog := b.window.room.calls
	b.perCall, b.failed = ms/20, 0
	if b.run(10*time.Second, 50, func() {}); b.failed > backlog/3 {
		return fmt.Errorf("%d calls failed, of a backlog of %d", b.failed, backlog)
	}
	return nil
}

// B2345
func TestMostOfAHopelessBacklogIsSavedOnceTheClusterHasMended(t *testing.T) {
	if err := loseHopelessBacklog(0); err != nil {
		t.Error(err)
	}
}

func TestMostOfAHopelessBacklogIsSavedThoughSomeAnswersAreLate(t *testing.T) {
	knownbug.Expect(t, "B2421", "calls failed", loseHopelessBacklog(0.1))
}
