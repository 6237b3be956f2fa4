package forward

import (
	"errors"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/relay"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
)

// Submit is service.Backend's.
func (s *Switch) Submit(call *service.Call) {
	status, _ := s.cfg.Replica.Status()
	c := s.newLocalCall(call)
	switch to, diverted := s.ready.Load(), s.diverted.Load(); {
	case to != nil:
		c.forward(to)
	case diverted != nil && (c.isEverydayWrite() || c.cannotAwaitLog()):
		c.divert(diverted)
	case status.Serving && !status.Forwarding:
		if c.mayBeLent(status) {
			c.lent = s.lender.lend(call, status.Applied)
			c.lent.stamp(call.Command)
		}
		c.nameRenewal(call)
		s.calls.add(c)
		call.Done = c.done
		s.cfg.Replica.Submit(call)
	case status.Forwarding:
		c.forwardOr(func() { c.forward(s.cfg.Replica) })
	default:
		c.forward(s.cfg.Replica)
	}
}

// A localCall is a call as it was before a source, which may change it, was given it.
type localCall struct {
	owner   *Switch
	call    service.Call
	command api.Command
	began   time.Time // if it has a timeout
	floor   int64     // the Switch's, when it began
	lent    identity  // zero unless the Switch has named it

	// Its shard's mutex guards these.
	slot      int // or unlisted
	takenBack bool
	race      *race // nil unless it is hedged, and set only while it is listed
}

const unlisted = -1

func (s *Switch) newLocalCall(call *service.Call) *localCall {
	from := call.Command
	c := &localCall{owner: s, call: *call, floor: s.floor.get(), command: api.Command{
		Op: from.Op, Body: from.Body, Credential: from.Credential,
		Session: from.Session, Sequence: from.Sequence, Born: from.Born, LowestUnanswered: from.LowestUnanswered,
	}}
	c.call.Command = &c.command
	if call.Timeout > 0 {
		c.began = time.Now()
	}
	return c
}

// done takes the replica's answer.
func (c *localCall) done(a service.Answer) {
	takenBack := c.owner.calls.remove(c)
	if c.race != nil {
		c.finishRace(a)
		return
	}
	if c.isLent() {
		c.owner.lender.settle(c.lent)
	}
	switch {
	case takenBack:
	case c.isLent() && refusesIdentity(a): // The replica's own session is not forgotten so easily.
		c.submitLocally()
	case a.Outcome == service.Refused && errors.Is(a.Err, api.ErrNotServing):
		c.forwardOr(func() { c.call.Done(a) })
	default:
		c.answer(a)
	}
}

// answer passes on any source's answer, unless it is to a serializable read and from below the floor.
func (c *localCall) answer(a service.Answer) {
	revision := feeds.RevisionOf(a.Body)
	c.owner.floor.raise(revision)
	if wentBack := a.Err == nil && revision < c.floor; wentBack {
		if body := linearizable(&c.command); body != nil {
			c.readAgain(body)
			return
		}
	}
	c.call.Done(a)
}

// readAgain submits another body in place of a read's own. If no quorum can be asked, it refuses at once, so that the client can go elsewhere.
func (c *localCall) readAgain(body []byte) {
	c.owner.await(func(to *runningRelay) {
		again := c.clone()
		again.Command.Body = body
		status, _ := c.owner.cfg.Replica.Status()
		switch peers := c.owner.relay; {
		case to != nil || !status.CutOff:
			c.owner.Submit(again)
		case peers != nil && peers.canServe():
			c.owner.newLocalCall(again).forward(peers)
		default:
			c.call.Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
		}
	})
}

// forwardOr is for a call that has not run.
func (c *localCall) forwardOr(otherwise func()) {
	c.owner.await(func(to *runningRelay) {
		if to == nil {
			otherwise()
		} else {
			c.forward(to)
		}
	})
}

func (c *localCall) forward(to Source) {
	call := c.clone()
	call.Done = c.answer
	to.Submit(call)
}

// divert gives a call to the replica after all if the relay refuses it, which says that it went no further.
func (c *localCall) divert(to Source) {
	call := c.clone()
	call.Done = func(a service.Answer) {
		if a.Outcome == service.Refused {
			c.submitLocally()
		} else {
			c.answer(a)
		}
	}
	to.Submit(call)
}

// submitLocally is for a call that has not run. It does not block.
func (c *localCall) submitLocally() {
	c.owner.await(func(*runningRelay) { c.forward(c.owner.cfg.Replica) })
}

func (c *localCall) isEverydayWrite() bool {
	switch c.command.Op {
	case api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN, api.Op_OP_LEASE_GRANT, api.Op_OP_LEASE_REVOKE:
		return !relay.OnlyReads(&c.command)
	default:
		return false
	}
}

// clone returns the call with the time that it has left.
func (c *localCall) clone() *service.Call {
	call := &c.owner.newLocalCall(&c.call).call
	if call.Timeout > 0 {
		call.Timeout = max(call.Timeout-time.Since(c.began), time.Millisecond)
	}
	return call
}

// mayRunTwice is false for a call with a Room, which the replica could use after the other copy had been answered.
func (c *localCall) mayRunTwice() bool {
	return c.call.Room == nil && (service.IsRenewal(&c.command) || relay.OnlyReads(&c.command))
}

// localCalls are those that the replica has not answered. They are divided by connection, to keep the mutexes quiet.
type localCalls [64]callShard

type callShard struct {
	mu    sync.Mutex
	calls []*localCall
	_     [32]byte // the rest of a cache line
}

func (l *localCalls) shardOf(c *localCall) *callShard { return &l[c.call.Client%uint64(len(l))] }

func (l *localCalls) add(c *localCall) {
	shard := l.shardOf(c)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	c.slot = len(shard.calls)
	shard.calls = append(shard.calls, c)
}

func (l *localCalls) remove(c *localCall) (takenBack bool) {
	shard := l.shardOf(c)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if c.slot != unlisted {
		last := len(shard.calls) - 1
		shard.calls[c.slot] = shard.calls[last]
		shard.calls[c.slot].slot = c.slot
		shard.calls[last] = nil
		shard.calls = shard.calls[:last]
	}
	return c.takenBack
}

// takeBack forwards the calls that may run twice. The others are left to the replica, and to their hedges.
func (l *localCalls) takeBack(to Source) {
	for i := range l {
		for _, c := range l[i].takeRepeatable() {
			c.forward(to)
		}
	}
}

func (shard *callShard) takeRepeatable() (taken []*localCall) {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	for _, c := range shard.calls {
		c.slot = unlisted
		if !c.takenBack && c.mayRunTwice() {
			c.takenBack = true
			taken = append(taken, c)
		}
	}
	shard.calls = nil
	return taken
}

// cannotAwaitLog reports whether a call that may run twice is better off with the peers of a replica that lags.
func (c *localCall) cannotAwaitLog() bool {
	if c.command.Op == api.Op_OP_RANGE {
		return c.owner.starved.Load() && c.mayRunTwice() && linearizable(&c.command) == nil
	}
	return service.IsRenewal(&c.command)
}

// divertWaiting takes such calls back from the replica.
func (l *localCalls) divertWaiting(to Source) {
	for i := range l {
		for _, c := range l[i].takeWaiting() {
			c.divert(to)
		}
	}
}

func (shard *callShard) takeWaiting() (taken []*localCall) {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	for _, c := range shard.calls {
		if !c.takenBack && c.cannotAwaitLog() {
			c.takenBack = true
			taken = append(taken, c)
		}
	}
	return taken
}
