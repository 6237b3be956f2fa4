package replica

import (
	"log/slog"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// clockForJump returns the time of day for an entry that may be the first of a new history, and otherwise zero.
func clockForJump(v group.View, timeOfDay func() int64, log *slog.Logger) (micros int64) {
	if !v.AwaitsJump() && !v.Copying {
		return 0
	}
	now := timeOfDay()
	if v.Store.JumpDue && !store.ClockIsAhead(now, v.Store.Revision) {
		log.Warn("the clock is wrong, or behind the revision: the new history begins far above this state's revision, "+
			"but perhaps below that of a history which began since", "clock_micros", now, "revision", v.Store.Revision)
	}
	if v.Store.ShortJumpDue && v.Epoch() == 0 { // In a later epoch, the summary may be from before that jump.
		return store.ShortJumpClock(now)
	}
	return max(now, 1)
}
