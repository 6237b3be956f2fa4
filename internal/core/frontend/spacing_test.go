package frontend

import (
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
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

func TestOnlyACrowdedBatchDelaysARound(t *testing.T) {
	for writes, want := range map[int]int{1: 1, 5: 0} {
		r, rounds := newRig(), 0
		r.cfg.Effects.AskIndex = func(uint64, bool) { rounds++ }
		r.step(rigSpacing, writes, store.Write)
		if r.step(1, 1, store.Read); rounds != want {
			t.Errorf("after %d writes there are %d rounds, want %d", writes, rounds, want)
		}
	}
}

func TestACostlyWritesTurnDelaysNoOtherCall(t *testing.T) {
	r, rounds := newRig(), 0
	r.cfg.Effects.AskIndex = func(uint64, bool) { rounds++ }
	r.step(rigSpacing, 1, store.Write)
	r.AnswerWrite(r.view, r.forwarded[0], 0, store.Result{Err: store.ErrDeferred})
	r.Submit(r.view, &service.Call{Command: &api.Command{Op: api.Op_OP_RANGE}, Done: func(service.Answer) {}}, store.Read, r.view.Now)
	r.step(rigSpacing, 1, store.Write)
	if len(r.forwarded) != 3 || rounds != 1 {
		t.Errorf("there are %d batches and %d rounds of reads, want 3 and 1", len(r.forwarded), rounds)
	}
}
