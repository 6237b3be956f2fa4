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
	// An idle replica collects after this long, once it has so much garbage.
	idleCollectEvery = time.Minute
	idleGarbageBytes = 16 << 20
)

// Manage takes over the pacing of garbage collection in a process that runs one replica, relay or load,
// until ctx ends, unless GOGC is set. The heap may grow by garbageBytes between two collections.
//
// The heap holds only what is in passing, and its scanning is mostly goroutines' stacks. The
// runtime would collect it many times a second, and each time so late that whoever allocates,
// the loop included, is made to help. In a collection that is asked for, with no limit in sight,
// each goroutine helps about once, which costs little where there are few.
func Manage(ctx context.Context, garbageBytes int) {
	manage(ctx, garbageBytes, idleGarbageBytes, func(*ground) {})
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

// ManageWarm starts Manage, and returns once all the memory for that garbage has been touched.
// The process is then as large as it will be, so it does not collect merely because time has passed.
func ManageWarm(ctx context.Context, garbageBytes int) {
	warm, signal := context.WithCancel(ctx)
	go func() {
		defer signal()
		manage(ctx, garbageBytes, garbageBytes, func(g *ground) { g.touchAll(garbageBytes); signal() })
	}()
	<-warm.Done()
}

func manage(ctx context.Context, garbageBytes, idleBytes int, begin func(*ground)) {
	// With one processor, the loop would wait out each sync and each collection.
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < 2 {
		runtime.GOMAXPROCS(2)
	}
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	ground := newGround(garbageBytes / 5 * 12) // about what a busy replica's heap reaches
	begin(ground)

	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(checkEvery)
	defer ticker.Stop()
	for collectedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		ground.prepare()
		metrics.Read(heap)
		garbage := int64(heap[0].Value.Uint64()) - int64(heap[1].Value.Uint64())
		if garbage > int64(garbageBytes) || garbage > int64(idleBytes) && time.Since(collectedAt) > idleCollectEvery {
			runtime.GC()
			collectedAt = time.Now()
		}
	}
}
