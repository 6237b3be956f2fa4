package replica

import (
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// clockForJump returns the time of day for an entry that may be the first of a new history, and otherwise zero.
func (r *Replica) clockForJump() (micros int64) {
	if !r.view().AwaitsJump() && !r.fetcher.importing() {
		return 0
	}
	now := r.cfg.TimeOfDay()
	if r.summary.JumpDue && !store.ClockIsAhead(now, r.summary.Revision) {
		r.log.Warn("the clock is wrong, or behind the revision: the new history begins far above this state's revision, "+
			"but perhaps below that of a history which began since", "clock_micros", now, "revision", r.summary.Revision)
	}
	if r.summary.ShortJumpDue && lineage.Era(r.term) == 0 { // In a later era, the summary may be from before that jump.
		return store.ShortJumpClock(now)
	}
	return max(now, 1)
}
