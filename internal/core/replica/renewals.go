package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/frontend"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// starvedRenewalWait is longer than the few periods of a CPU quota that a write needs when replicas are merely busy.
const starvedRenewalWait = 3 * health.QuotaPeriod

// briefStall is what renewals must wait before refusals begin. Those last for seconds, so a shorter stall is better ridden out.
const briefStall = 800 * time.Millisecond

// renewalsAreStarved reports whether renewals are late because other work has used up most replicas' processors.
// They may be at any frontend, since the writes of one that has none are work for every replica.
// But those at a slow one are late for its own fault, and no refusal here would hasten them.
// If their own window is full, it is they that are the load.
func renewalsAreStarved(v group.View, f *frontend.Frontend, callTimeout time.Duration) bool {
	wait := f.RenewalWait()
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) && !v.Health.Slow(p.ID) && !v.Health.Charged(p.ID) && !v.Health.HasLowerQuota(p.ID) {
			wait = max(wait, time.Duration(p.Report.RenewalWait))
		}
	}
	if wait <= starvedRenewalWait || !f.RenewalsHaveRoom() || !v.Health.MostSaturated() {
		return false
	}
	// Two round trips and two syncs are not the processors' doing, though a sync may include a stop by the quota.
	path, sync := v.Health.UsualReply(v.Now)-v.Health.UsualQueueing(v.Now), max(v.QuorumSyncTime(callTimeout)-health.QuotaPeriod, 0)
	wait -= 2 * (path + sync)
	if f.CPUOverloaded(v.Now) {
		return wait > starvedRenewalWait
	}
	return wait > briefStall && v.Health.Saturated(v.ID()) // or else they were busy, but now wait for something else
}
