package native

import (
	"math/bits"
	"sync"
)

// spareQueues holds empty queues of outgoing frames, by the logarithm of their capacity. The longest suits a connection's limit on calls.
var spareQueues [11]sync.Pool

// withRoom returns a queue's frames in one that has room for another. The argument must not be used again.
func withRoom(queue []outgoing) []outgoing {
	size := bits.Len(uint(cap(queue)))
	if len(queue) < cap(queue) || len(queue) < keptFrames || size >= len(spareQueues) {
		return queue
	}
	longer, ok := spareQueues[size].Get().(*[]outgoing)
	if !ok {
		longer = new(make([]outgoing, 0, 1<<size))
	}
	moved := append(*longer, queue...)
	clear(queue)
	recycleQueue(queue)
	return moved
}

// recycleQueue is given a queue whose frames have been cleared.
func recycleQueue(queue []outgoing) {
	if size := bits.Len(uint(cap(queue))) - 1; cap(queue) > keptFrames && size < len(spareQueues) {
		spareQueues[size].Put(new(queue[:0]))
	}
}
