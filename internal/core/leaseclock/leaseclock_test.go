package leaseclock

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// The simulator's tests in leaseclock_test.go check the clock across changes of leader and stalls.
func TestOneTickIsOnItsWayAtATimeAndNoTimeCountsTwice(t *testing.T) {
	const commitTakes = 250 * time.Millisecond
	c := New(time.Second, 0)
	v := group.View{
		Group: group.New(1, 1), Term: 1, Log: new(memlog.Log), Store: &state.Summary{Term: 1, Leases: 1},
		Health: health.NewDetector(1, nil, 0), Timer: new(group.Timer),
	}
	var apply func()
	var proposedAt time.Duration
	for ; v.Now < 10*time.Second; v.Now += 700 * time.Microsecond {
		c.Advance(true, v.Now)
		if apply != nil && v.Now >= proposedAt+commitTakes {
			apply()
		}
		tick := c.NextTick(v, Needs{})
		if tick == nil {
			continue
		}
		if apply != nil {
			t.Fatalf("a second tick was proposed at %v", v.Now)
		}
		if logged := tick.FromMs + tick.ElapsedMs; logged != v.Now.Milliseconds() {
			t.Fatalf("at %v the clock would read %d ms", v.Now, logged)
		}
		index := v.Applied + 1
		v.Log.Append([]*raftpb.Entry{{Index: &index, Term: &v.Term}})
		c.Proposed(v, tick)
		proposedAt, apply = v.Now, func() {
			v.Applied, v.Store.Clock, apply = index, tick.FromMs+tick.ElapsedMs, nil
			c.TickApplied(v, v.Term, index, tick)
		}
	}
	if v.Store.Clock < 9000 {
		t.Errorf("after 10 s the clock reads %d ms", v.Store.Clock)
	}
}

func TestLimitsAgree(t *testing.T) {
	if TickEvery >= idleTickEvery || idleTickEvery >= group.LeaderTimeout {
		t.Error("ticks should be most frequent with leases, and an idle log should move within a leader's timeout")
	}
	if promptExpiryTicks*expiryTickTakes >= TickEvery || expiryTarget < 10*TickEvery {
		t.Error("a backlog of expiries would hold up the next tick")
	}
}
