package budget

import (
	"math"
	"runtime/debug"
)

// A RelayPlan fits a relay into its memory. Its connections have no share, since their cost depends on what they do: see heap.Crowded.
type RelayPlan struct {
	// HeapBytes is the runtime's limit, and GarbageBytes how much the heap may grow between two collections.
	HeapBytes, GarbageBytes int
	// MessageBytes bounds the requests and responses over gRPC and JSON, and CallBytes what those calls cost in themselves.
	MessageBytes, CallBytes int
	// UnsentBytes and FrameBytes are as in a Plan. UnreadBytes bounds the events that clients leave unread, and WatchBytes their watches.
	UnsentBytes, FrameBytes, UnreadBytes, WatchBytes int
	// AnswerBytes bounds one answer.
	AnswerBytes int
}

// ShareForRelay makes a plan from GOMEMLIMIT, or else from the machine.
func ShareForRelay(requestBytes int) RelayPlan {
	heap := debug.SetMemoryLimit(-1)
	if heap == math.MaxInt64 {
		heap = thisMachine().relayHeapBytes()
	}
	part := func(of int64, most int) int { return int(min(max(heap/of, 3*int64(requestBytes)), int64(most))) }
	return RelayPlan{
		HeapBytes: int(heap), GarbageBytes: part(2, 256<<20),
		MessageBytes: part(6, 512<<20), CallBytes: part(1, 512<<20), AnswerBytes: part(2, math.MaxInt32),
		UnsentBytes: part(16, 128<<20), FrameBytes: part(16, 64<<20), UnreadBytes: part(12, 128<<20), WatchBytes: part(3, 256<<20),
	}
}

// relayHeapBytes leaves the kernel more than a replica does, since a relay has far more sockets.
func (m machine) relayHeapBytes() int64 {
	return max(m.available()/6*5-programBytes, m.available()/3, 32<<20)
}
