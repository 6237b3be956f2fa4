package native

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// This file has what a connection does about users' rates, which package throttle enforces.

// noteRates takes what a request says of them. Only a trusted relay may vouch that a command has been paid for.
func (call *call) noteRates(request *api.Request) {
	call.Observer, call.wantsThrottled, call.Step = call, request.WantThrottled, request.Step
	if call.Step != api.Step_STEP_NONE && !call.conn.relay {
		call.Step = api.Step_STEP_CLAIMED
	}
}

// Throttled implements service.ThrottleObserver. The wait must not pass for a stall, here or at the relay that sent the call.
func (call *call) Throttled(wait time.Duration) {
	if call.throttled {
		return
	}
	call.throttled = true
	c := call.conn
	c.server.hedges.Ended(call.class, call.began, c.server.clock())
	if call.wantsThrottled {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.enqueue(outgoing{kind: api.Kind_KIND_ANSWER, id: call.id, outcome: api.Outcome_OUTCOME_THROTTLED, retryAfter: wait})
	}
}
