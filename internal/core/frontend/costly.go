package frontend

import (
	"cmp"
	"math"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// What a command costs is known only where it runs. So every command first runs with a small
// allowance, and the store defers one that needs more, at little cost and with no effect. That one
// waits in the frontend's paced queue, and runs again with no limit but the one for any command.

// While little has been spent, an ordinary batch or read has one part in allowancePart of the
// limit for one command.
const allowancePart = store.DefaultMaxCost / store.OrdinaryAllowance

// ordinaryAllowance is the excess cost allowed to commands that have not waited for a turn.
func (f *Frontend) ordinaryAllowance() int64 {
	if !f.costly.Idle(f.view.Now) {
		return 0
	}
	return f.cfg.CostUnit / allowancePart
}

func (f *Frontend) readAllowance(c *call) int64 {
	if c.turn.Granted() {
		return math.MaxInt64
	}
	return f.ordinaryAllowance()
}

// noteCost records the excess cost of running a call, which is nil if it is not this frontend's.
func (f *Frontend) noteCost(c *call, excess int64) {
	var turn pace.Turn
	if c != nil {
		turn, c.turn = c.turn, pace.Turn{}
		c.cost += excess
	}
	if excess > 0 || turn.Granted() {
		f.costly.Spent(turn, excess, f.view.Now)
	}
}

// deferCall makes a call wait for its turn. A write remains forwarded, since another copy may run,
// so if it times out here its outcome is unknown.
func (f *Frontend) deferCall(c *call) {
	if !c.deferred {
		c.deferred = true
		c.sentAt = latency.Never // All its time until its turn is the frontend's.
		for t := c; t != nil; t = t.duplicate {
			if t.Room != nil {
				t.Room.Reserve(0)
			}
		}
		f.costly.Push(c.Holder(), c)
		f.again()
	}
}

// stepCostly starts the next deferred call, if its turn has come. A write goes in a batch of its own.
func (f *Frontend) stepCostly() {
	at, waiting := f.costly.Next(f.view.Now)
	if !waiting || !f.due(at) {
		return
	}
	f.again()
	f.expireIfFutile(f.costly.Peek())
	if f.owesForHistory(f.costly.Peek()) {
		f.costly.Postpone(f.view.Now)
		return
	}
	allowance, hasRoom := f.reserveResult(f.costly.Peek())
	if !hasRoom {
		f.costly.Postpone(f.view.Now)
		return
	}
	c, turn := f.costly.Pop(f.view.Now)
	c.deferred, c.turn = false, turn
	switch {
	case !c.write:
		c.markSent(f.view.Now)
		f.startRead(c, 0)
	case f.expireWrite(c):
		f.noteCost(c, 0)
	default:
		f.number++
		batch := &wire.Batch{Incarnation: f.cfg.Incarnation, Number: f.number, Commands: []*api.Command{c.Command}, CostAllowance: allowance}
		f.sendBatch(batch, []*call{c}, admission.Bytes{admission.Ordinary: CallBytes(c.Call)})
	}
}

// latestCopy is the one whose connection is the likeliest to be open. The call must not have been answered.
func (c *call) latestCopy() *call { return cmp.Or(c.duplicate, c) }

// reserveOrdinary reports whether a write may go in an ordinary batch. A write that has run cannot run
// again, and its result may be as large as its cost. So it is allowed no more than its server has room for.
func (f *Frontend) reserveOrdinary(c *call) bool {
	latest := c.latestCopy()
	if latest.Room == nil {
		return true
	}
	first := store.FirstRoom(len(c.Command.Body))
	c.resultBytes = max(first, latest.ResultBytes) // A relay that has set aside more knows that it is needed.
	return c.resultBytes == first && latest.Room.Reserve(first)
}

// reserveResult is the same for a call's turn, and returns its allowance.
func (f *Frontend) reserveResult(c *call) (allowance int64, hasRoom bool) {
	if answered(c) || !c.write || c.latestCopy().Room == nil {
		return math.MaxInt64, true
	}
	latest := c.latestCopy()
	if latest.isLimitedByRelay() {
		c.resultBytes = max(latest.ResultBytes, store.FirstRoom(len(c.Command.Body)))
	}
	if c.resultBytes >= store.DefaultMaxCost {
		return math.MaxInt64, latest.Room.Reserve(int(cmp.Or(f.cfg.MaxCost, store.DefaultMaxCost)))
	}
	return int64(max(c.resultBytes-store.FreeCost(len(c.Command.Body)), 0)), latest.Room.Reserve(c.resultBytes)
}

func (c *call) isLimitedByRelay() bool {
	return c.ResultBytes > 0 && c.ResultBytes < store.DefaultMaxCost
}

// deferWrite handles a write that the store has deferred. If its relay has set aside too little, it is that which must send it again.
func (f *Frontend) deferWrite(c *call, needed int) {
	if c.deferred {
		return
	}
	c.resultBytes = min(store.NextRoom(c.resultBytes, needed), store.DefaultMaxCost)
	if latest := c.latestCopy(); latest.isLimitedByRelay() && needed > latest.ResultBytes {
		f.calls.remove(c)
		f.answer(c, service.Answer{Err: api.ErrWantsRoom, Outcome: service.Unknown, ResultBytes: c.resultBytes})
		return
	}
	f.deferCall(c)
}

// expireIfFutile ends the copies of a write whose result would be lost if it ran now. One that is late might run and then time
// out, and in a long queue every turn would come so late. The client of one that is abandoned may be waiting for room elsewhere.
func (f *Frontend) expireIfFutile(c *call) {
	if answered(c) || !c.write || c.Room == nil {
		return
	}
	for t := c; t != nil; t = t.duplicate {
		if t.Room != nil && (t.deadline-f.view.Now < (t.deadline-t.takenAt)/service.LatePart || t.Room.Abandoned()) {
			t.deadline = f.view.Now
		}
	}
	f.expireWrite(c)
}
