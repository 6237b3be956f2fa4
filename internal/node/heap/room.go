package heap

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// AwaitBelow waits for the heap to hold no more than so many bytes, and reports whether it came to that within patience.
// It may start collections, so only one goroutine should call it at a time.
func AwaitBelow(bytes int, patience time.Duration) bool {
	const looks = 4
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	isBelow := func() bool {
		metrics.Read(sample)
		return int(sample[0].Value.Uint64()) <= bytes
	}
	for range looks {
		if !isBelow() {
			runtime.GC()
		}
		if isBelow() {
			return true
		}
		time.Sleep(patience / looks)
	}
	return false
}
