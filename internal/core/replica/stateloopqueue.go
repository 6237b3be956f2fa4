package replica

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// maxTaskBytes limits the tasks that the state loop has yet to take, and so the time that it spends on them at once.
const maxTaskBytes = 256 << 10

// A stateLoopQueue gathers the next batch of requests for the state loop, and remembers what that has last said of itself.
type stateLoopQueue struct {
	next       state.Requests
	number     uint64           // of the last batch
	conditions state.Conditions // in it

	// untaken has the time of each batch that the state loop has yet to take, by a clock that stands
	// still while the consensus loop is itself held up. That clock is behind by excused.
	untaken []postedBatch
	excused time.Duration

	// The bytes of all tasks so far, and of those that have been taken.
	taskBytes, takenTaskBytes int64

	gauges state.Gauges
	queues []service.Queue
}

type postedBatch struct {
	at        time.Duration
	taskBytes int64 // the total by then
}

func (h *stateLoopQueue) apply(e *state.Apply)    { h.next.Entries = append(h.next.Entries, e) }
func (h *stateLoopQueue) read(r state.Read)       { h.next.Reads = append(h.next.Reads, r) }
func (h *stateLoopQueue) lookUp(l state.Lookup)   { h.next.Lookups = append(h.next.Lookups, l) }
func (h *stateLoopQueue) control(c state.Control) { h.next.Controls = append(h.next.Controls, c) }
func (h *stateLoopQueue) start(j state.Job)       { h.next.Jobs = append(h.next.Jobs, j) }

func (h *stateLoopQueue) task(t state.Task, bytes int) {
	h.taskBytes += int64(bytes)
	h.control(t)
}

func (h *stateLoopQueue) hasRoomForTasks() bool { return h.taskBytes-h.takenTaskBytes < maxTaskBytes }

// seal returns the batch and begins another, unless there is no reason to wake the state loop.
func (h *stateLoopQueue) seal(conditions state.Conditions, now time.Duration) (batch state.Requests, sealed bool) {
	mayBeHeldUp := h.next.FreedBytes >= state.MaxResultBytes/2
	if !h.next.HasWork() && conditions == h.conditions && !mayBeHeldUp {
		return batch, false
	}
	h.number++
	h.untaken = append(h.untaken, postedBatch{now - h.excused, h.taskBytes})
	h.conditions = conditions
	batch = h.next
	batch.Number = h.number
	batch.Conditions = conditions
	h.next = state.Requests{}
	return batch, true
}

func (h *stateLoopQueue) took(results *state.Results) {
	h.next.FreedBytes += results.Bytes
	if n := int(results.Taken - h.taken()); n > 0 {
		h.takenTaskBytes = h.untaken[n-1].taskBytes
		h.untaken = slices.Delete(h.untaken, 0, n)
	}
	h.gauges = results.Gauges
	h.queues = results.Queues
}

// taken is the number of the last batch that the state loop is known to have taken.
func (h *stateLoopQueue) taken() uint64 { return h.number - uint64(len(h.untaken)) }

// delay is how long the state loop has kept a batch waiting. It is timed here, since a loop that is stuck says nothing.
func (h *stateLoopQueue) delay(now time.Duration) time.Duration {
	if len(h.untaken) == 0 {
		return 0
	}
	return now - h.excused - h.untaken[0].at
}

// excuse is told that the consensus loop has been late, as it is when the whole process is paused.
func (h *stateLoopQueue) excuse(late time.Duration) { h.excused += late }
