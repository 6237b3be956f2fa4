package heap

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
)

// leanInterval is about the least time between two collections that ManageLean saves memory by.
const leanInterval = 2 * time.Second

// ManageLean is Manage for a process whose heap is mostly connections at rest. Its garbage is no more than it makes
// in leanInterval, so it stays small unless it is passing on much data.
func ManageLean(ctx context.Context, gate *idle.Gate, garbageBytes int) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var recent recentBytes
	manage(ctx, gate, garbageBytes, func() int {
		metrics.Read(sample)
		return recent.update(int(sample[0].Value.Uint64()))
	})
}

// recentBytes estimates what was allocated in the last leanInterval.
type recentBytes struct{ total, recent int }

// update is told at each check how much has ever been allocated.
func (r *recentBytes) update(total int) int {
	if r.total > 0 {
		r.recent += total - r.total - r.recent/int(leanInterval/checkEvery)
	}
	r.total = total
	return r.recent
}
