package cpu

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/sim/clocktest"
)

const ms = time.Millisecond

func TestThreadsShareAQuota(t *testing.T) {
	p := New(new(clocktest.Clock), 0)
	p.Quota = 0.4
	first, second := p.NewThread(0), p.NewThread(0)
	if done := first.Spend(30 * ms); done != 30*ms {
		t.Errorf("work within the quota ended at %v", done)
	}
	if done := second.Spend(15 * ms); done != Period+5*ms {
		t.Errorf("work beyond the quota ended at %v", done)
	}
	if ready := first.ReadyAt(); ready != Period {
		t.Errorf("the other thread may run at %v", ready)
	}
	if p.Used() != 45*ms || second.Busy() != Period+5*ms {
		t.Errorf("%v were used, and the throttled thread was busy for %v", p.Used(), second.Busy())
	}
}

func TestASlowCoreUsesMoreTimeAndAStolenOneDoesNot(t *testing.T) {
	clock := new(clocktest.Clock)
	slow, robbed := New(clock, 0), New(clock, 0)
	slow.Slowdown = 2
	if done := slow.NewThread(0).Spend(time.Second); done != 2*time.Second || slow.Used() != done {
		t.Errorf("the slow core ended at %v, having used %v", done, slow.Used())
	}
	thread := robbed.NewThread(0)
	thread.Steal = NewPauses(clock, 1, 2*ms, 0.5)
	done := thread.Spend(time.Second)
	if (done-2*time.Second).Abs() > 200*ms || robbed.Used() != time.Second {
		t.Errorf("the stolen core ended at %v, having used %v", done, robbed.Used())
	}
}

func TestSharedPausesStopProcessorsTogether(t *testing.T) {
	clock := new(clocktest.Clock)
	shared := NewPauses(clock, 1, 4*ms, 0.3)
	end := func(pauses *Pauses) time.Duration {
		p := New(clock, 0)
		p.Pauses = []*Pauses{pauses}
		return p.NewThread(0).Spend(100 * ms)
	}
	one, other, apart := end(shared), end(shared), end(NewPauses(clock, 2, 4*ms, 0.3))
	if one <= 100*ms || one != other || one == apart {
		t.Errorf("two that share their pauses ended at %v and %v, and a third at %v", one, other, apart)
	}
}

func TestQueuedJobsKeepTheirOrderAndShareAWaking(t *testing.T) {
	clock := new(clocktest.Clock)
	p := New(clock, 0)
	thread := p.NewThread(5 * ms)
	var began []time.Duration
	for i := range 3 {
		thread.Do(ms, func() { began = append(began, clock.Now()) })
		if i == 0 {
			p.Freeze(50 * ms)
		}
	}
	clock.Run()
	if !slices.Equal(began, []time.Duration{0, 50 * ms, 51 * ms}) || p.Used() != 8*ms {
		t.Errorf("they began at %v, and used %v", began, p.Used())
	}
}
