package heap

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// waiters is for the whole process, as the heap is.
var waiters atomic.Int32

// IsWanted reports whether anybody is waiting in AwaitBelow.
func IsWanted() bool { return waiters.Load() > 0 }

// AwaitBelow waits for the heap to hold no more than so many bytes, and reports whether it came to that within timeout.
// It may start collections, so few goroutines should call it at a time.
func AwaitBelow(bytes int, timeout time.Duration) bool {
	isBelow := func() bool { return objectBytes() <= bytes }
	for pause := timeout / 64; ; pause *= 2 {
		if !isBelow() {
			runtime.GC()
		}
		if below := isBelow(); below || pause >= timeout {
			return below
		}
		waiters.Add(1)
		time.Sleep(pause)
		waiters.Add(-1)
	}
}

// collecting is set while IsBelow has a collection under way.
var collecting atomic.Bool

// IsBelow is AwaitBelow for a caller that must not block, and asks again later. Garbage is collected meanwhile.
func IsBelow(bytes int) bool {
	below := objectBytes() <= bytes
	if !below && !collecting.Swap(true) {
		go func() {
			defer collecting.Store(false)
			AwaitBelow(bytes, time.Second)
		}()
	}
	return below
}

// objectBytes includes garbage.
func objectBytes() int {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
