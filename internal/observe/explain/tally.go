package explain

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/observe/activity"
)

// A tally counts some calls. The zero value has none.
type tally struct {
	service.StageFigures
	calls, failed uint64
	warnings      uint64 // calls that are slow enough to log
	longest       time.Duration
	slowest       service.Timing
	slow          activity.Worst[service.Trace]
}

func (t *tally) add(call *service.Trace, took, warnAfter time.Duration) {
	n := uint64(call.Weight)
	t.calls += n
	t.Kinds[service.KindOf(call.Op)].Add(&call.Timing, n)
	if call.Failed() {
		t.failed += n
	}
	if took > t.longest {
		t.longest, t.slowest = took, call.Timing
	}
	if took >= slowTime {
		t.Slow += n
	}
	if took >= warnAfter {
		t.warnings += n
	}
	if took >= min(slowTime, warnAfter) {
		t.offer(call)
	}
}

func (t *tally) offer(call *service.Trace) {
	if place := t.slow.Offer(call.Holder, int64(call.Total())); place != nil {
		*place = *call
	}
}

func (t *tally) allKinds() *service.StageTimes {
	all := new(service.StageTimes)
	for i := range t.Kinds {
		all.Merge(&t.Kinds[i])
	}
	return all
}

// take adds another tally's calls, and empties it.
func (t *tally) take(from *tally) {
	if from.calls == 0 {
		return
	}
	t.Merge(&from.StageFigures)
	t.calls, t.failed, t.warnings = t.calls+from.calls, t.failed+from.failed, t.warnings+from.warnings
	if from.longest > t.longest {
		t.longest, t.slowest = from.longest, from.slowest
	}
	slow := from.slow.Take()
	for i := range slow {
		t.offer(&slow[i])
	}
	*from = tally{}
}
