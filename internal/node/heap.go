package node

import "runtime"

const (
	ballastBytes = 384 << 20
	// workingHeapBytes is about what a busy replica's heap reaches, beside the ballast.
	workingHeapBytes = 1 << 30
)

// TuneHeap prepares the Go heap of a process that runs one replica. The caller must keep the
// result alive.
//
// The heap holds only what is in passing, so left alone it would be collected many times a
// second. The ballast, which is never touched and so costs nothing, makes that rare. And
// where the system gives huge pages only on request, they are requested for the addresses
// that the heap will grow into: in a virtual machine a missed translation is very dear.
func TuneHeap() (ballast []byte) {
	ballast = make([]byte, ballastBytes)
	preferHugePages(make([]byte, workingHeapBytes))
	runtime.GC()
	return ballast
}
