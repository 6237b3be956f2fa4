package scenario

import (
	"fmt"
	"slices"
	"testing"
)

// While the leader is being replaced every call is late, so every client hedges. If all those copies were
// run, the backlog would take far longer to clear.
func TestHedgesDoNotProlongAChangeOfLeader(t *testing.T) {
	t.Parallel()
	frozen := Fault{At: 3 * second, For: 2 * second, Kind: Freeze}
	s := Scenario{Name: "frozen-near-capacity", Lasts: 5 * second, Machines: Quiet(), Load: Mixed(180_000)}
	s.Faults = []Fault{frozen}
	eachSeed(t, 3, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		if p99 := r.Sheet.P99(frozen.At, frozen.At+second); p99 > 25*ms {
			t.Errorf("p99 is %v in the second of the change", p99)
		}
	})
}

// The replicas with slow disks keep their clients, so they must be sent the new leader's entries at once.
func TestTwoSlowDisksStallNobody(t *testing.T) {
	t.Parallel()
	disks := []Fault{{Kind: Fsync, Amount: 300}, {Target: Follower, Kind: Fsync, Amount: 300}}
	s := Steady("two-disks", Quiet(), Mixed(60_000), disks...)
	s.Lasts = 5 * second
	eachSeed(t, 6, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		for at := s.Faults[0].At; at < s.Lasts; at += 100 * ms {
			if p99 := r.Sheet.P99(at, at+100*ms); p99 > 3*r.Healthy(0.99) {
				t.Errorf("p99 is %v at %v", p99, at)
			}
		}
		if last := r.Seconds[4]; slices.Min(last.Copies[:]) < slices.Max(last.Copies[:])/2 {
			t.Errorf("the calls were spread as %d", last.Copies)
		}
	})
}

// Each pause of the leader draws hedges that are declined. They must not leave a client without one for a replica
// that stops for good.
func TestABusyHostDoesNotUseUpTheHedges(t *testing.T) {
	t.Parallel()
	frozen := Fault{At: 8 * second, For: second, Target: Follower, Kind: Freeze}
	s := Scenario{Name: "busy-host-frozen", Lasts: 9 * second, Machines: BusyHost(), Load: Mixed(60_000)}
	s.Faults = []Fault{frozen}
	eachSeed(t, 3, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		if p999 := r.Sheet.Quantile(0.999, frozen.At, s.Lasts); p999 > 50*ms {
			t.Errorf("p99.9 is %v in the second of the freeze", p999)
		}
	})
}

// The leader sends a follower only so much that is not acknowledged. Once a hung disk has used that up, its replica
// gets entries late, and must not keep its clients.
func TestHungDisksStallNobodyOnceTheirWindowsAreFull(t *testing.T) {
	t.Parallel()
	// Large values fill the window's bytes first, and small ones its count of appends.
	for _, valueBytes := range []int{1024, 16} {
		traffic := Writes(60_000)
		traffic.Clients, traffic.ValueBytes = 300, valueBytes
		s := Scenario{Name: fmt.Sprint("two-hung-disks-", valueBytes), Lasts: 11 * second, Machines: Quiet(), Load: traffic}
		s.Faults = []Fault{
			{At: 3 * second, For: 8 * second, Kind: Fsync, Amount: 60_000},
			{At: 3 * second, For: 8 * second, Kind: Fsync, Amount: 60_000, Target: Follower},
		}
		eachSeed(t, 2, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
			for at := s.Faults[0].At; at < s.Lasts; at += 100 * ms {
				if p99 := r.Sheet.P99(at, at+100*ms); p99 > 25*ms {
					t.Errorf("p99 is %v at %v", p99, at)
				}
			}
		})
	}
}
