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
