package watch

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

const treeKeys, treeValueBytes = 100, 100_000

// treeRig has 10 MB under "k/", all on lease 1. Its history keeps 1 MB, and slow readers may keep as much again.
func treeRig(t *testing.T) *rig {
	r := newRig(t, 1<<20)
	r.store.LimitMemory(store.MemoryLimits{HeldBytes: 1 << 20})
	r.apply(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 1000})
	for i := range treeKeys {
		r.apply(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, "k/", i), Value: make([]byte, treeValueBytes), Lease: 1})
	}
	r.put("k/small", 1)
	r.settle()
	return r
}

func (r *rig) watchTree(from int64, resumed bool) *client {
	c, request := r.client(), &pb.WatchCreateRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), PrevKv: true, StartRevision: from}
	if resumed {
		api.MarkResumed(request)
	}
	c.watch(request)
	return c
}

// tally counts the tree's previous values in what a client has received, and returns the revision that an ending names.
func (c *client) tally() (events, previous int, compacted int64) {
	for _, response := range c.take() {
		compacted = max(compacted, response.CompactRevision)
		for _, e := range response.Events {
			if string(e.Kv.Key) != "k/small" {
				events++
				previous += len(e.PrevKv.GetValue()) / treeValueBytes
			}
		}
	}
	return events, previous, compacted
}

func (r *rig) tick(millis int64) {
	r.index++
	r.store.Apply(r.index, 1, &wire.Entry{Tick: &wire.Tick{FromMs: r.store.Clock(), ElapsedMs: millis, HistoryBytes: 1 << 20}}, nil)
}

// B2304.
func TestAChangeLargerThanTheHistoryReachesEveryWatcherWhole(t *testing.T) {
	shrink := new(pb.TxnRequest)
	for i := range treeKeys {
		put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "k/", i)}}
		shrink.Success = append(shrink.Success, &pb.RequestOp{Request: put})
	}
	for name, change := range map[string]func(*rig){
		"a delete":      func(r *rig) { r.delete("k/0", "k/a") },
		"two deletes":   func(r *rig) { r.delete("k/0", "k/5"); r.delete("k/5", "k/a") },
		"a revocation":  func(r *rig) { r.apply(api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: 1}) },
		"smaller value": func(r *rig) { r.apply(api.Op_OP_TXN, shrink) },
	} {
		for _, before := range []string{"k/small", "other"} {
			r := treeRig(t)
			clients := []*client{r.watchTree(0, false), r.watchTree(0, false), r.watchTree(0, false)}
			r.put(before, 1)
			change(r)
			for range 100 {
				r.Pump(r.now, 30)
				r.store.CollectGarbage(1000)
				r.tick(1)
			}
			r.settle()
			for _, c := range clients {
				if events, previous, compacted := c.tally(); events != treeKeys || previous != treeKeys || compacted != 0 {
					t.Errorf("%s after a put of %s: %d events, %d previous values, compacted at %d", name, before, events, previous, compacted)
				}
			}
		}
	}
}

// B2304. A relay that has no room for the events asks for them again, perhaps at a replica where nobody was watching.
func TestAWatchThatResumesAtATrimmedDeleteIsWholeOrEnds(t *testing.T) {
	for _, end := range []string{"k/a", "k/2"} { // too large for one step, and not
		r := treeRig(t)
		keys := map[string]int{"k/a": treeKeys, "k/2": 12}[end]
		deleted := r.delete("k/0", end)
		r.tick(1)
		if r.settle(); r.store.Compacted() != deleted {
			t.Fatalf("the history begins at %d, and the delete was at %d", r.store.Compacted(), deleted)
		}
		soon := r.watchTree(deleted, true)
		r.settle()
		if events, previous, _ := soon.tally(); events != keys || previous != keys {
			t.Errorf("at once: %d events and %d previous values, want %d", events, previous, keys)
		}

		for range mvcc.ReaderTimeout.Milliseconds() / 100 {
			r.tick(100)
		}
		r.settle()
		present := r.watchTree(deleted, false)
		r.settle()
		if events, previous, _ := present.tally(); events != keys || previous != keys {
			t.Errorf("while nothing else is written: %d events and %d previous values, want %d", events, previous, keys)
		}

		r.put("other", 1)
		r.settle()
		for _, resumed := range []bool{true, false} { // B2513: etcd's clients do not say that they resume.
			late := r.watchTree(deleted, resumed)
			r.settle()
			if events, _, compacted := late.tally(); events != 0 || compacted != deleted+1 {
				t.Errorf("once the values are gone: %d events, and compacted at %d, want an end at %d", events, compacted, deleted+1)
			}
		}
	}
}

// B2513.
func TestAHugeDeleteIsFreedThoughItIsThePresentRevisionAndItsWatchersEnd(t *testing.T) {
	r := treeRig(t)
	for i := range 70 {
		r.put(fmt.Sprint("k/", treeKeys+i), 1<<20)
	}
	deleted := r.delete("k/0", "k/a")
	for range mvcc.ReaderTimeout.Milliseconds()/100 + 2 {
		r.tick(100)
		r.settle()
	}
	late := r.watchTree(deleted, false)
	r.settle()
	if events, _, compacted := late.tally(); events != 0 || compacted != deleted+1 || r.store.Tidied() != r.store.Head() {
		t.Errorf("%d events, and compacted at %d, want an end at %d", events, compacted, deleted+1)
	}
}
