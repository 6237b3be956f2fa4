package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// allStarved gives every replica a tenth of a core. That is enough for the renewals, and for few writes.
func allStarved(writes float64) Scenario {
	const renewals = 560
	s := Scenario{Name: fmt.Sprint("all-starved-", writes), Lasts: 20 * second, Machines: Quiet(), Load: Writes(writes + renewals)}
	s.Load.Renewals, s.Load.LeaseTTL = renewals/s.Load.Rate, 8*second
	for _, target := range []Target{Leader, Follower, Follower, Follower, Follower} {
		s.Faults = append(s.Faults, Fault{At: second, For: 19 * second, Target: target, Kind: Quota, Amount: 0.1})
	}
	return s
}

func TestStarvedReplicasGoOnAnsweringUnderOverload(t *testing.T) {
	t.Parallel()
	play(t, allStarved(15_000), func(t *testing.T, r *Result) {
		if answered := r.Goodput(10*second, r.Lasts); r.LeasesLost > 0 || answered < 1000 {
			t.Errorf("%d leases were lost, and %.0f commands were answered a second", r.LeasesLost, answered)
		}
	})
}

// The replicas cannot even read this many writes, and the renewals share their connections.
func TestAnOverloadOfStarvedReplicasCostsNoLease(t *testing.T) {
	t.Parallel()
	lost := func(r *Result) error {
		if r.LeasesLost > 0 {
			return fmt.Errorf("%d leases were lost", r.LeasesLost)
		}
		return nil
	}
	play(t, allStarved(150), func(t *testing.T, r *Result) {
		if err := lost(r); err != nil {
			t.Error(err)
		}
	})
	play(t, allStarved(60_000), func(t *testing.T, r *Result) {
		if err := lost(r); err != nil {
			t.Error(err)
		}
	})
}

// B57: what was sent in the first second, before any client could know, took longer to read than a TTL.
func TestASuddenFloodOfStarvedReplicasCostsNoLease(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(uint64) Scenario { return allStarved(150_000) }, func(t *testing.T, r *Result) {
		if r.Seed == 3 { // A few seeds in a hundred show it at this speed of core too, and a change of timing chooses others.
			knownbug.Expect(t, "B2041", "^0 leases were lost, .* given up [12]0$", leasesGivenUp(r))
		} else if err := leasesGivenUp(r); err != nil {
			t.Error(err)
		}
	})
}

func leasesGivenUp(r *Result) error {
	if r.LeasesLost > 0 || r.LeasesNeglected > 0 {
		return fmt.Errorf("%d leases were lost, and KeepAlive would have given up %d", r.LeasesLost, r.LeasesNeglected)
	}
	return nil
}

// threeNearTheirLimit has two replicas go slow in a burst, between zones. Three can carry it with two cores each.
func threeNearTheirLimit(cores float64) Scenario {
	s := Peak(fmt.Sprint("three-with-", cores), Fault{Kind: Quota, Amount: 1.1}, Fault{Target: Follower, Kind: Quota, Amount: 0.1})
	s.Machines = noisyZones()
	s.Machines.Quota = cores
	return s
}

func TestLateRenewalsAtASlowReplicaSwampNoOther(t *testing.T) {
	t.Parallel()
	for _, cores := range []float64{2.05, 2.2} {
		play(t, threeNearTheirLimit(cores), promised)
	}
}

// With two slow, every commit waits for this one. On real machines a change of leader can take as long.
func TestABriefStallSwampsNoBusyReplica(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{450 * ms, 900 * ms} {
		s := threeNearTheirLimit(2.05)
		s.Name += "-stalled-" + stall.String()
		s.Faults[0].Kind, s.Faults[1].Kind = Freeze, Freeze
		s.Faults = append(s.Faults, Fault{At: 6 * second, For: stall, Target: Follower, Kind: Freeze})
		play(t, s, clean)
	}
}
