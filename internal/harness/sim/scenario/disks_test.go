package scenario

import (
	"testing"
	"time"
)

func cloudDisks() Machines {
	machines := Quiet()
	machines.DiskBytesASecond = 125e6
	return machines
}

// The two disks take less than the log, so their replicas fall ever further behind, and then copy state.
// Every commit needs the other three, which come to write checkpoints meanwhile.
func TestDisksThatCannotKeepUpHarmNobody(t *testing.T) {
	t.Parallel()
	s := Scenario{Name: "throttled-disks", Lasts: 32 * second, Machines: cloudDisks(), Load: Mixed(60_000)}
	for _, target := range []Target{Leader, Follower} {
		s.Faults = append(s.Faults, Fault{At: 3 * second, For: 29 * second, Target: target, Kind: Throughput, Amount: 8})
	}
	play(t, s, func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		if stalled := r.Stalled(); stalled > 0 {
			t.Errorf("p99 was over 25 ms for %v", stalled)
		}
	})
}

// twoSlowOnSmallDisks has 2.2 GB of keys on disks that hold just over three times that, and a log of 27 MB a second.
// Three pairs of replicas go slow for 12 s each. It is scaled further than usual, to fit five such disks in memory.
func twoSlowOnSmallDisks(name string) Scenario {
	s := Scenario{Name: name, Lasts: 97 * second, Scale: 50, Machines: cloudDisks(), Load: Mixed(60_000)}
	s.Machines.DiskBytes = 7.2e9
	s.Load.ValueBytes, s.Load.ColdKeys = 850, 2_500_000
	slowSync, starved, lossy := Fault{Kind: Fsync, Amount: 300}, Fault{Kind: Quota, Amount: 0.05}, Fault{Kind: Loss, Amount: 10}
	for i, f := range []Fault{slowSync, slowSync, starved, lossy, lossy, starved} {
		f.At, f.For, f.Target = time.Duration(13+i/2*30)*second, 12*second, Target(i%2)
		s.Faults = append(s.Faults, f)
	}
	return s
}

func TestTwoSlowOnSmallDisks(t *testing.T) {
	t.Parallel()
	play(t, twoSlowOnSmallDisks("small-disks"), func(t *testing.T, r *Result) {
		recovers(second)(t, r)
		if stalled := r.Stalled(); stalled > second {
			t.Errorf("p99 was over 25 ms for %v", stalled)
		}
		for i, f := range r.Faults {
			if took := r.CatchUp(i); took > f.For {
				t.Errorf("%v: catching up took %v", f, text(took))
			}
		}
	})
}
