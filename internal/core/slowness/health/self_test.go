package health

import (
	"testing"
	"time"
)

// Heavy loss stalls a replica's links in turn, so that it never has a majority's words at once.
func TestAReplicaThatHearsItsAccusersOneAtATimeKnowsThatItIsSlow(t *testing.T) {
	d := NewDetector(0, []uint64{0, 1, 2, 3, 4}, 0)
	accusing := Report{Accusations: []Accusation{{Member: 0, Resource: Network, Loss: 200_000}}, SlowMembers: []uint64{0}}
	var now time.Duration
	hear := func(said Report, length time.Duration) {
		for end := now + length; now < end; now += ms {
			d.Heard(1+uint64(now/(500*ms))%4, said, 0, now)
			d.Update(Report{}, now)
		}
	}
	hear(accusing, 2*time.Second)
	for range 100 {
		if hear(accusing, 100*ms); !d.Accused(0) {
			t.Fatalf("at %v it calls itself healthy", now)
		}
	}
	if hear(Report{}, 3*time.Second); d.Slow(0) {
		t.Error("its verdict outlasts the accusations and the probation")
	}
}
