package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

const (
	// crowdedFrom is the wait for a link from which it has nothing spare.
	crowdedFrom = 3 * time.Millisecond
	// A peer counts as slow for slowLingers longer, since a full link makes the others look as late. It cannot hide a peer's long pauses.
	slowLingers = 2 * time.Second
)

// paceDonor keeps catch-ups from filling this replica's link.
func (r *Replica) paceDonor() {
	for _, p := range r.group.Peers() {
		if r.health.Slow(p.ID) && (r.health.HasLowerQuota(p.ID) || r.view().SlowOnMostLinks(p.ID)) {
			p.CatchUp.SlowUntil = r.now + slowLingers
			if verdict := r.health.Verdict(p.ID); verdict.Resource == health.CPU && verdict.Delay > catchUpUntil {
				p.CatchUp.SlowUntil = r.now + catchUpAfter
			}
		}
	}
	crowded := r.monitor.Link().Queues && r.health.UsualQueueing(r.now) > crowdedFrom
	r.due(r.donor.Pace(crowded, r.now))
}
