package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
)

const (
	// leanInterval is about the least time between two collections that ManageLean saves memory by.
	leanInterval = 2 * time.Second
	// Clients that have left are expected back for about returnTime. They then allocate returnFactor times what they keep.
	returnTime   = 20 * time.Second
	returnFactor = 3
)

// ManageLean is Manage for a process whose heap is mostly connections at rest. Its garbage is no more than it makes
// in leanInterval, so it stays small unless it is passing on much data. But when a crowd has left there is room for its return,
// which collections would otherwise slow just when its calls are late.
func ManageLean(ctx context.Context, gate *idle.Gate, garbageBytes int) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var recent recentBytes
	var lost lostBytes
	manage(ctx, gate, garbageBytes, garbageBytes, func(heap sizes) int {
		metrics.Read(sample)
		allocated := recent.update(int(sample[0].Value.Uint64()))
		return min(heap.growth(garbageBytes, 0), max(allocated, returnFactor*lost.update(heap.live)))
	})
}

// StaySmall is for a process that serves one machine's clients, in place of ManageLean. It leaves collection to the runtime's
// own pace, and runs goroutines on one processor unless GOMAXPROCS is set. A call then passes from one goroutine to the next
// without waking a thread. See journal/sidecars.md.
func StaySmall() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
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

// lostBytes estimates by how much the live heap has shrunk in the last returnTime.
type lostBytes struct{ peak int }

// update is told at each check how much is live.
func (l *lostBytes) update(live int) int {
	faded := l.peak - (l.peak-live)/int(returnTime/checkEvery)
	l.peak = max(faded, live)
	return l.peak - live
}
