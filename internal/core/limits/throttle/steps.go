package throttle

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

// A sidecar, or a relay that the operator has not named, runs Lock and Observe as a replica does. But it is an ordinary client, so
// any client could mark its commands in the same way. Such a claim gets a command no further than an honest call would:
//
//   - The command must be one that those services make. It concerns one line, and it is small.
//   - The write that joins a line is free once for each opening read that this replica has charged.
//   - The steps of a waiter or an observer have a rate of their own, which the user's other calls cannot use up.
//
// Whatever fails those tests is charged like any other call.

// claimedSteps is what one replica has allowed one user. Its peers are not told.
type claimedSteps struct {
	joins  int64         // opening reads that no joining write has followed
	paidAt time.Duration // as in a schedule
}

// noteCharged is told of each command that has counted against a rate.
func (s *claimedSteps) noteCharged(c *api.Command, rate int64) {
	if c.Op == api.Op_OP_TXN && s.joins < rate && service.KindOfStep(c) == service.OpeningStep {
		s.joins++
	}
}

// allowsStep reports whether a command that claims to be a later step goes free, and if so counts it.
func (t *Throttle) allowsStep(q quota.Quota, c *api.Command, now time.Duration) bool {
	s := t.scheduleOf(q, now)
	paidAt := max(s.steps.paidAt, now-burst) + time.Second/stepsPerCall/time.Duration(q.Rate)
	switch kind := service.KindOfStep(c); {
	case kind == service.JoiningStep && s.steps.joins > 0:
		s.steps.joins--
	case kind == service.WaitingStep && paidAt <= now:
		s.steps.paidAt = paidAt
	default:
		return false
	}
	t.schedules[q.User] = s
	return true
}
