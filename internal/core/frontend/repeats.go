package frontend

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A retry or hedge of a write that has been applied here is answered from the result cache, even in an overload.
// So it is looked up before it is admitted, and meanwhile needs only its share of memory.

type repeat struct {
	call   *service.Call
	cameAt time.Duration
}

// lookUp asks whether a write has run, and reports whether there was room to ask.
func (f *Frontend) lookUp(c *service.Call, now time.Duration) bool {
	if !f.view.Serving || !f.admission.Borrow(classOf(c), c.Holder(), CallBytes(c)) {
		return false
	}
	f.cfg.Effects.LookUp(state.Lookup{Caller: repeat{c, now}, Command: c.Command})
	return true
}

// TakeLookup answers a repeated write that has run, and takes one that has not.
func (f *Frontend) TakeLookup(v View, lookup state.Lookup) {
	f.view = v
	asked := lookup.Caller.(repeat)
	f.admission.Repay(classOf(asked.call), asked.call.Holder(), CallBytes(asked.call))
	if !lookup.Ran || !f.view.Serving {
		f.takeCall(asked.call, store.Write, asked.cameAt)
		return
	}
	f.tally.Duplicates++
	a := loggedAnswer(lookup.Result)
	a.Index, a.Kept = f.view.Applied, true
	if queuedAt := asked.cameAt - asked.call.Queued; asked.call.Tracing.WantsTiming(f.view.Now-queuedAt, len(a.Body)) {
		a.Timing = new(f.cfg.Timing.LocalRead(timing.Stamps{Queued: queuedAt, Taken: asked.cameAt}, f.view.Now))
	}
	asked.call.Done(a)
}
