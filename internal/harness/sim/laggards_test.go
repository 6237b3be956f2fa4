package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// Two followers lack the same entries, and the only other replica that has them is the leader.
func TestLaggardsDoNotAskEachOtherForEver(t *testing.T) {
	t.Parallel()
	limits := replica.DefaultLimits()
	limits.BatchBytes = 1 << 10
	c := founded(t, Config{Limits: limits})
	leader, others := c.Leader(), followers(c)
	cut := func(cut bool) {
		for _, l := range append(c.Links(others[0]), c.Links(others[1])...) {
			l.Cut = cut
		}
	}
	cut(true)
	for key := range uint8(50) {
		c.Put(leader, key)
	}
	c.Run(500 * time.Millisecond)
	others[2].Kill()
	others[3].Kill()
	cut(false)
	c.Run(time.Second)
	if c.Put(leader, 0) == 0 {
		t.Errorf("no write gets through%s", c.describe())
	}
}

// Small appends fill the window of a follower that acknowledges none, long before it lacks many bytes.
func TestAFollowerWithAHungDiskKeepsUpUnderLightLoad(t *testing.T) {
	t.Parallel()
	c := founded(t, Config{})
	leader, hung := c.Leader(), followers(c)[0]
	hung.HangDisk(time.Hour)
	for range 9000 { // more appends than a window holds
		mustPut(t, c, leader, 1)
	}
	keepsUp := func() {
		t.Helper()
		for _, rest := range []time.Duration{0, 10 * ms, time.Second, 10 * time.Second} {
			c.Run(rest)
			mustPut(t, c, c.Leader(), 1)
			revision := c.Leader().store.Revision()
			within(t, c, 500*ms, "applying a put", func() bool { return hung.store.Revision() >= revision })
		}
	}
	keepsUp()
	leader.Stop(leader.Start)
	c.Run(5 * time.Second)
	keepsUp()
}

func TestAStarvedFollowerIsSparedMostRoundsOfReadsAndStillCountsWhenNeeded(t *testing.T) {
	t.Parallel()
	c := founded(t, Config{})
	leader, others := c.Leader(), followers(c)
	heartbeatsFor := func(reads int) int {
		before := c.Reached["heartbeat"]
		for range reads {
			if _, answered := c.Get(leader, 1); !answered {
				t.Fatalf("a read is not answered%s", c.describe())
			}
		}
		return c.Reached["heartbeat"] - before
	}
	whenWell := heartbeatsFor(200)
	others[0].Pause(2 * time.Second)
	mustPut(t, c, leader, 1)
	c.Run(500 * ms)
	if got := heartbeatsFor(200); got > whenWell*7/8 {
		t.Errorf("reads took %d heartbeats, and %d when all four followers were well", got, whenWell)
	}
	others[1].Kill()
	others[2].Kill()
	c.Run(3 * time.Second)
	heartbeatsFor(10)
}
