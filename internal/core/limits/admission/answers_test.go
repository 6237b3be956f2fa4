package admission

import (
	"testing"
	"time"
)

// refusesReadsAt returns when a read with a long timeout is first refused, or zero, as the wait for the link follows a curve.
func refusesReadsAt(wait func(now time.Duration) time.Duration) time.Duration {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	for now := time.Duration(0); now < 10*time.Second; now += 50 * ms {
		if c.SetAnswerWait(wait(now)); !c.AdmitsRead(time.Minute, now) {
			return now
		}
	}
	return 0
}

func TestReadsAreRefusedOnlyOnceTheirAnswersKeepPilingUp(t *testing.T) {
	if at := refusesReadsAt(func(now time.Duration) time.Duration { return now / 3 }); at < time.Second || at > 2*time.Second {
		t.Errorf("at 1.5 times the link's rate, the first refusal came after %v", at)
	}
	if at := refusesReadsAt(func(now time.Duration) time.Duration { return min(now, 900*ms) }); at != 0 {
		t.Errorf("a queue that had stopped growing drew a refusal after %v", at)
	}
}

func TestWhatCannotBeAnsweredInTimeIsNotTaken(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	if c.SetAnswerWait(800 * ms); c.AdmitsRead(500*ms, 0) || !c.AdmitsRead(time.Second, 0) {
		t.Error("a read is not judged by its timeout")
	}
	if !c.Congested(ms) {
		t.Error("an answer that must wait for the link is not marked")
	}
	if !c.TooLate(time.Second, 10*ms) || c.TooLate(time.Second, 100*ms) || c.TooLate(ms, 10*ms) {
		t.Error("a write is not judged by what it has waited, and the time that it has left")
	}
}

func TestAFewMarksAreNoOverload(t *testing.T) {
	for every, want := range map[time.Duration]bool{3 * ms: true, 50 * ms: false} {
		c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
		for now := time.Duration(0); now < time.Second; now += ms {
			took := ms
			if now%every == 0 {
				took = time.Second
			}
			c.advance(now)
			c.Mark(took)
		}
		if got := c.HoldsClientsBack(time.Second); got != want || c.HoldsClientsBack(3*time.Second) {
			t.Errorf("with a mark every %v, clients are held back: %v", every, got)
		}
	}
}
