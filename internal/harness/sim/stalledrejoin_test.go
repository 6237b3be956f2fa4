package sim

import (
	"testing"
	"time"
)

// B633. The leader applies none of the rejoin entries, so it holds them all, and the follower goes on asking.
func TestAStalledLeaderLogsFewRejoins(t *testing.T) {
	t.Parallel()
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	cfg.StateDelay = ms
	c := founded(t, cfg)
	restarted, witness := followers(c)[0], followers(c)[1]
	c.Leader().StallState(20 * time.Second)
	restarted.PowerOff()
	restarted.Start()
	c.Run(ms)
	restarted.HangDisk(20 * time.Second)
	c.Run(2 * time.Second)
	before := witness.Status().Applied
	c.Run(8 * time.Second)
	if logged := witness.Status().Applied - before; logged > 5 {
		t.Errorf("%d entries were logged in 8 s%s", logged, c.describe())
	}
}

// B770. The other follower stalls too, so it cannot take over meanwhile.
func TestAStallThatHasEndedDelaysNoRejoin(t *testing.T) {
	t.Parallel()
	const stall = 15 * time.Second
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	cfg.StateDelay = ms
	c := founded(t, cfg)
	leader, restarted := c.Leader(), followers(c)[0]
	leader.StallState(stall)
	followers(c)[1].StallState(stall)
	restarted.PowerOff()
	restarted.Start()
	c.Run(ms)
	restarted.HangDisk(stall)
	c.Run(stall + 100*ms)
	restarted.PowerOff()
	restarted.Start()
	if !c.RunUntil(time.Second, c.Whole) {
		t.Errorf("it is not confirmed after a second%s", c.describe())
	}
}
