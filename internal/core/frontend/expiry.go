package frontend

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	sweepInterval = 50 * time.Millisecond
	// longestUnswept is how long the queues may keep the remains of writes that another replica's copy has answered.
	longestUnswept = time.Second
)

// Sweep ends the calls that have timed out, if it is time to look for them, and reports whether it was.
func (f *Frontend) Sweep(v View) bool {
	f.view = v
	if at := f.sweptAt + sweepInterval; v.Now < at {
		if f.HeldBytes() > 0 {
			f.cfg.Effects.WakeAt(at)
		}
		return false
	}
	f.sweptAt = v.Now
	f.ExpireWrites(v)
	f.expireReads()
	f.timeRenewals(v.Now)
	return true
}

// ExpireWrites ends the writes that have timed out. It walks the long queues only if any can have,
// or else an overload would take time in proportion to its own backlog.
func (f *Frontend) ExpireWrites(v View) {
	f.view = v
	expire := func(c *call) bool {
		if f.expireWrite(c) {
			return true
		}
		f.noteDeadlines(c)
		return false
	}
	due := f.view.Now >= f.expiryAt
	if due {
		f.expiryAt = f.view.Now + longestUnswept
		for class := range f.waiting {
			f.waiting[class].deleteFunc(expire)
		}
		f.slowed.DeleteFunc(expire)
	}
	f.paused = slices.DeleteFunc(f.paused, expire)
	f.costly.Sweep(f.view.Now, func(c *call) bool { return c.write && expire(c) })
	f.costlySets.Sweep(f.view.Now, expire)
	if due {
		// A batch keeps its place in the window when its callers have gone, since it is still ahead of the next.
		for i := range f.sent {
			f.sent[i].calls = slices.DeleteFunc(f.sent[i].calls, expire)
		}
	}
}

// noteDeadlines is shown a write that has just come, or has outlived a sweep.
func (f *Frontend) noteDeadlines(c *call) {
	for ; c != nil; c = c.duplicate {
		f.expiryAt = min(f.expiryAt, c.deadline)
	}
}

// expireWrite ends each copy of a write that has passed its own deadline, and reports whether
// none is left. The write keeps its place in the queues for as long as any copy waits.
func (f *Frontend) expireWrite(c *call) bool {
	if answered(c) {
		return true
	}
	unknown := service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	for previous := c; previous.duplicate != nil; {
		duplicate := previous.duplicate
		if f.view.Now < duplicate.deadline {
			previous = duplicate
			continue
		}
		previous.duplicate = duplicate.duplicate
		f.answerCopy(duplicate, unknown)
		f.tally.TimedOut++
	}
	awaitsOutcome := c.Lasting && c.forwarded && !f.view.Stopping && f.view.Now < c.takenAt+c.Timeout
	if f.view.Now < c.deadline || awaitsOutcome {
		return false
	}
	f.tally.TimedOut++
	if next := c.duplicate; next != nil {
		f.answerCopy(c, unknown)
		c.Call = next.Call
		c.ticket = next.ticket
		c.takenAt = next.takenAt
		c.deadline = next.deadline
		c.duplicate = next.duplicate
		return false
	}
	if !c.inSet {
		f.calls.remove(c)
	}
	switch {
	case c.forwarded:
		f.answerCopy(c, unknown)
	case !f.view.HasLeader:
		f.answerCopy(c, service.Answer{Err: rpctypes.ErrGRPCNoLeader, Outcome: service.Refused})
	default: // It waited behind other writes.
		f.answerCopy(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
	}
	return true
}
