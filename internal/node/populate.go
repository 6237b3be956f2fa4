package node

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/quarrystone/steadyhand/internal/store"
)

// A store whose last region lasted this long can wait half as long for the next.
const leisurelyGrowth = 500 * time.Millisecond

// populateAhead takes a growing store's page faults off the loop: in a virtual machine, one can
// last milliseconds. It uses several goroutines while loading is set, since the faults of a
// restart cost as much as all its other work, and otherwise one. Call stop after the store's
// last write, and before closing it.
func populateAhead(st *store.Store, loading *atomic.Bool) (stop func()) {
	regions, done := make(chan []byte, 4), make(chan struct{})
	st.MapAhead(func(region []byte) {
		select {
		case regions <- region:
		default: // the loop will take this region's faults itself
		}
	})
	go func() {
		defer close(done)
		var last time.Time
		for region := range regions {
			slowly := time.Since(last) > leisurelyGrowth
			switch last = time.Now(); {
			case loading.Load():
				populateTogether(region)
			case slowly:
				populateGently(region, func() bool { return len(regions) > 0 })
			default:
				store.Populate(region)
			}
		}
	}()
	return func() {
		st.MapAhead(nil)
		close(regions)
		<-done
	}
}

// populateGently pauses at random between pieces. Every replica's store grows at the same entry,
// and a burst of faults on all of them at once shows in p99.
func populateGently(region []byte, overtaken func() bool) {
	const pieceBytes, mostPieces = 2 << 20, 32
	for piece := range slices.Chunk(region, pieceBytes) {
		if store.Populate(piece); !overtaken() {
			time.Sleep(rand.N(leisurelyGrowth / mostPieces))
		}
	}
}

// populateTogether goes from the front, where the store will begin, and leaves the store a core.
func populateTogether(region []byte) {
	const pieceBytes, mostWorkers = 4 << 20, 4
	pieces := slices.Collect(slices.Chunk(region, pieceBytes))
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(max(runtime.GOMAXPROCS(0)-1, 1), mostWorkers) {
		workers.Go(func() {
			for n := int(taken.Add(1)); n <= len(pieces); n = int(taken.Add(1)) {
				store.Populate(pieces[n-1])
			}
		})
	}
	workers.Wait()
}

// supplyResponses does the same for the large responses of long reads. The store limits the bytes
// on order, and so the goroutines. They take turns, so that together they use one core.
func (n *node) supplyResponses(st *store.Store, running *sync.WaitGroup) {
	const pieceBytes = 2 << 20
	turn := make(chan struct{}, 1)
	st.OrderBuffers(func(order *store.Order) {
		running.Go(func() {
			buffer := unclearedBuffer(order.Bytes)
			for piece := range slices.Chunk(buffer, pieceBytes) {
				turn <- struct{}{}
				store.Populate(piece) // a system call, during which other goroutines get the processor
				<-turn
			}
			n.inbox.Force(event{do: func(time.Duration) { order.Deliver(buffer) }})
		})
	})
}

// unclearedBuffer uses a Builder, since nothing else allocates without clearing, which for a large
// buffer would occupy a processor for tens of milliseconds.
func unclearedBuffer(bytes int) []byte {
	var b strings.Builder
	b.Grow(bytes)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), bytes)
}
