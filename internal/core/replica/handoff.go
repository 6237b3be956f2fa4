package replica

import (
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// A handoff gathers the next batch of requests for the state loop, and remembers what that has last said of itself.
type handoff struct {
	next       state.Requests
	number     uint64           // of the last batch
	conditions state.Conditions // in it

	gauges state.Gauges
	queues []service.Queue
}

func (h *handoff) apply(e *state.Apply)    { h.next.Entries = append(h.next.Entries, e) }
func (h *handoff) read(r state.Read)       { h.next.Reads = append(h.next.Reads, r) }
func (h *handoff) lookUp(l state.Lookup)   { h.next.Lookups = append(h.next.Lookups, l) }
func (h *handoff) control(c state.Control) { h.next.Controls = append(h.next.Controls, c) }
func (h *handoff) start(j state.Job)       { h.next.Jobs = append(h.next.Jobs, j) }

// expectClock matters only to reads, so it waits for a batch that has a reason to go.
func (h *handoff) expectClock(millis int64) { h.next.ExpectedClock = max(h.next.ExpectedClock, millis) }

// seal returns the batch and begins another, unless there is no reason to wake the state loop.
func (h *handoff) seal(conditions state.Conditions) (batch state.Requests, sealed bool) {
	mayBeHeldUp := h.next.FreedBytes >= state.MaxResultBytes/2
	if !h.next.HasWork() && conditions == h.conditions && !mayBeHeldUp {
		return batch, false
	}
	h.number++
	h.conditions = conditions
	batch = h.next
	batch.Number = h.number
	batch.Conditions = conditions
	h.next = state.Requests{}
	return batch, true
}

func (h *handoff) took(results *state.Results) {
	h.next.FreedBytes += results.Bytes
	h.gauges = results.Gauges
	h.queues = results.Queues
}
