package sim

import (
	"testing"
	"time"
)

// The power is cut at each moment between the election of a new history's first leader and the commit of its jump.
func TestAJumpOutlastsAPowerCut(t *testing.T) {
	cutWhileDue := 0
	for delay := time.Duration(0); delay < 5*ms; delay += ms / 4 {
		c := founded(t, Config{Replicas: 3})
		old, present := cloneDisks(c), c.Machines[:2]
		putMany(t, c, 1, 10)
		for _, m := range c.Machines {
			m.Replace(old[m.index])
		}
		for _, m := range present {
			m.Start()
		}
		c.Run(time.Second)
		if err := present[0].AcceptRisk(); err != nil {
			t.Fatal(err, c.describe())
		}
		within(t, c, time.Second, "the election", func() bool { return present[0].Status().Leader != 0 })
		c.Run(delay)
		if present[0].store.JumpDue() {
			cutWhileDue++
		}
		for _, m := range c.Machines {
			m.PowerOff()
			m.Start()
		}
		within(t, c, 5*time.Second, "an election by all", c.Whole)
		mustPut(t, c, c.Leader(), 1)
	}
	if cutWhileDue == 0 {
		t.Error("no cut came while the jump was due, so this tests nothing")
	}
}
