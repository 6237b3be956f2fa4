package replica

import (
	"cmp"
	"math"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/admission"
	"github.com/quarrystone/steadyhand/internal/core/pace"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// What a command costs is known only where it runs. So every command first runs with a small
// allowance, and the store defers one that needs more, at little cost and with no effect. That one
// waits in the door's paced queue, and runs again with no limit but the one for any command.

const (
	// While little has been spent, an ordinary batch or read has one part in allowancePart of the
	// limit for one command.
	allowancePart = store.DefaultMaxCost / store.OrdinaryAllowance
	// A write whose result needs room gets no turn in the last of so many parts of its time.
	latePart = 8
)

// costUnit is the limit from which the door's allowances derive. The leader's may differ.
func (r *Replica) costUnit() int64 {
	if r.limits.MaxCost == 0 {
		return store.DefaultMaxCost
	}
	return min(r.limits.MaxCost, store.DefaultMaxCost)
}

// ordinaryAllowance is the excess cost allowed to commands that have not waited for a turn.
func (r *Replica) ordinaryAllowance() int64 {
	if !r.frontend.costly.Idle(r.now) {
		return 0
	}
	return r.costUnit() / allowancePart
}

func (r *Replica) readAllowance(c *call) int64 {
	if c.turn.Granted() {
		return math.MaxInt64
	}
	return r.ordinaryAllowance()
}

// awaits reports whether a client is waiting at this door for a command's result.
func (r *Replica) awaits(command *api.Command) bool {
	return r.frontend.calls[identity{command.Session, command.Sequence}] != nil
}

// noteCost records the excess cost of running a call, which is nil if it is not this door's.
func (r *Replica) noteCost(c *call, excess int64) {
	var turn pace.Turn
	if c != nil {
		turn, c.turn = c.turn, pace.Turn{}
	}
	if excess > 0 || turn.Granted() {
		r.frontend.costly.Spent(turn, excess, r.now)
	}
}

// deferCall makes a call wait for its turn. A write remains forwarded, since another copy may run,
// so if it times out here its outcome is unknown.
func (r *Replica) deferCall(c *call) {
	if !c.deferred {
		c.deferred = true
		for t := c; t != nil; t = t.twin {
			if t.Room != nil {
				t.Room.Reserve(0)
			}
		}
		r.frontend.costly.Push(c.Holder(), c)
		r.again()
	}
}

// stepCostly starts the next deferred call, if its turn has come. A write goes in a batch of its own.
func (r *Replica) stepCostly() {
	d := &r.frontend
	at, waiting := d.costly.Next(r.now)
	if !waiting || !r.due(at) {
		return
	}
	r.again()
	r.expireIfFutile(d.costly.Peek())
	allowance, hasRoom := r.reserveResult(d.costly.Peek())
	if !hasRoom {
		d.costly.Postpone(r.now)
		return
	}
	c, turn := d.costly.Pop(r.now)
	c.deferred, c.turn = false, turn
	switch {
	case !c.write:
		r.startRead(c, 0)
	case r.expireWrite(c):
		r.noteCost(c, 0)
	default:
		d.number++
		batch := &wire.Batch{Boot: r.boot, Number: d.number, Commands: []*api.Command{c.Command}, CostAllowance: allowance}
		r.sendBatch(batch, []*call{c}, admission.Bytes{admission.Ordinary: callBytes(c.Call)})
	}
}

// latestCopy is the one whose connection is the likeliest to be open. The call must not have been answered.
func (c *call) latestCopy() *call { return cmp.Or(c.twin, c) }

// reserveOrdinary reports whether a write may go in an ordinary batch. A write that has run cannot run
// again, and its result may be as large as its cost. So it is allowed no more than its server has room for.
func (r *Replica) reserveOrdinary(c *call) bool {
	latest := c.latestCopy()
	if latest.Room == nil {
		return true
	}
	first := store.FirstRoom(len(c.Command.Body))
	c.resultBytes = max(first, latest.ResultBytes) // A relay that has set aside more knows that it is needed.
	return c.resultBytes == first && latest.Room.Reserve(first)
}

// reserveResult is the same for a call's turn, and returns its allowance.
func (r *Replica) reserveResult(c *call) (allowance int64, hasRoom bool) {
	if answered(c) || !c.write || c.latestCopy().Room == nil {
		return math.MaxInt64, true
	}
	latest := c.latestCopy()
	if latest.isLimitedByRelay() {
		c.resultBytes = max(latest.ResultBytes, store.FirstRoom(len(c.Command.Body)))
	}
	if c.resultBytes >= store.DefaultMaxCost {
		return math.MaxInt64, latest.Room.Reserve(int(cmp.Or(r.limits.MaxCost, store.DefaultMaxCost)))
	}
	return int64(max(c.resultBytes-store.FreeCost(len(c.Command.Body)), 0)), latest.Room.Reserve(c.resultBytes)
}

func (c *call) isLimitedByRelay() bool {
	return c.ResultBytes > 0 && c.ResultBytes < store.DefaultMaxCost
}

// deferWrite handles a write that the store has deferred. If its relay has set aside too little, it is that which must send it again.
func (r *Replica) deferWrite(c *call, needed int) {
	if c.deferred {
		return
	}
	c.resultBytes = min(store.NextRoom(c.resultBytes, needed), store.DefaultMaxCost)
	if latest := c.latestCopy(); latest.isLimitedByRelay() && needed > latest.ResultBytes {
		delete(r.frontend.calls, identity{c.Command.Session, c.Command.Sequence})
		r.answer(c, service.Answer{Err: api.ErrWantsRoom, Outcome: service.Unknown, ResultBytes: c.resultBytes})
		return
	}
	r.deferCall(c)
}

// expireIfFutile ends the copies of a write whose result would be lost if it ran now. One that is late might run and then time
// out, and in a long queue every turn would come so late. The client of one that is abandoned may be waiting for room elsewhere.
func (r *Replica) expireIfFutile(c *call) {
	if answered(c) || !c.write || c.Room == nil {
		return
	}
	for t := c; t != nil; t = t.twin {
		if t.Room != nil && (t.deadline-r.now < (t.deadline-t.takenAt)/latePart || t.Room.Abandoned()) {
			t.deadline = r.now
		}
	}
	r.expireWrite(c)
}
