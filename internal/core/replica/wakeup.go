package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A deferrable says which events need not wake the loop, because they would only wait for the next Step that it has planned.
// It holds until that Step, or until any other event.
type deferrable struct{ calls, batches bool }

// CallsCanWait reports whether writes and linearizable reads would only wait, if they were submitted before the next Step.
func (r *Replica) CallsCanWait() bool { return r.deferrable.calls }

// BatchesCanWait is the same for peers' messages with a batch, or a copy of one.
func (r *Replica) BatchesCanWait() bool { return r.deferrable.batches }

// CallsGathered says that the calls just submitted have waited for one another already, so the next Step may forward them.
func (r *Replica) CallsGathered() { r.frontend.EndSpacing() }

// planWakeUp ends a Step. It asks for another by the time that whatever waits is of use.
func (r *Replica) planWakeUp() {
	r.deferrable.calls = !r.due(r.frontend.GathersUntil())
	if r.raft.Leads() {
		r.deferrable.batches = !r.due(r.nextEntryAt())
		return
	}
	_, needsCopy := r.restorer.WaitingSince()
	r.deferrable.batches = !needsCopy
}

// A Gathering says how a busy replica lets its clients' calls gather for batches.
type Gathering struct {
	// Period is the longest that a call waits for others.
	Period time.Duration
	// Batches is the most that may go in one period.
	Batches int
}

// Gathering is one batch in two spacings, unless the quorum is far away. Each batch then costs a poll of every voter too.
// A replica that is short of processor time loses more by those than its calls gain, so it takes three spacings.
// Any other sends a batch in each (journal/gate.md and journal/one-clock.md).
func (r *Replica) Gathering() Gathering {
	v, spacing := r.view(), r.limits.BatchSpacing
	near := v.OwnVote() + v.CountVoters(func(p *group.Peer) bool { return p.Path.Distance() < r.limits.DirectFrom })
	switch {
	case near > len(v.Voters())/2:
		return Gathering{Period: 2 * spacing, Batches: 1}
	case r.cfg.Processor().HasRoom():
		return Gathering{Period: 3 * spacing, Batches: 3}
	}
	return Gathering{Period: 3 * spacing, Batches: 1}
}
