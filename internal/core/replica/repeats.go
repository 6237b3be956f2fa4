package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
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
func (r *Replica) lookUp(c *service.Call, now time.Duration) bool {
	if !r.serving || !r.frontend.admission.Borrow(classOf(c), c.Holder(), callBytes(c)) {
		return false
	}
	r.handoff.lookUp(state.Lookup{Caller: repeat{c, now}, Command: c.Command})
	return true
}

func (r *Replica) takeLookup(lookup state.Lookup) {
	asked := lookup.Caller.(repeat)
	r.frontend.admission.Repay(classOf(asked.call), asked.call.Holder(), callBytes(asked.call))
	if !lookup.Ran || !r.serving {
		r.takeCall(asked.call, store.Write, asked.cameAt)
		return
	}
	r.tally.twins++
	asked.call.Done(service.Answer{Body: lookup.Result.Body, Err: lookup.Result.Err, Index: r.applied()})
}
