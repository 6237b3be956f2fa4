package watch

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestOnlyWatchersOfItsRangeWaitForALargeDeletion(t *testing.T) {
	const keys = 20_000
	r := newRig(t, 1<<30)
	r.sliceKeys = 100
	for i := range keys {
		r.put(fmt.Sprintf("k%05d", i), 1)
	}
	inside, outside := r.client(), r.client()
	inside.watch(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("z")})
	outside.watch(&pb.WatchCreateRequest{Key: []byte("other")})
	inside.take()
	outside.take()

	deleted := r.delete("k", "l")
	r.put("other", 1)
	r.put("k00007", 1)
	for range 3 {
		r.Pump(r.now, 1000)
	}
	if got := outside.take(); len(got) != 1 || !r.store.Deleting() || len(inside.responses) > 0 {
		t.Fatalf("the other key's watcher got %v, and the range's got %d responses", got, len(inside.responses))
	}

	// The watcher did nothing wrong, so a compaction meanwhile does not end it.
	r.apply(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: r.store.Revision()})
	for r.Pump(r.now, 1000) {
		r.store.CollectGarbage(1000)
	}
	got := inside.take()
	if len(got) != 2 || len(got[0].Events) != keys || len(got[1].Events) != 2 {
		t.Fatalf("got %d responses, want the deletion and then the puts", len(got))
	}
	for i, e := range got[0].Events {
		if string(e.Kv.Key) != fmt.Sprintf("k%05d", i) || e.Kv.ModRevision != deleted || e.Kv.Version != 0 {
			t.Fatalf("event %d is %v", i, e)
		}
	}
}

// The deleted values are far more than may be held back, but holding them takes no new memory.
func TestAWatcherOutlastsTheSettlingOfALargeDeletion(t *testing.T) {
	const keys = 2000
	r := newRig(t, 64<<10)
	r.store.LimitMemory(store.MemoryLimits{HeldBytes: 64 << 10})
	r.sliceKeys = keys / 2
	for i := range keys {
		r.put(fmt.Sprintf("k%05d", i), 2000)
	}
	r.settle()
	c := r.client()
	c.watch(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true})
	c.take()
	c.room = 1

	r.delete("k", "l")
	r.settle()
	for range 4 {
		r.index++
		r.store.Apply(r.index, 1, &wire.Entry{Tick: &wire.Tick{FromMs: r.store.Clock()}}, nil)
		r.put("other", 1)
		r.settle()
	}
	c.resume(1 << 30)
	r.settle()
	events := 0
	for _, response := range c.take() {
		events += len(response.Events)
		if response.Canceled {
			t.Fatalf("the watch ended after %d events, as compacted at %d", events, response.CompactRevision)
		}
	}
	if events != keys {
		t.Errorf("got %d events, want %d", events, keys)
	}
}

func TestAKeyThatIsPutAndDeletedAtOnceHasNoPreviousValueFromBeforeAnUnwrittenDeletion(t *testing.T) {
	r := newRig(t, 1<<20)
	r.sliceKeys = 1
	for _, key := range []string{"a", "b", "c", "d"} {
		r.put(key, 1)
	}
	c := r.client()
	c.watch(&pb.WatchCreateRequest{Key: []byte("d"), PrevKv: true, StartRevision: r.delete("a", "z") + 1})
	c.take()
	r.apply(api.Op_OP_TXN, &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("d")}}},
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("d"), RangeEnd: []byte{0}}}},
	}})
	r.settle()
	if got := c.take(); len(got) != 1 || len(got[0].Events) != 2 || got[0].Events[1].PrevKv != nil {
		t.Errorf("got %v, want a put and a deletion without a previous value", got)
	}
}
