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
	// So a repetition waits for the answer, but only until repeatSpacing after the last call, which no lease's TTL is below.
	repeatSpacing = 2 * time.Second
)

// A pipeline holds one stream's renewals from when they are read until their answers are due, which is in order. Each takes
// a round of consensus, so all are under way together. The more calls are unanswered, the more leases the next one names.
// Its owner guards it.
type pipeline struct {
	// submit must not block. It has done called later, under the same guard.
	submit func(c *api.Command, done func(service.Answer))
	// post has a change made under that guard. It is called on a timer's goroutine.
	post func(change func())

	queue  []*renewal // oldest first
	unsent int        // at the end of the queue
	calls  int        // unanswered
	sentAt time.Time  // of the newest renewal that has been sent
	timed  bool       // a timer will send the rest
}

type renewal struct {
	lease    int64
	repeats  bool // the one before it
	response []byte
	failure  *service.Answer
}

func (p *pipeline) bytes() int { return len(p.queue) * renewalBytes }

// add takes a renewal, which waits for flush.
func (p *pipeline) add(lease int64) {
	last := p.last()
	repeats := p.calls > 0 && last.lease == lease && last.response == nil
	p.queue = append(p.queue, &renewal{lease: lease, repeats: repeats})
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
	canWait := p.last().repeats && p.unsent < promptCalls && time.Since(p.sentAt) < repeatSpacing
	switch {
	case canWait:
		p.limitWait()
	case enough:
		p.sendUnsent()
	}
}

// limitWait sees that repetitions are sent in time. The last call may have been committed at once, and only its answer be late.
func (p *pipeline) limitWait() {
	if p.timed {
		return
	}
	p.timed = true
	time.AfterFunc(repeatSpacing-time.Since(p.sentAt), func() {
		p.post(func() {
			p.timed = false
			p.sendUnsent()
		})
	})
}

func (p *pipeline) sendUnsent() {
	if n := p.unsent; n > 0 {
		p.unsent = 0
		p.sentAt = time.Now()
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
