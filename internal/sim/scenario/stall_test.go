package scenario

import "testing"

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
