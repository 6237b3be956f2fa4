package heap

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// recountEvery is how often a crowded process collects. It may make too little garbage to find out otherwise that its clients have left.
const recountEvery = 2 * time.Second

var recounting atomic.Bool

// Crowded reports whether what is live takes over two thirds of the runtime's limit, so that no more connections
// should be taken. The rest is for garbage, and for the bursts of those that it has.
func Crowded() bool {
	limit := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(limit)
	crowded := uint64(LiveBytes()) > limit[0].Value.Uint64()/3*2
	if crowded && recounting.CompareAndSwap(false, true) {
		time.AfterFunc(recountEvery, func() {
			runtime.GC()
			recounting.Store(false)
		})
	}
	return crowded
}

// LiveBytes is what the last collection could not free.
func LiveBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}
