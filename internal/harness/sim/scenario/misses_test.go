package scenario

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
)

// expectMiss plays a scenario with one seed after another, until check finds the bug.
func expectMiss(t *testing.T, bug, symptom string, s Scenario, check func(*Result) error) {
	t.Helper()
	if testing.Short() || raceDetector {
		t.Skip("it simulates many seconds of load, on one goroutine")
	}
	var miss error
	for s.Seed = *first; miss == nil && s.Seed < *first+8; s.Seed++ {
		r, err := s.Run(nil, false)
		if err != nil {
			t.Fatal(err)
		}
		miss = check(r)
	}
	knownbug.Expect(t, bug, symptom, miss)
}

// twoOutInABurst freezes the leader and a follower a second into a burst of writes.
func twoOutInABurst(rate float64) Scenario {
	const calm = 50_000
	s := Scenario{Name: fmt.Sprint("two-out-at-", rate), Lasts: 6 * second, Machines: Quiet(), Load: Writes(calm)}
	s.Load.Bursts = []load.Burst{{At: 2 * second, For: 4 * second, From: rate / calm, To: rate / calm}}
	s.Faults = []Fault{
		{At: 3 * second, For: 3 * second, Kind: Freeze},
		{At: 3 * second, For: 3 * second, Kind: Freeze, Target: Follower},
	}
	return s
}

func TestThreeReplicasShareABurstEvenly(t *testing.T) {
	t.Parallel()
	play(t, twoOutInABurst(105_000), func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		if last := r.Seconds[len(r.Seconds)-1]; last.Imbalance() > 1.4 || len(r.Changes) != 1 {
			t.Errorf("the calls were spread as %d, and the changes of leader were %v", last.Copies, r.Changes)
		}
	})
}

// This burst more than doubles the p99 of any three replicas. Two that are out add little to that.
func TestTwoOutInABurstCostOnlyTheirCapacity(t *testing.T) {
	t.Parallel()
	s := twoOutInABurst(150_000)
	s.Lasts, s.Load.Bursts[0].For, s.Faults[0].For, s.Faults[1].For = 9*second, 7*second, 6*second, 6*second
	play(t, s, func(t *testing.T, r *Result) {
		three := r.Scenario
		three.Replicas, three.Faults = 3, nil
		alone, err := three.Run(nil, false)
		if err != nil {
			t.Fatal(err)
		}
		clean(t, r)
		settled := s.Faults[0].At + 2*second
		if got, best := r.Sheet.P99(settled, r.Lasts), alone.Sheet.P99(settled, r.Lasts); got > best*5/4 {
			t.Errorf("p99 settles at %v, and at %v in a healthy cluster of three", got, best)
		}
	})
}

// Two that have thawed still have their verdicts, and at most two can have one.
func TestAWeakLeaderIsJudgedWhileTwoAreOnProbation(t *testing.T) {
	t.Parallel()
	out := Fault{At: 2 * second, For: 2 * second, Target: Follower, Kind: Freeze}
	s := Scenario{Name: "weak-after-two", Lasts: 9 * second, Machines: Quiet(), Load: Mixed(50_000)}
	s.Faults = []Fault{out, out, {At: 4 * second, For: 5 * second, Kind: Delay, Amount: 5}}
	play(t, s, recovers(4*second))
}

// These machines pause for this long by themselves, now and then. The leader keeps its place, and sends
// all that has gathered at once.
func TestAPauseOnNoisyVMsCostsNoMoreThanItsLength(t *testing.T) {
	t.Parallel()
	pause := Fault{At: 3 * second, For: 60 * ms, Kind: Freeze}
	s := Scenario{Name: "vms-pause", Lasts: 4 * second, Machines: NoisyVMs(), Load: Mixed(60_000), Faults: []Fault{pause}}
	eachSeed(t, 8, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		p99, dropped := r.Sheet.P99(pause.At, r.Lasts), r.Seconds[3].Dropped
		if dropped > 0 && p99 > pause.For+r.Healthy(0.99) {
			t.Errorf("cards dropped %d segments, and p99 was %v, against %v", dropped, p99, r.Healthy(0.99))
		}
	})
}
