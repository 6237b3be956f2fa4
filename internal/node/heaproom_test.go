package node

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

// B129.
func TestAResponseWithinItsShareStillNeedsRoomInTheHeap(t *testing.T) {
	plan, err := budget.Share(budget.Wishes{Total: budget.Least})
	if err != nil {
		t.Fatal(err)
	}
	n, order := &node{cfg: Config{Budget: plan, StoreBytes: new(atomic.Int64)}}, &store.Order{Bytes: 1 << 20}
	n.cfg.StoreBytes.Store(plan.MostStoreBytes())
	unread := make([]byte, plan.HeapBytes())
	runtime.GC()
	if n.awaitRoomFor(order) {
		t.Error("a full heap takes a response")
	}
	runtime.KeepAlive(unread)
	if !n.awaitRoomFor(order) {
		t.Error("it takes none once that is garbage")
	}
}
