//go:build linux

package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// moveLeaders asks whoever leads to hand over to the next member, once in each period until end.
// A request that fails is only noted: the run's count of changes shows what was achieved.
func (c *Cluster) moveLeaders(ctx context.Context, f scenario.Fault, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	period := cmp.Or(f.Period.Duration(), time.Second)
	for at := time.Now(); at.Before(end) && wait(ctx, time.Until(at)); at = at.Add(period) {
		members := c.members()
		c.mu.Lock()
		from := c.leader
		to := members[(slices.Index(members, from)+1)%len(members)]
		id := to.id
		c.mu.Unlock()
		once, cancel := context.WithTimeout(ctx, period)
		_, err := from.direct.MoveLeader(once, id)
		cancel()
		if err != nil && ctx.Err() == nil {
			c.Note("%s did not hand over to %s: %v", from.name, to.name, err)
		}
	}
}
