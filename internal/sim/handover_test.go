package sim

import (
	"testing"
	"time"
)

func moveLeader(c *Cluster, to *Machine) error {
	p := c.Leader().process
	defer p.wake(c.now)
	return p.replica.MoveLeader(to.id, p.clock())
}

func TestTheLeaderMovesAtTheFirstAttempt(t *testing.T) {
	c, healthy := warm(t, busy())
	for i := range 8 {
		heir, elections := followers(c)[i%4], c.Elections()
		if err := moveLeader(c, heir); err != nil {
			t.Fatal(err)
		}
		if p99 := c.Measure(time.Second); p99 > 2*healthy+10*ms || c.Leader() != heir || c.Elections() != elections+1 {
			t.Fatalf("p99 is %v, against %v when healthy, after %d elections%s", p99, healthy, c.Elections()-elections, c.describe())
		}
	}
	c.Finish()
}

func TestAnHeirThatFreezesCostsOneShortPause(t *testing.T) {
	c, healthy := warm(t, busy())
	leader, heir := c.Leader(), followers(c)[0]
	heir.Pause(3 * time.Second)
	if err := moveLeader(c, heir); err != nil {
		t.Fatal(err)
	}
	if p99 := c.Measure(time.Second); p99 > 100*ms || c.Leader() != leader {
		t.Errorf("p99 is %v%s", p99, c.describe())
	}
	if moveLeader(c, heir) == nil {
		t.Error("a second attempt was not refused")
	}
	requireRecovery(t, c, healthy) // it wakes to invitations that are out of date
	c.Finish()
}
