package node

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/state"
)

// B1900. The loop may use up the queue's signal while it still has results from before, and the queue gives no other until it is emptied.
func TestTheLoopIsNotLeftToSleepWhileResultsWait(t *testing.T) {
	var now time.Duration
	s := newStateRunner(func() time.Duration { return now })
	entry, reads := state.Results{Applied: make([]*state.Apply, 1)}, state.Results{}
	passed := 0
	take := func(state.Results, time.Duration) { passed, now = passed+1, now+clientSlice }

	s.deliver(entry)
	s.deliver(reads)
	if !s.passResults(take, now) || passed != 1 {
		t.Fatalf("passed %d results in one slice, want 1 and word of more", passed)
	}
	s.deliver(reads)
	<-s.results.Ready() // The loop's select may choose this or its timer.
	for s.passResults(take, now) {
	}
	if signalled := len(s.results.Ready()) > 0; passed < 3 && !signalled {
		t.Fatalf("passed %d results of 3, and nothing will wake the loop for the last", passed)
	}
}
