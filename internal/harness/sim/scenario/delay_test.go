package scenario

import (
	"fmt"
	"testing"
	"time"
)

// delayed has the same delay begin on the leader and on a follower, under the load of the lab's sweep.
func delayed(millis float64, on time.Duration) Scenario {
	traffic := Writes(5_000)
	traffic.Clients = 300
	leader := Fault{Kind: Delay, Amount: millis, On: on, Off: 2 * on}
	follower := leader
	follower.Target = Follower
	return Steady(fmt.Sprintf("pair-delayed-%g-for-%v", millis, on), Quiet(), traffic, leader, follower)
}

// A write through a delayed follower to a delayed leader meets the delay four times. So a pair doubles p99 with
// a delay that would be harmless on either alone.
func TestAMildDelayOnAPairIsLeftBehind(t *testing.T) {
	t.Parallel()
	for _, millis := range []float64{1, 1.2, 1.4} {
		for _, on := range []time.Duration{0, 500 * ms} {
			s := delayed(millis, on)
			eachSeed(t, 2, func(uint64) Scenario { return s }, recovers(second))
		}
	}
}

// recurring has the delay come and go on the leader, or on it and a follower.
func recurring(slow int, millis float64, on, off time.Duration) Scenario {
	s := delayed(millis, on)
	s.Name, s.Faults = fmt.Sprintf("%d-delayed-%g-for-%v-in-%v", slow, millis, on, on+off), s.Faults[:slow]
	for i := range s.Faults {
		s.Faults[i].Off = off
	}
	return s
}

func TestAMildDelayInShortSpellsIsLeftBehind(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{
		recurring(1, 2.3, 100*ms, 200*ms), recurring(2, 1.4, 100*ms, 200*ms), recurring(2, 2.2, 300*ms, 600*ms),
	} {
		eachSeed(t, 2, func(uint64) Scenario { return s }, recovers(4*second))
	}
}

func TestAMildDelayInVeryShortSpellsIsLeftBehind(t *testing.T) {
	t.Parallel()
	for _, s := range []Scenario{recurring(2, 2.2, 30*ms, 60*ms), recurring(2, 2.2, 10*ms, 20*ms)} {
		eachSeed(t, 4, func(uint64) Scenario { return s }, recovers(5*second))
	}
}
