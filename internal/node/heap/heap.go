// Package heap decides when a process collects garbage.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
)

const (
	checkEvery = 50 * time.Millisecond
	limitEvery = 20 * time.Millisecond
	// Setting the limit stops every goroutine for a moment, so it moves in steps.
	limitStep = 16 << 20
	// The runtime's pace is a percentage of what is live, of which it assumes at least this much.
	leastLiveBytes = 4 << 20
	// Sweeping so many bytes takes about as long as marking one that may hold pointers.
	growthPerScannedByte = 20
	// longMarkBytes is how much can be scanned before clients feel it.
	longMarkBytes = 8 << 20
	// leastGrowthShare is the fraction of its allowance by which a heap may always grow.
	leastGrowthShare = 8
	spareProcessors  = 2
)

// Manage sets the pace of garbage collection in a process that runs one replica or relay, until ctx ends,
// unless GOGC is set. The heap may grow by up to about garbageBytes between two collections, or by what ampleBytes returns.
// Its first groundBytes are touched ahead of it.
//
// A collection costs a marking, which depends on the live objects that have pointers, and a sweep, which depends on
// the garbage. Clients feel a long one far more than several short ones, since its backlog builds up. So the
// heap grows by only as much as makes the two about equal.
//
// Thousands of connections make a marking long, whatever the garbage. Twice as long a one delays twice as many calls,
// each by twice as much, so the growth is then by the square, as far as ampleBytes allows. See journal/gate.md.
//
// The runtime starts each collection itself. A goroutine that asks for one also sweeps, beside the runtime's
// own sweeper, and the two together take half of a small machine for a twentieth of a second.
func Manage(ctx context.Context, gate *idle.Gate, garbageBytes, groundBytes int, ampleBytes func() int) {
	manage(ctx, gate, garbageBytes, groundBytes, func(heap sizes) int { return heap.growth(garbageBytes, ampleBytes()) })
}

// manage asks at each check how much growth is wanted.
func manage(ctx context.Context, gate *idle.Gate, garbageBytes, groundBytes int, wantedGrowth func(sizes) int) {
	addProcessors()
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	ground := newGround(groundBytes)
	percent := 0
	everyCheck(ctx, gate, func(heap sizes) {
		ground.prepare()
		growth := max(wantedGrowth(heap), garbageBytes/leastGrowthShare)
		// Setting it stops every goroutine for a moment, so small changes are let be.
		wanted := 100 * growth / max(heap.live, leastLiveBytes)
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

// sizes describes the heap, in bytes.
type sizes struct {
	all int
	// As of the last collection: what was live, and how much of that and of the stacks may hold pointers.
	live, scanned int
}

// growth is Manage's rule.
func (s sizes) growth(garbageBytes, ampleBytes int) int {
	balanced := growthPerScannedByte * s.scanned
	return max(min(balanced, garbageBytes), min(balanced/longMarkBytes*s.scanned, ampleBytes))
}

// everyCheck calls check at intervals, until ctx ends.
func everyCheck(ctx context.Context, gate *idle.Gate, check func(sizes)) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/gc/scan/total:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	value := func(i int) int { return int(samples[i].Value.Uint64()) }
	var heap sizes
	cycles := 0
	for {
		metrics.Read(samples)
		heap.all, heap.live = value(0), value(1)
		if value(3) != cycles { // Between collections the runtime adds all new objects to its figure.
			heap.scanned, cycles = value(2), value(3)
		}
		check(heap)
		if !gate.Sleep(ctx, checkEvery) {
			return
		}
	}
}

// Limit keeps the runtime's memory limit at what limit returns, until ctx ends, unless GOMEMLIMIT is
// set. That is the backstop for Manage: near the limit the runtime collects by itself, makes those who
// allocate help, and returns free memory to the system. Far from it, it does nothing.
func Limit(ctx context.Context, gate *idle.Gate, limit func() int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	current := limit() &^ (limitStep - 1)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(current))
	for gate.Sleep(ctx, limitEvery) {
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
		everyCheck(ctx, nil, func(heap sizes) {
			ground.prepare()
			if heap.all-heap.live > garbageBytes {
				runtime.GC()
			}
		})
	}()
}
