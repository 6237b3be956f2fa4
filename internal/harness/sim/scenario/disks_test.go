package scenario

import "testing"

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
