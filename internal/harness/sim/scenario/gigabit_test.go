package scenario

import (
	"fmt"
	"testing"
)

// pairOnGigabit has a fault strike the leader and a follower at peak, in zones with links of 1 Gbit/s. Three replicas
// carry that load in half of their links, but not if they also send all of it to the other two.
func pairOnGigabit(name string, leader Fault) Scenario {
	follower := leader
	follower.Target = Follower
	s := Peak(name, leader, follower)
	s.Load.ValueBytes = 1200
	s.Machines = Zones()
	s.Machines.Card.BytesASecond, s.Machines.DiskBytesASecond, s.Machines.OldKernel = 125e6, 125e6, true
	return s
}

func TestReplicasThatAreStillSlowCatchUpOnlyWithWhatIsSpare(t *testing.T) {
	t.Parallel()
	for _, cores := range []float64{0.3, 0.68, 1} {
		play(t, pairOnGigabit(fmt.Sprint("gigabit-quotas-", cores), Fault{Kind: Quota, Amount: cores}), promised)
	}
	play(t, pairOnGigabit("gigabit-delays", Fault{Kind: Delay, Amount: 10}), promised)
}
