package frontend

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
)

// callOverhead is about what a call costs in memory beyond its body.
const callOverhead = 512

type call struct {
	*service.Call // nil once answered
	ticket        admission.Ticket
	takenAt       time.Duration
	deadline      time.Duration
	write         bool
	stale         bool // a read that has skipped the wait for a quorum
	forwarded     bool
	doubted       bool  // a copy may run unseen: the state has jumped past it, or it comes after the answer
	jumped        bool  // the state has jumped ahead since this frontend forwarded it
	clockCeiling  int64 // from a read's round
	rebirths      uint8
	duplicate     *call // a later copy of the same write, which waits for the same result

	inSet bool       // it is a renewal, and is not logged as a command
	paced bool       // it has been in frontend.costlySets
	span  lease.Span // in the batch that last carried it

	deferred    bool      // it is in frontend.costly
	turn        pace.Turn // from there, until it has run
	resultBytes int       // the room that its result is to have
	cost        int64     // as in service.Expense
}

func answered(c *call) bool { return c.Call == nil }

func callBytes(c *service.Call) int { return len(c.Command.Body) + callOverhead }

func classOf(c *service.Call) admission.Class {
	if service.IsRenewal(c.Command) {
		return admission.Renewal
	}
	return admission.Ordinary
}

// answer ends a call, and its duplicates.
func (f *Frontend) answer(c *call, a service.Answer) {
	for ; c != nil; c = c.duplicate {
		f.answerCopy(c, a)
	}
}

// answerCopy ends a call, but not its duplicates.
func (f *Frontend) answerCopy(c *call, a service.Answer) {
	a.Index = f.view.Applied
	a.Congested = c.write && f.admission.Congested(f.view.Now-c.takenAt)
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

func (f *Frontend) record(request *service.Call, a service.Answer, took time.Duration, cost int64) {
	if f.cfg.Recorder != nil {
		f.cfg.Recorder.Record(request, service.Expense{Took: took, ResponseBytes: len(a.Body), Cost: cost, Failed: a.Outcome != service.Final})
	}
}
