package node

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/pipeline"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node/heap"
)

const (
	// A store whose last region lasted this long can wait half as long for the next.
	leisurelyGrowth = 500 * time.Millisecond
	// longestPopulating is the most time over which a region's faults are spread, on average.
	longestPopulating = 4 * time.Second
)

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
		populateEach(regions, loading, store.Populate)
	}()
	return func() {
		st.MapAhead(nil)
		close(regions)
		<-done
	}
}

// populateEach populates regions as they come, until their channel is closed.
func populateEach(regions <-chan []byte, loading *atomic.Bool, populate func([]byte)) {
	var last time.Time
	for region := <-regions; region != nil; {
		lasted := time.Since(last)
		last = time.Now()
		switch {
		case loading.Load():
			populateTogether(region, populate)
			region = <-regions
		case lasted > leisurelyGrowth:
			region = populateGently(region, min(lasted/2, longestPopulating), regions, populate)
		default:
			populate(region)
			region = <-regions
		}
	}
}

// populateGently spreads a region's faults at random over about the given time, and returns the next region, or nil
// if there will be none. Every replica's store grows at the same entry, and a piece can take 5 ms in a virtual
// machine, so a burst of them on all replicas at once shows in p99 (journal/sweep.md).
func populateGently(region []byte, over time.Duration, regions <-chan []byte, populate func([]byte)) []byte {
	longestPause := 2 * over / time.Duration(max(len(region)/populatedPieceBytes, 1))
	for piece := range slices.Chunk(region, populatedPieceBytes) {
		populate(piece)
		region = region[len(piece):]
		select {
		case <-time.After(rand.N(longestPause)):
		case next := <-regions:
			if next != nil { // The store has begun on this one.
				populate(region)
			}
			return next
		}
	}
	return <-regions
}

// populateTogether goes from the front, where the store will begin, and leaves the store a core.
func populateTogether(region []byte, populate func([]byte)) {
	const pieceBytes, mostWorkers = 4 << 20, 8
	pieces := slices.Collect(slices.Chunk(region, pieceBytes))
	workers := min(max(runtime.GOMAXPROCS(0)-1, 1), mostWorkers)
	pipeline.EachOn(workers, len(pieces), func(i int) { populate(pieces[i]) })
}

// supplyResponses does the same for the large responses of long reads. The store limits the bytes
// on order, and so the goroutines. They take turns, so that together they use one core.
func (n *node) supplyResponses(st *store.Store, running *sync.WaitGroup) {
	turn := make(chan struct{}, 1)
	st.OrderBuffers(func(order *store.Order) {
		running.Go(func() {
			if !n.awaitRoomFor(order) {
				n.deliver(order, nil)
				return
			}
			buffer := wire.Uncleared(order.Bytes)
			for piece := range slices.Chunk(buffer, populatedPieceBytes) {
				turn <- struct{}{}
				store.Populate(piece) // a system call, during which other goroutines get the processor
				<-turn
			}
			n.deliver(order, buffer)
		})
	})
}

func (n *node) deliver(order *store.Order, buffer []byte) {
	deliver := func(*state.Loop) { order.Deliver(buffer) }
	n.inbox.Force(event{do: func(time.Duration) { n.replica.OnStateLoop(deliver, 0) }})
}

// awaitRoomFor reports whether the heap can take a response. One within its share must ask too, since what has no share may have
// taken that. But it waits only if the heap was too full at the last collection, so mere garbage delays no such read.
func (n *node) awaitRoomFor(order *store.Order) bool {
	if order.Oversized {
		return n.awaitHeapFor(order.Bytes)
	}
	if n.cfg.StoreBytes == nil {
		return true
	}
	limit := n.cfg.Budget.RuntimeLimit(n.cfg.StoreBytes.Load())
	return heap.LiveBytes()+int64(order.Bytes) <= limit/8*7 || awaitHeap(order.Bytes, int(limit))
}

// awaitHeapFor reports whether an oversized response can borrow what the queues are not using. The heap itself is measured,
// so earlier responses count wherever they wait to be read. There must be room to turn this one into JSON, and some to spare.
func (n *node) awaitHeapFor(responseBytes int) bool {
	return awaitHeap(n.heapNeededFor(responseBytes), n.cfg.Budget.HeapBytes())
}

// heapHasRoomFor is awaitHeapFor without the wait.
func (n *node) heapHasRoomFor(responseBytes int) bool {
	return heap.IsBelow(n.cfg.Budget.HeapBytes()/8*7 - n.heapNeededFor(responseBytes))
}

func (n *node) heapNeededFor(responseBytes int) int {
	const copies = 3
	return min(copies*responseBytes, n.cfg.Budget.Limits.LargestResponseBytes)
}

func awaitHeap(neededBytes, heapBytes int) bool {
	const timeout = 2 * time.Second
	return heap.AwaitBelow(heapBytes/8*7-neededBytes, timeout)
}

// populatedPieceBytes is how much memory is faulted in at a time while clients are being served.
const populatedPieceBytes = 2 << 20
