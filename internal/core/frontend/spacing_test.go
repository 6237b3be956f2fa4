package frontend

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestOnlyCrowdedBatchesMakeTheNextWaitLonger(t *testing.T) {
	r := newRig()
	for i, step := range []struct {
		calls, batches int
		gathers        bool
	}{{1, 1, false}, {1, 2, false}, {5, 3, true}, {1, 3, true}, {0, 4, false}, {1, 5, false}} {
		r.step(rigSpacing, step.calls, store.Write)
		if gathers := r.GathersUntil() > r.view.Now; len(r.forwarded) != step.batches || gathers != step.gathers {
			t.Fatalf("after step %d there are %d batches, and gathering is %v", i, len(r.forwarded), gathers)
		}
	}
}

func TestCrowdedReadsAloneKeepTheLeastSpacing(t *testing.T) {
	r := newRig()
	r.step(rigSpacing, 5, store.Read)
	if wait := r.GathersUntil() - r.view.Now; wait != rigSpacing {
		t.Errorf("the next round waits %v", wait)
	}
}
