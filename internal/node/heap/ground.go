package heap

import (
	"runtime"
	"runtime/metrics"
	"strings"
	"sync"
	"unsafe"
)

const (
	hugePage = 2 << 20
	// Memory is touched as far ahead as the heap grew in so many checks, and a page more.
	checksAhead = 4
)

// A ground is the addresses that the heap will grow into, which it fills from the lowest. In a
// virtual machine a missed translation is dear, so they are given huge pages. And the first touch
// of one can take milliseconds, so it is made here and not by whoever allocates there.
type ground struct {
	base          uintptr
	size, touched int
	used          int // the most so far
	inUse         []metrics.Sample
}

func newGround(size int) *ground {
	g := &ground{size: size, inUse: []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}}
	// make would clear it all, and so touch it all, if its first page had ever been used. A Builder clears nothing.
	var reserved strings.Builder
	reserved.Grow(size)
	reserved.WriteByte(0)
	memory := unsafe.Slice(unsafe.StringData(reserved.String()), size)
	preferHugePages(memory)
	g.base = (uintptr(unsafe.Pointer(unsafe.SliceData(memory))) + hugePage - 1) &^ (hugePage - 1)
	runtime.GC() // which frees it; the runtime never unmaps its heap
	g.used = g.measure()
	return g
}

func (g *ground) measure() (bytes int) {
	metrics.Read(g.inUse)
	for _, sample := range g.inUse {
		bytes += int(sample.Value.Uint64())
	}
	return bytes
}

// prepare touches what the heap is about to reach, so an idle process stays small.
func (g *ground) prepare() {
	used := g.measure()
	growth := max(used-g.used, 0)
	g.used += growth
	for ; g.touched < min(used+checksAhead*growth+hugePage, g.size-2*hugePage); g.touched += hugePage {
		populate(g.base+uintptr(g.touched), hugePage)
	}
}

// touchAll touches the first bytes, on every processor.
func (g *ground) touchAll(bytes int) {
	var workers sync.WaitGroup
	n := runtime.GOMAXPROCS(0)
	for first := range n {
		workers.Go(func() {
			for at := first * hugePage; at < bytes; at += n * hugePage {
				populate(g.base+uintptr(at), hugePage)
			}
		})
	}
	workers.Wait()
	g.touched = bytes &^ (hugePage - 1)
}
