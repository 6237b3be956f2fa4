package replica

import (
	"slices"
	"time"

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
func (r *Replica) renewalsAreStarved() bool {
	wait := r.frontend.RenewalWait()
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) && !r.health.Slow(p.ID) && !r.health.Charged(p.ID) && !r.health.LesserQuota(p.ID) {
			wait = max(wait, time.Duration(p.Report.RenewalWait))
		}
	}
	if wait <= starvedRenewalWait || !r.frontend.RenewalsHaveRoom() || !r.health.MostSaturated() {
		return false
	}
	// Two round trips and two syncs are not the processors' doing, though a sync may include a stop by the quota.
	path, sync := r.health.UsualReply(r.now)-r.health.UsualQueueing(r.now), max(r.quorumSyncTime()-health.QuotaPeriod, 0)
	wait -= 2 * (path + sync)
	if r.frontend.CPUOverloaded(r.now) {
		return wait > starvedRenewalWait
	}
	return wait > briefStall && r.health.Saturated(r.cfg.ID) // or else they were busy, but now wait for something else
}

// renewalWait is how long renewals have waited at a majority of the replicas, or at any that keeps up with the log. Expiry
// lags by that much, so a lease outlasts a renewal that reached such a replica in time. A slow minority cannot delay it.
// The wait at a replica includes that in the relays that send to it.
func (r *Replica) renewalWait() time.Duration {
	own := r.frontend.RenewalWait() + r.horizon.RelayWait(r.now)
	waits, inStep := []time.Duration{own}, own
	// Entries are applied from memory, so only the links keep a replica that is in step behind the leader.
	inStepWithin := idleTickEvery + 2*r.health.UsualReply(r.now)
	for _, p := range r.group.Peers() {
		if !p.PresentVoter(r.now) {
			continue
		}
		wait := time.Duration(p.Report.RenewalWait + p.Report.RelayWait)
		waits = append(waits, wait)
		copiesState := p.Report.KeepAfter != 0 // and so forwards nothing
		if !copiesState && !r.health.Slow(p.ID) && r.lagOf(p.Report.Applied) < inStepWithin {
			inStep = max(inStep, wait)
		}
	}
	slices.Sort(waits)
	return max(waits[(len(waits)-1)/2], inStep)
}
