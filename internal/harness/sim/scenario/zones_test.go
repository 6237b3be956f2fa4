package scenario

import (
	"testing"
	"time"
)

// briefly ends a scenario of Steady three seconds into its faults.
func briefly(s Scenario) Scenario {
	s.Lasts = 6 * second
	for i := range s.Faults {
		s.Faults[i].For = 3 * second
	}
	return s
}

func TestAMildlySlowLeaderInZonesIsLeftWithinASecond(t *testing.T) {
	t.Parallel()
	steady := Zones()
	steady.OldKernel = true
	jittery := steady
	jittery.Jitter = 600 * time.Microsecond
	slowDisk := Fault{Target: Follower, Kind: Fsync, Amount: 300}
	for _, s := range []Scenario{
		Steady("zones-delay", steady, Mixed(20_000), Fault{Kind: Delay, Amount: 8}, slowDisk),
		Steady("zones-jittery-loss", jittery, Mixed(20_000), Fault{Kind: Loss, Amount: 2}, slowDisk),
	} {
		play(t, briefly(s), recovers(second))
	}
}

// noisyZones gives about the healthy p99 of real replicas with such links.
func noisyZones() Machines {
	m := Zones()
	m.OldKernel, m.Jitter = true, 300*time.Microsecond
	m.Pauses, m.Steal = Noise{4 * ms, 0.01}, Noise{2 * ms, 0.02}
	return m
}

// Each pause is one that these hosts might make by themselves, and its verdict, if any, is over before the next.
func TestALeaderThatKeepsPausingInNoisyZonesIsLeftBehind(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{50 * ms, 60 * ms} {
		s := Scenario{Name: "zones-pauses-" + pause.String(), Lasts: 15 * second, Machines: noisyZones(), Load: Mixed(15_000)}
		s.Load.Keys, s.Load.Clients = 100, 600
		s.Faults = []Fault{{At: 4 * second, For: 11 * second, Kind: Freeze, On: pause, Off: 1600 * ms}}
		eachSeed(t, 2, func(uint64) Scenario { return s }, promised)
	}
}

func TestTwoLossyReplicasAtPeakDrawFewCopiesOfCalls(t *testing.T) {
	t.Parallel()
	machines, traffic := Quiet(), Mixed(130_000)
	machines.OldKernel = true
	traffic.Clients = 700
	s := Steady("peak-two-lossy", machines, traffic, Fault{Kind: Loss, Amount: 10}, Fault{Target: Follower, Kind: Loss, Amount: 10})
	play(t, briefly(s), func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		for at, counts := range r.Seconds {
			copies := 0
			for _, n := range counts.Copies {
				copies += n
			}
			if float64(copies) > 1.1*traffic.Rate {
				t.Errorf("clients sent %d copies in second %d", copies, at)
			}
		}
	})
}

// These are the faults of a real run that missed. With two replicas frozen instead, the rest recover at once.
func TestTwoHalfSlowReplicasInABurstInNoisyZonesAreLeftBehind(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]Fault{
		"narrow-and-quota":  {{Target: Follower, Kind: Bandwidth, Amount: 45}, {Target: Follower, Kind: Quota, Amount: 0.54}},
		"pauses-and-narrow": {{Kind: Freeze, On: 41 * ms, Off: 1002 * ms}, {Target: Follower, Kind: Bandwidth, Amount: 362}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := Peak(name, faults...)
			s.Machines = noisyZones()
			s.Machines.Quota = 1.9
			expectMiss(t, "B945", "recovery", s, lastFaultIsLeftBehind)
		})
	}
}

// The two replicas of one zone go slow together, and with them the first choice of all the clients there.
func TestClientsThatPreferTheirZoneLeaveItWhenItIsSlow(t *testing.T) {
	t.Parallel()
	for _, f := range []Fault{{Kind: Freeze}, {Kind: Delay, Amount: 20}} {
		f.Target = Seated
		other := f
		other.Seat = A
		s := Steady("named zones, "+f.String(), Zones(), Mixed(30_000), f, other)
		s.ZoneNames, s.Load.Zones = []string{"a", "a", "b", "b", "c"}, []string{"a", "b", "c"}
		play(t, s, func(t *testing.T, r *Result) {
			if recovers(second)(t, r); s.ZoneNames[r.Victims[0]] != s.ZoneNames[r.Victims[1]] {
				t.Errorf("the slow machines, %v, were not in one zone", r.Victims)
			}
			if share := float64(r.Seconds[2].InZone) / s.Load.Rate; share < 0.95 {
				t.Errorf("only %.2f of the calls stayed in their zones", share)
			}
		})
	}
}

func TestClientsWithSparesLeaveTwoSlowReplicasBehind(t *testing.T) {
	t.Parallel()
	s := briefly(Steady("spares", Zones(), Mixed(30_000), Fault{Kind: Loss, Amount: 10}, Fault{Target: Follower, Kind: Quota, Amount: 0.05}))
	s.Load.Spare = true
	play(t, s, recovers(second/4))
}
