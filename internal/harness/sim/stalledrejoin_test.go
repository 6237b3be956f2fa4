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
