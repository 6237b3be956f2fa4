package reconfig

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// slowTimes measures for how long each member has been slow. Every replica does so, from the majority's verdicts, so
// that a change of leader does not start the count again.
//
// A member's time rises while it has a verdict and has lately been accused, up to the delay before a swap. Otherwise it falls as
// quickly. So a fault that is there more often than not adds up, and a member that has been slow must be well for as long again.
type slowTimes struct {
	own          time.Duration
	peers        group.PerPeer[time.Duration]
	observedAt   time.Duration
	overloadEnds time.Duration
}

func (s *slowTimes) of(v group.View, id uint64) *time.Duration {
	if p := v.Peer(id); p != nil {
		return s.peers.Of(p)
	}
	return &s.own
}

// Observe is called on every replica, whenever the verdicts have been brought up to date. overloaded is what its own reports say.
func (pl *Planner) Observe(v group.View, overloaded bool) {
	s := &pl.slow
	elapsed := min(v.Now-s.observedAt, health.Freshness) // Nothing is known of the time for which this replica was stopped.
	if elapsed < tendEvery || v.Self() == nil {
		return
	}
	if s.observedAt = v.Now; generalOverload(v, overloaded) {
		s.overloadEnds = v.Now + lately
	}
	pl.zone.observe(v, elapsed, v.Now < s.overloadEnds)
	for _, m := range v.Roster().Members {
		fault, t := faultOf(v, m.Id), s.of(v, m.Id)
		_, quiet := v.Health.SlowPeriod(m.Id, v.Now)
		// An overload excuses nobody here: the detector has allowed for load, and slow voters may be its cause.
		if fault == health.None || quiet >= lately {
			*t = max(*t-elapsed, 0)
		} else {
			*t = min(*t+elapsed, members.SwapDelay(v.Roster().Swaps))
		}
	}
}

// faultOf is the verdict against a member, as far as swaps go. A standby gets its entries at second hand, so a little lag may be
// its feeder's. That still sends its clients elsewhere. But the leader feeds it for a swap, and then sees whether it keeps up.
func faultOf(v group.View, id uint64) health.Resource {
	verdict := v.Health.Verdict(id)
	if verdict.Resource == health.Behind && verdict.Delay < standbyLag && members.Find(v.Roster(), id).GetStandby() {
		return health.None
	}
	return verdict.Resource
}

// generalOverload reports whether the load is too much for most of the voters that have no verdict.
func generalOverload(v group.View, overloaded bool) bool {
	balance := 0
	count := func(id uint64, overloaded bool) {
		switch {
		case v.Health.Slow(id):
		case overloaded:
			balance++
		default:
			balance--
		}
	}
	if v.Votes() {
		count(v.ID(), overloaded)
	}
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) {
			count(p.ID, p.Report.Overloaded)
		}
	}
	return balance > 0 || v.Health.MostSaturated()
}
