package scenario

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/sim/load"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
)

func clean(t *testing.T, r *Result) {
	if r.Failed() > 0 || r.LeasesLost > 0 {
		t.Errorf("%d commands failed, and %d leases were lost", r.Failed(), r.LeasesLost)
	}
}

// majority gives three replicas the same fault, after two healthy seconds.
func majority(f Fault) []Fault {
	f.At = 2 * second
	follower := f
	follower.Target = Follower
	return []Fault{f, follower, follower}
}

func TestABacklogThatDrainsFailsNothing(t *testing.T) {
	t.Parallel()
	burst := Scenario{Name: "burst", Lasts: 9 * second, Machines: Quiet(), Load: Writes(40_000)}
	burst.Machines.Quota = 2
	burst.Load.Bursts = []load.Burst{{At: 2 * second, For: 2 * second, From: 6, To: 6}}
	starved := Scenario{Name: "starved", Lasts: 6 * second, Machines: Quiet(), Load: Writes(60_000)}
	starved.Machines.Steal = Noise{5 * ms, 0.4}
	for _, s := range []Scenario{burst, starved, {
		Name: "stall", Lasts: 8 * second, Machines: Quiet(), Load: Writes(60_000),
		Faults: majority(Fault{For: 2 * second, Kind: Freeze}),
	}, {
		Name: "slow-majority", Lasts: 10 * second, Machines: Quiet(), Load: Writes(60_000),
		Faults: majority(Fault{For: 6 * second, Kind: Fsync, Amount: 300}),
	}, {
		Name: "stall-on-vms", Lasts: 7 * second, Machines: NoisyVMs(), Load: Mixed(60_000),
		Faults: majority(Fault{For: second, Kind: Freeze}),
	}} {
		play(t, s, clean)
	}
}

// Real replicas answer fewer writes when they hold many, which the model leaves out. So this looks at how many they hold.
func TestAnOverloadWaitsInTheClients(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "overload", Lasts: 4 * second, Machines: Quiet(), Load: Writes(40_000)}
	s.Machines.Quota = 1.5
	s.Load.Bursts = []load.Burst{{At: second, For: 3 * second, From: 4, To: 4}}
	play(t, s, func(t *testing.T, r *Result) {
		goodput := r.Goodput(3*second, 4*second)
		if held := r.Seconds[3].Pending; goodput > 140_000 || float64(held) > goodput/8 {
			t.Errorf("the replicas answer %.0f writes a second, and hold %d", goodput, held)
		}
	})
}

// Two commands in three are reads and renewals. They cross the leader's link as its peers' messages do,
// so the median shows how long that link's queue is.
func TestABacklogDoesNotFloodTheLeadersLink(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "narrow-links", Lasts: 5 * second, Machines: Quiet(), Load: Mixed(25_000)}
	s.Machines.Card = nic.Card{BytesASecond: 60e6, QueueSegments: 100_000}
	s.Load.Bursts = []load.Burst{{At: second, For: second, From: 3, To: 3}}
	check := func(t *testing.T, r *Result) {
		clean(t, r)
		atMostUnprovoked(t, r, 1)
		if median := r.Sheet.Quantile(0.5, 3*second/2, 5*second/2); median > 150*ms {
			t.Errorf("the median is %v", median)
		}
	}
	play(t, s, check)
	play(t, unspread(s), check)
}

// unspread tells the replicas that their links are very wide. The leader then sends every write itself, and fills a narrow one.
func unspread(s Scenario) Scenario {
	s.Name += "-unspread"
	s.Machines.LinkMbit = 1e6
	return s
}

// The second leader's link is as narrow as the first one's, but others have carried more.
func TestTwoLeadersInTurnLoseTheirBandwidth(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "two-narrowed", Lasts: 8 * second, Machines: Quiet(), Load: Mixed(60_000)}
	s.Faults = []Fault{
		{At: 2 * second, For: 6 * second, Kind: Bandwidth, Amount: 500},
		{At: 5 * second, For: 3 * second, Kind: Bandwidth, Amount: 500},
	}
	play(t, s, recovers(second))
	play(t, unspread(s), recovers(second))
}

// A follower that thaws is owed seconds of log, and the leader's link has room for little more than the load.
func TestAFollowerThatCatchesUpDelaysNobody(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "thaw", Lasts: 9 * second, Machines: Quiet(), Load: Writes(25_000)}
	s.Machines.Card = nic.Card{BytesASecond: 160e6, QueueSegments: 1000}
	s.Faults = []Fault{{At: 2 * second, For: 2 * second, Target: Follower, Kind: Freeze}}
	slowDisk := s
	slowDisk.Name = "thaw-slow-disk"
	slowDisk.Faults = []Fault{s.Faults[0], {At: 3 * second, For: 6 * second, Target: Same, Kind: Fsync, Amount: 300}}
	for _, s := range []Scenario{s, slowDisk} {
		play(t, s, func(t *testing.T, r *Result) {
			clean(t, r)
			atMostUnprovoked(t, r, 0)
			for at := 4 * second; at < r.Lasts; at += second {
				if p99 := r.Sheet.P99(at, at+second); p99 > 2*r.Healthy(0.99) {
					t.Errorf("at %v p99 is %v, against %v when healthy", at, p99, r.Healthy(0.99))
				}
			}
		})
	}
}

// The load rises only once the links are narrow, so no link has ever carried more than they do.
func TestTwoNarrowLinksAreToldFromAllNarrow(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "two-narrow-from-the-start", Lasts: 8 * second, Machines: Quiet(), Load: Writes(10_000)}
	s.Load.Bursts = []load.Burst{{At: 2 * second, For: 6 * second, From: 2, To: 2}}
	s.Faults = []Fault{
		{At: 2 * second, For: 6 * second, Kind: Bandwidth, Amount: 500},
		{At: 2 * second, For: 6 * second, Target: Heir, Kind: Bandwidth, Amount: 500},
	}
	eachSeed(t, 3, func(uint64) Scenario { return s }, recovers(3*second))
	play(t, unspread(s), recovers(3*second))
}
