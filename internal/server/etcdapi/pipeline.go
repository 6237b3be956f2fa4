package etcdapi

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// renewalBytes is about what a renewal holds while it is in a pipeline.
	renewalBytes = 96
	// promptCalls is how many calls a pipeline makes before it gathers renewals for the next.
	promptCalls = 64
	// etcd's Go client repeats an unanswered renewal twice a second, which would multiply a fleet's load whenever answers are late.
	// So a repetition waits for the answer, or for the first renewal that comes repeatSpacing after the original.
	repeatSpacing = 2 * time.Second
)

// A pipeline holds one stream's renewals from when they are read until their answers are due, which is in order. Each takes
// a round of consensus, so all are under way together. The more calls are unanswered, the more leases the next one names.
// Its owner guards it.
type pipeline struct {
	// submit must not block. It has done called later, under the same guard.
	submit func(c *api.Command, done func(service.Answer))

	queue  []*renewal // oldest first
	unsent int        // at the end of the queue
	calls  int        // unanswered
}

type renewal struct {
	lease    int64
	repeats  bool      // the one before it
	cameAt   time.Time // or when its original did
	response []byte
	failure  *service.Answer
}

func (p *pipeline) bytes() int { return len(p.queue) * renewalBytes }

// add takes a renewal, which waits for flush.
func (p *pipeline) add(lease int64) {
	r := &renewal{lease: lease, cameAt: time.Now()}
	if last := p.last(); last.lease == lease && last.response == nil && r.cameAt.Sub(last.cameAt) < repeatSpacing {
		r.repeats = true
		r.cameAt = last.cameAt
	}
	p.queue = append(p.queue, r)
	p.unsent++
}

// last returns the newest renewal, or a zero one.
func (p *pipeline) last() renewal {
	if len(p.queue) == 0 {
		return renewal{}
	}
	return *p.queue[len(p.queue)-1]
}

// flush submits the renewals that wait, if they are worth a call. Otherwise the next answer does.
func (p *pipeline) flush() {
	enough := p.calls < promptCalls || p.unsent >= min(p.calls, api.MaxRenewed)
	canWait := p.last().repeats && p.unsent < promptCalls
	if enough && !canWait {
		p.sendUnsent()
	}
}

func (p *pipeline) sendUnsent() {
	if n := p.unsent; n > 0 {
		p.unsent = 0
		p.send(append([]*renewal(nil), p.queue[len(p.queue)-n:]...)...)
	}
}

func (p *pipeline) send(renewals ...*renewal) {
	leases := make([]int64, len(renewals))
	for i, r := range renewals {
		leases[i] = r.lease
	}
	p.calls++
	p.submit(service.RenewalOf(leases...), func(a service.Answer) {
		p.calls--
		if a.Err != nil {
			renewals[0].failure = new(a) // which ends the stream
			return
		}
		for i, r := range renewals {
			r.response = service.PartOfRenewalResponse(a.Body, leases, i, i+1)
			if r.response == nil {
				p.send(r)
			}
		}
		p.sendUnsent()
	})
}

// next removes and returns the oldest renewal if it has been answered, and otherwise returns nil.
func (p *pipeline) next() *renewal {
	if len(p.queue) == 0 || p.queue[0].response == nil && p.queue[0].failure == nil {
		return nil
	}
	oldest := p.queue[0]
	p.queue[0], p.queue = nil, p.queue[1:]
	if len(p.queue) == 0 {
		p.queue = nil
	}
	return oldest
}
