package node

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

// B129. The budget leaves the loans out because of this.
func TestLoansAreRecalledOnlyWhileTheHeapIsCrowded(t *testing.T) {
	plan, err := budget.Share(budget.Wishes{Total: budget.Least})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		n := &node{cfg: Config{Budget: plan, StoreBytes: new(atomic.Int64)}, monitor: new(monitor), inbox: queue.New[event](1 << 20)}
		n.cfg.StoreBytes.Store(plan.MostStoreBytes())
		go n.recallLoans(t.Context())
		for i, step := range []struct{ liveBytes, wantChanges int }{{0, 0}, {plan.HeapBytes(), 1}, {0, 1}} {
			live := make([]byte, step.liveBytes)
			runtime.GC()
			time.Sleep(loansBarredFor * 3 / 4)
			runtime.KeepAlive(live)
			if changes := len(n.inbox.Take(nil)); changes != step.wantChanges {
				t.Errorf("step %d: lending changed %d times with %d bytes live", i, changes, step.liveBytes)
			}
		}
	})
}
