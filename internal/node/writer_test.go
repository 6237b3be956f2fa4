package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// The simulator has a writer of its own, so nothing else shows that this one frees a replaced chain.
func TestAnIdleWriterFreesAReplacedChainInSteps(t *testing.T) {
	state := store.New()
	defer state.Close()
	synctest.Test(t, func(t *testing.T) {
		mem := vfs.NewMem()
		files, _, err := datadir.Open(mem, datadir.Identity{ClusterID: 1, MemberID: 1}, datadir.Options{SegmentBytes: 4 << 10}, replica.Machine(state))
		if err != nil {
			t.Fatal(err)
		}
		defer files.Close()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		w := newWriter(files, &node{inbox: queue.New[event](0)})
		go w.writeCheckpoints(ctx)

		const oldBytes = 8 << 20
		w.WriteChunk(checkpointer.Chunk{Begin: true, Base: true, Data: make([]byte, oldBytes), Commit: &checkpoint.Meta{Index: 1}})
		w.WriteChunk(checkpointer.Chunk{Begin: true, Base: true, Data: []byte("new"), Commit: &checkpoint.Meta{Index: 2}})
		time.Sleep(upkeepEvery)
		synctest.Wait()
		if used := mem.Used(); used < oldBytes/2 || used > oldBytes {
			t.Errorf("after one step the folder has %d bytes, and the old chain had %d", used, oldBytes)
		}
		time.Sleep(time.Second)
		if used := mem.Used(); used > oldBytes/100 {
			t.Errorf("after a second the folder still has %d bytes", used)
		}
	})
}
