package replica

import (
	"testing"
	"time"
)

// serveFor answers 1 KB each millisecond, every answer having waited so long.
func serveFor(a *admission, from, length, waited time.Duration) (end time.Duration) {
	for end = from; end < from+length; end += time.Millisecond {
		a.served(1000, waited, end)
	}
	return end
}

func newAdmission() *admission {
	a := &admission{byClient: map[uint64]int{}}
	a.calibrate(time.Millisecond, 0, false)
	return a
}

func TestOnlyAStandingQueueCausesRefusals(t *testing.T) {
	const client, backlog = 1, 1 << 20
	a := newAdmission()
	a.took(client, backlog)
	now := serveFor(a, time.Second, time.Second, 5*time.Millisecond)
	if now = serveFor(a, now, standingAfter/2, time.Second); !a.allows(client, backlog, now) {
		t.Error("refused in a burst")
	}
	if now = serveFor(a, now+5*time.Second, standingAfter/2, 5*time.Second); !a.allows(client, backlog, now) {
		t.Error("refused just after a stall")
	}
	if now = serveFor(a, now, standingAfter, time.Second); a.allows(client, backlog, now) {
		t.Error("allowed to add to a standing queue")
	}
	if now = serveFor(a, now, 2*overloadLingers, 5*time.Millisecond); !a.allows(client, backlog, now) {
		t.Error("still refused after the overload")
	}
}

func TestOverloadFallsOnTheGreedy(t *testing.T) {
	const greedy, modest, total = 1, 2, 1<<20 + 2000
	a := newAdmission()
	a.took(greedy, 1<<20)
	a.took(modest, 2000)
	now := serveFor(a, time.Second, time.Second, time.Second)
	if a.allows(greedy, total, now) || !a.allows(modest, total, now) {
		t.Errorf("greedy allowed: %v, modest allowed: %v", a.allows(greedy, total, now), a.allows(modest, total, now))
	}
}

// On starved machines every answer is late, queue or no queue, and a cluster that held only a
// tolerable wait's calls would refuse a load that it can carry.
func TestModestClientsAreRefusedOnlyOnceTheDoorIsSwamped(t *testing.T) {
	const clients, bytesAMillisecond = 200, 1000 // as serveFor answers
	a, now := newAdmission(), time.Second
	for _, step := range []struct {
		what           string
		length, waited time.Duration
		allowed        bool
	}{
		{"late answers", time.Second, 100 * time.Millisecond, true},
		{"a long queue", time.Second, 500 * time.Millisecond, false},
		{"a queue that refusals have just shortened", overloadLingers / 2, 100 * time.Millisecond, false},
		{"late answers again", overloadLingers, 100 * time.Millisecond, true},
	} {
		total := int(step.waited.Milliseconds()) * bytesAMillisecond
		for client := range uint64(clients) {
			a.byClient[client] = total / clients
		}
		if now = serveFor(a, now, step.length, step.waited); a.allows(0, total, now) != step.allowed {
			t.Errorf("with %s, allowed: %v", step.what, !step.allowed)
		}
	}
}

func TestASparedLeaderTakesOnlyAFewCalls(t *testing.T) {
	a := newAdmission()
	a.spareLeader(time.Second)
	client, total := uint64(0), 0
	for ; client < 1000 && a.allows(client, total, time.Second); client, total = client+1, total+1000 {
		a.took(client, 1000)
	}
	if client < 10 || client > 200 || !a.allows(client, total, time.Second+overloadLingers) {
		t.Errorf("it took calls from %d clients, or still refuses afterwards", client)
	}
}

func TestAGreedyClientIsRefusedBeforeTheDoorIsSwamped(t *testing.T) {
	const greedy, modest, total = 1, 2, 100_000 // what serveFor answers in 100 ms
	a := newAdmission()
	a.took(greedy, total-1000)
	a.took(modest, 1000)
	now := serveFor(a, time.Second, time.Second, 100*time.Millisecond)
	if a.allows(greedy, total, now) || !a.allows(modest, total, now) {
		t.Errorf("greedy allowed: %v, modest allowed: %v", a.allows(greedy, total, now), a.allows(modest, total, now))
	}
}
