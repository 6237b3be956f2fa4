package reconfig

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/handover"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// The rules take several replicas to show. sim.TestSeedsWithChangingMembers and the tests beside it check them.
func TestLimitsAgree(t *testing.T) {
	if drainTime <= handover.LeavingLasts || requestKept <= drainTime {
		t.Error("a member could be removed before it has left, or be waited for afresh at each retry")
	}
	if quorumTimeout <= health.Freshness || requestKept <= quorumTimeout+drainTime {
		t.Error("a brief pause could get a change refused, or a roll call end before its request is decided")
	}
	if swapTimeout < 3*lately || swapTimeout < 5*standbyLag || 5*lately > members.DefaultSwapDelay {
		t.Error("a swap could be abandoned too soon, or one pause could count for much of the delay")
	}
	if settledAfter < 16*members.DefaultSwapDelay {
		t.Error("the wait before the lead returns to its zone could hardly grow")
	}
	if tendEvery > inStepWithin/2 {
		t.Error("a learner could be in step for a while unnoticed")
	}
}
