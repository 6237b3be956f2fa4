// Package heap decides when a process collects garbage.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	checkEvery = 50 * time.Millisecond
	limitEvery = 20 * time.Millisecond
	// Setting the limit stops every goroutine for a moment, so it moves in steps.
	limitStep = 16 << 20
	// The runtime's pace is a percentage of what is live, of which it assumes at least this much.
	leastLiveBytes  = 4 << 20
	spareProcessors = 2
)

// Manage sets the pace of garbage collection in a process that runs one replica or relay, until ctx ends,
// unless GOGC is set. The heap may grow by about garbageBytes between two collections. It holds only what is
// in passing, so by default the runtime would collect it many times a second.
//
// The runtime starts each collection itself. A goroutine that asks for one also sweeps, beside the runtime's
// own sweeper, and the two together take half of a small machine for a twentieth of a second.
func Manage(ctx context.Context, garbageBytes int) {
	addProcessors()
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	ground := newGround(garbageBytes / 2 * 3) // about what a busy replica's heap reaches
	percent := 0
	everyCheck(ctx, func(_, live int) {
		ground.prepare()
		// Setting it stops every goroutine for a moment, so small changes are let be.
		wanted := 100 * garbageBytes / max(live, leastLiveBytes)
		if wanted > percent+percent/8 || wanted < percent-percent/8 {
			percent = wanted
			debug.SetGCPercent(percent)
		}
	})
}

// addProcessors gives the runtime more processors than the process has cores, unless GOMAXPROCS is set.
//
// The runtime looks at the network, and at goroutines queued behind a busy one, only on a processor that has
// nothing to do. The loop, the poller and the flusher can each keep one busy, and a collection always takes one.
// With none to spare, messages to and from peers wait for tens of milliseconds. With some, the kernel shares
// the cores among the threads, and favours those that have just woken.
func addProcessors() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareProcessors)
	}
}

// everyCheck calls check with the size of the heap and of its live part, until ctx ends.
func everyCheck(ctx context.Context, check func(size, live int)) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(checkEvery)
	defer ticker.Stop()
	for {
		metrics.Read(heap)
		check(int(heap[0].Value.Uint64()), int(heap[1].Value.Uint64()))
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// Limit keeps the runtime's memory limit at what limit returns, until ctx ends, unless GOMEMLIMIT is
// set. That is the backstop for Manage: near the limit the runtime collects by itself, makes those who
// allocate help, and returns free memory to the system. Far from it, it does nothing.
func Limit(ctx context.Context, limit func() int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	current := limit() &^ (limitStep - 1)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(current))
	ticker := time.NewTicker(limitEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		next := limit() &^ (limitStep - 1)
		if next != current {
			current = next
			debug.SetMemoryLimit(current)
		}
	}
}

// ManageWarm is for a generator of load, which should collect as late as it can: only once it has made
// garbageBytes, and not merely because time has passed. It returns when all the memory for that has been touched.
func ManageWarm(ctx context.Context, garbageBytes int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	percent := debug.SetGCPercent(-1)
	ground := newGround(garbageBytes / 5 * 12) // with room for what the generator keeps
	ground.touchAll(garbageBytes)
	go func() {
		defer debug.SetGCPercent(percent)
		everyCheck(ctx, func(size, live int) {
			ground.prepare()
			if size-live > garbageBytes {
				runtime.GC()
			}
		})
	}()
}
