package sim

import (
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/state"
)

// A stateThread runs a process's state loop apart from its consensus loop. Each turn comes after a random delay,
// and so does the other loop's sight of its results.
type stateThread struct {
	p *process

	requests []state.Requests
	results  []state.Results

	turnAt    time.Duration
	turnDue   bool
	idleTurns int
}

var stateStall = fault{"stalled state loop", func(_ *chaos, m *Machine, d time.Duration) { m.StallState(d) }}

// StallState stops the state loop, and nothing else, for a while. It needs Config.StateDelay.
func (m *Machine) StallState(d time.Duration) { m.stalledUntil = max(m.stalledUntil, m.c.now+d) }

// startStateThread returns what replica.Config calls PostRequests.
func (p *process) startStateThread() func(state.Requests) {
	if p.c.cfg.StateDelay == 0 {
		return nil
	}
	t := &stateThread{p: p}
	p.stateThread = t
	return func(batch state.Requests) {
		t.requests = append(t.requests, batch)
		t.wake(t.soon())
	}
}

// onStateLoop has something done where the watches are.
func (p *process) onStateLoop(task func(*state.Loop)) {
	p.post(input{do: func(time.Duration) { p.replica.OnStateLoop(task, 0) }})
}

func (t *stateThread) soon() time.Duration { return t.p.c.now + t.p.c.upTo(t.p.c.cfg.StateDelay) }

func (t *stateThread) wake(at time.Duration) {
	if t.turnDue && t.turnAt <= at {
		return
	}
	t.turnAt = at
	t.turnDue = true
	t.p.c.agenda.add(at, func() {
		if !t.p.alive() || !t.turnDue || t.turnAt != at {
			return
		}
		t.turnDue = false
		if until := max(t.p.pausedUntil, t.p.stalledUntil); at < until {
			t.wake(until + t.p.c.upTo(t.p.c.cfg.StateDelay))
		} else {
			t.turn()
		}
	})
}

func (t *stateThread) turn() {
	p, c := t.p, t.p.c
	inputs := len(t.requests)
	if len(t.requests) > 1 {
		c.Reached["batches waited for the state loop"]++
	}
	t.takeRequests()
	now := p.clock()
	next := p.replica.StateLoop().Step(now, t.deliver)
	c.ledger.stepped(p)

	t.idleTurns++
	if inputs > 0 || next > now {
		t.idleTurns = 0
	} else if t.idleTurns > maxIdleTurns {
		c.fail("no spinning", "%s's state loop took %d turns in a row without an input", p.name, t.idleTurns)
	}
	rest := time.Duration(math.Ceil(float64(next-now) / p.rate))
	t.wake(c.now + max(rest, time.Duration(float64(turnCost)*p.CPU)))
}

func (t *stateThread) takeRequests() {
	for _, batch := range t.requests {
		t.p.replica.StateLoop().Take(batch, t.deliver)
	}
	t.requests = nil
}

func (t *stateThread) deliver(results state.Results) {
	t.results = append(t.results, results)
	t.p.c.agenda.add(t.soon(), func() {
		if t.p.alive() {
			t.p.post(input{do: t.takeOldestResults})
		}
	})
}

func (t *stateThread) takeOldestResults(now time.Duration) {
	oldest := t.results[0]
	t.results = t.results[1:]
	t.p.replica.TakeResults(oldest, now)
}

// drain passes on all that is on its way, as Replica.Close requires.
func (t *stateThread) drain() {
	for len(t.requests)+len(t.results) > 0 {
		t.takeRequests()
		for len(t.results) > 0 {
			t.takeOldestResults(t.p.clock())
		}
	}
}
