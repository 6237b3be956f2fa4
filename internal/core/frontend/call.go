package frontend

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// callOverhead is about what a call costs in memory beyond its body.
const callOverhead = 512

type call struct {
	*service.Call // nil once answered
	ticket        admission.Ticket
	takenAt       time.Duration
	sentAt        time.Duration        // in a batch or a round, for the first time; see timing.Stamps
	confirmation  *timing.Confirmation // of a read's round, once there is one
	deadline      time.Duration
	write         bool
	stale         bool // a read that has skipped the wait for a quorum
	forwarded     bool
	mayHaveRun    bool   // a copy may run unseen: the state has jumped past it, or it comes after the answer
	jumped        bool   // the state has jumped ahead since this frontend forwarded it
	clockCeiling  int64  // from a read's round
	readIndex     uint64 // likewise
	rebirths      uint8
	duplicate     *call // a later copy of the same write, which waits for the same result

	advance int // what it has paid for the history that it may add: see package writerate

	inSet bool       // it is a renewal, and is not logged as a command
	paced bool       // it has been in frontend.costlySets
	span  lease.Span // in the batch that last carried it

	deferred    bool      // it is in frontend.costly
	turn        pace.Turn // from there, until it has run
	resultBytes int       // the room that its result is to have
	cost        int64     // as in service.Expense
}

func answered(c *call) bool { return c.Call == nil }

// prefetchCalls asks for the first window of some calls. Each is three objects in a chain.
// In three passes, the processor waits for each link of all the chains at once.
func prefetchCalls(calls []*call) {
	calls = calls[:min(len(calls), prefetch.Window)]
	prefetch.Each(calls)
	for _, c := range calls {
		if !answered(c) {
			prefetch.Value(c.Call)
		}
	}
	for _, c := range calls {
		if !answered(c) {
			prefetch.Value(c.Command)
		}
	}
}

// TakeReadResults passes each result to TakeReadResult. Their calls have left the cache while they waited, so it asks for a window of them at a time.
func (f *Frontend) TakeReadResults(v View, results []state.ReadResult) {
	var calls [prefetch.Window]*call
	for window := range slices.Chunk(results, len(calls)) {
		for i := range window {
			calls[i] = window[i].Caller.(*call)
		}
		prefetchCalls(calls[:len(window)])
		for _, result := range window {
			f.TakeReadResult(v, result)
		}
	}
}

// CallBytes is the memory that a call is charged for.
func CallBytes(c *service.Call) int { return len(c.Command.Body) + callOverhead }

func classOf(c *service.Call) admission.Class {
	if service.IsRenewal(c.Command) {
		return admission.Renewal
	}
	return admission.Ordinary
}

// answer ends a call, and its duplicates.
func (f *Frontend) answer(c *call, a service.Answer) {
	for first := c; c != nil; c = c.duplicate {
		c.sentAt = first.sentAt
		f.answerCopy(c, a)
	}
}

// answerCopy ends a call, but not its duplicates.
func (f *Frontend) answerCopy(c *call, a service.Answer) {
	a.Index = f.view.Applied
	// A long read takes long by nature, and says nothing of the queues.
	a.Congested = (c.write || c.cost == 0) && f.admission.Mark(c.Tracing.Socket+c.Queued+f.view.Now-c.takenAt)
	if c.Tracing.WantsTiming(c.Queued+f.view.Now-c.takenAt, len(a.Body)) {
		a.Timing = new(f.explain(c, a.Outcome))
	}
	request := c.Call
	c.Call = nil
	if a.Outcome == service.Final {
		f.admission.Release(c.ticket, f.view.Now)
	} else {
		f.admission.Drop(c.ticket, f.view.Now)
	}
	f.countAnswer(c, a.Outcome)
	f.record(request, a, f.view.Now-c.takenAt, c.cost)
	request.Done(a)
}

// markSent is told that a call goes in a batch or a round.
func (c *call) markSent(now time.Duration) { c.sentAt = min(c.sentAt, now) }

// explain returns the stages of a call that ends now.
func (f *Frontend) explain(c *call, outcome service.Outcome) service.Timing {
	stamps := timing.Stamps{Age: c.Tracing.Age(), Queued: c.takenAt - c.Queued, Taken: c.takenAt, Sent: c.sentAt}
	switch t, now := f.cfg.Timing, f.view.Now; {
	case c.write && outcome == service.Final:
		return t.AppliedWrite(stamps, now)
	case c.write:
		return t.UnappliedWrite(stamps, now)
	case c.stale:
		return t.LocalRead(stamps, now)
	case c.confirmation != nil:
		return t.ConfirmedRead(stamps, *c.confirmation, now)
	default:
		return t.UnconfirmedRead(stamps, now)
	}
}

func (f *Frontend) record(request *service.Call, a service.Answer, took time.Duration, cost int64) {
	if f.cfg.Recorder != nil {
		f.cfg.Recorder.Record(request, service.Expense{Took: took, ResponseBytes: len(a.Body), Cost: cost, Failed: a.Outcome != service.Final, Err: a.Err})
	}
}
