package scenario

import "testing"

// Pauses lose no packets, so a verdict for loss has no need to outlast them.
func TestALossyLeaderIsReplacedAsSoonOnHostsThatPause(t *testing.T) {
	t.Parallel()
	s := Steady("loss-pauses", Quiet(), Mixed(50_000), Fault{Kind: Loss, Amount: 2})
	s.Machines.Pauses = Noise{4 * ms, 0.02}
	s.Lasts = 4 * second
	eachSeed(t, 4, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		if len(r.Changes) != 1 || r.Changes[0].At > r.Faults[0].At+100*ms {
			t.Errorf("the changes of leader were %v", r.Changes)
		}
	})
}

// The quota is enough for a follower, which so has no verdict, but not for a leader.
func TestAFollowerWithASmallQuotaIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]Fault{
		"small-quota-handover": {Kind: Fsync, Amount: 300},
		"small-quota-election": {Kind: Freeze},
	} {
		fault.At, fault.For = 2*second, 2*second
		s := Scenario{Name: name, Lasts: 4 * second, Machines: Quiet(), Load: Mixed(58_000)}
		s.Faults = []Fault{{At: second, For: 3 * second, Target: Follower, Kind: Quota, Amount: 1.3}, fault}
		eachSeed(t, 4, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
			if len(r.Changes) != 1 || r.Changes[0].To == r.Victims[0] {
				t.Errorf("r%d has the quota, and the changes of leader were %v", r.Victims[0]+1, r.Changes)
			}
		})
	}
}
