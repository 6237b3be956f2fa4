package sim

import (
	"testing"
	"time"
)

// B1282.
func TestACopyTurnsToTheLeaderIfEveryFollowerGivesNextToNothing(t *testing.T) {
	t.Parallel()
	c := founded(t, smallPieces(5, 0))
	leader, others := c.Leader(), followers(c)
	copying, narrow := others[:2], others[2:]
	for _, m := range copying {
		m.Kill()
	}
	for i := range 2000 {
		if err := settle(t, c, leader, putOf(i, 2000)); err != nil {
			t.Fatal(err)
		}
	}
	c.Run(10 * time.Second)
	for _, m := range copying {
		for _, donor := range narrow {
			c.Link(donor, m).BulkBytesASecond = 100 << 10
		}
		m.Start()
	}
	within(t, c, 5*time.Second, "the copies", c.Whole)
}

func TestAFetchOfEntriesLeavesFollowersThatHaveBecomeSlow(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(5, 0)
	cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 16<<20, 16<<20
	c := founded(t, cfg)
	leader, others := c.Leader(), followers(c)
	mended, slow := others[:2], others[2:]
	put := func(key int) error { return settle(t, c, leader, putOf(key, 4000)) }
	mustPutAll(t, put, 1500)
	for _, m := range mended {
		m.Kill()
	}
	mustPutAll(t, put, 500)
	for _, m := range mended {
		for _, donor := range slow {
			c.Link(donor, m).BulkBytesASecond = 100 << 10
		}
		m.Start()
	}
	c.Run(time.Second)
	for _, m := range slow {
		delayLinks(c, m, 50*ms)
	}
	within(t, c, 5*time.Second, "the catch-up", func() bool { return mended[0].Status().Serving && mended[1].Status().Serving })
}
