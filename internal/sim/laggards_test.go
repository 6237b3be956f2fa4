package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/replica"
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
