package watch

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A world writes to a store, keeps its own list of the events, and checks clients against it.
type world struct {
	*rig
	t       *rapid.T
	random  *rand.Rand
	keys    map[string]*mvccpb.KeyValue
	events  []*mvccpb.Event
	padding int // the most that is added to a value
}

// An expectation is what one watcher is owed.
type expectation struct {
	request *pb.WatchCreateRequest
	start   int64
	seen    int // of world.events
	created bool
	ended   bool
}

func (w *world) key() []byte { return []byte{'a' + byte(min(w.random.IntN(12), w.random.IntN(12)))} }

func (w *world) end() []byte {
	return [][]byte{nil, nil, nil, {0}, w.key()}[w.random.IntN(5)]
}

func inRange(k, key, end []byte) bool {
	return len(end) == 0 && bytes.Equal(k, key) || bytes.Compare(k, key) >= 0 && (string(end) == "\x00" || bytes.Compare(k, end) < 0)
}

// write sends a transaction, which now and then changes a key twice.
func (w *world) write() {
	request := new(pb.TxnRequest)
	for range 1 + w.random.IntN(2)*w.random.IntN(3) {
		value := fmt.Append(make([]byte, w.random.IntN(1+w.padding)), w.index)
		op := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: w.key(), Value: value}}}
		if w.random.IntN(5) == 0 {
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: w.key(), RangeEnd: w.end()}}
		}
		request.Success = append(request.Success, op)
	}
	if d := request.Success[0].GetRequestDeleteRange(); d != nil && len(request.Success) == 1 {
		w.apply(api.Op_OP_DELETE_RANGE, d) // by itself, it may be done in slices
	} else if w.apply(api.Op_OP_TXN, request).Err != nil {
		return
	}
	rev, before := w.store.Revision(), maps.Clone(w.keys)
	for _, op := range request.Success {
		if put := op.GetRequestPut(); put != nil {
			e := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: put.Key, Value: put.Value, CreateRevision: rev, ModRevision: rev, Version: 1}}
			if old := w.keys[string(put.Key)]; old != nil {
				e.Kv.CreateRevision, e.Kv.Version, e.PrevKv = old.CreateRevision, old.Version+1, old
			}
			w.keys[string(put.Key)], w.events = e.Kv, append(w.events, e)
			continue
		}
		for _, k := range slices.Sorted(maps.Keys(w.keys)) {
			if d := op.GetRequestDeleteRange(); inRange([]byte(k), d.Key, d.RangeEnd) {
				w.events = append(w.events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(k), ModRevision: rev}, PrevKv: before[k]})
				delete(w.keys, k)
			}
		}
	}
}

// owed returns the next event that a watcher should get, or nil.
func (w *world) owed(x *expectation) *mvccpb.Event {
	for ; x.seen < len(w.events); x.seen++ {
		e := w.events[x.seen]
		filtered := slices.Contains(x.request.Filters, pb.WatchCreateRequest_FilterType(e.Type))
		if e.Kv.ModRevision >= x.start && !filtered && inRange(e.Kv.Key, x.request.Key, x.request.RangeEnd) {
			return e
		}
	}
	return nil
}

func (w *world) checkNothingOwed(x *expectation, through int64) {
	if e := w.owed(x); x.created && !x.ended && e != nil && e.Kv.ModRevision <= through {
		w.t.Fatalf("%v was passed at revision %d without %v", x.request, through, e)
	}
}

func (w *world) check(c *client, watchers []*expectation) {
	for _, r := range c.take() {
		if r.WatchId == api.WholeStream {
			for _, x := range watchers {
				w.checkNothingOwed(x, r.Header.Revision)
			}
			continue
		}
		x := watchers[r.WatchId]
		if x.created == r.Created || x.ended && !r.Canceled {
			w.t.Fatalf("out of turn: %v", r)
		}
		x.created, x.ended = true, x.ended || r.Canceled
		if r.CompactRevision != 0 && r.CompactRevision <= x.start {
			w.t.Fatalf("%v was canceled by compaction at %d", x.request, r.CompactRevision)
		}
		for _, got := range r.Events {
			want := proto.CloneOf(w.owed(x))
			if want != nil && (!x.request.PrevKv || got.PrevKv == nil && got.Kv.ModRevision <= w.store.CompactedByClient()) {
				want.PrevKv = nil
			}
			if !proto.Equal(got, want) {
				w.t.Fatalf("%v got %v, want %v", x.request, got, want)
			}
			x.seen++
		}
		if !r.Created {
			w.checkNothingOwed(x, r.Header.Revision) // so no revision is split, and no notice is early
		}
	}
	w.checkPlaces(c, watchers)
}

func (w *world) watch(c *client) *expectation {
	request := &pb.WatchCreateRequest{Key: w.key(), RangeEnd: w.end(), PrevKv: w.random.IntN(2) == 0, ProgressNotify: w.random.IntN(2) == 0}
	if len(request.RangeEnd) > 0 && !inRange(request.Key, request.Key, request.RangeEnd) {
		request.RangeEnd = nil
	}
	if filter := w.random.IntN(8); filter < 2 {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(filter))
	}
	x := &expectation{request: request, start: w.store.Revision() + 1}
	if back := []int{0, 10, 200}[w.random.IntN(3)]; back > 0 {
		x.start = max(x.start+3-int64(w.random.IntN(back)), 1)
		request.StartRevision = x.start
	}
	c.watch(request)
	return x
}

// checkPlaces takes a client that has read all that it was sent.
func (w *world) checkPlaces(c *client, watchers []*expectation) {
	c.watchers.Scan(func(id int64, live *watcher) bool {
		w.checkNothingOwed(watchers[id], live.place.Next()-1)
		return true
	})
}

func TestWatchersGetEveryEventOrACancellation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{
			rig: newRig(t, rapid.SampledFrom([]int64{1, 2000, 15_000, 1 << 20}).Draw(t, "history")), t: t,
			random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), keys: map[string]*mvccpb.KeyValue{},
		}
		step := rapid.SampledFrom([]time.Duration{1, restAResponse / 4, restAResponse}).Draw(t, "step")
		w.ProgressEvery = 20 * step
		w.largeGroupWatchers = rapid.SampledFrom([]int{1, 2, largeGroupWatchers}).Draw(t, "crowd")
		short := rapid.Bool().Draw(t, "short of memory")
		if short { // so many revisions count as large, and some must wait
			w.padding = 1500
			w.Limit(Limits{EventBytes: 40 << 10, WatcherBytes: 1 << 20})
			w.store.LimitMemory(store.MemoryLimits{ArenaBytes: 1, SlackBytes: 64 << 10, HeldBytes: 30 << 10})
		}
		w.sliceKeys = rapid.Int64Range(0, 2).Draw(t, "slice")
		clients, watchers := []*client{w.client(), w.client(), w.client()}, make([][]*expectation, 3)
		clients[0].For(share.Holder{Tenant: share.User(1)})
		for range 1000 {
			i := w.random.IntN(len(clients))
			switch c, n := clients[i], w.random.IntN(100); {
			case n < 3:
				w.index++
				w.store.Apply(w.index, 1, &wire.Entry{Tick: &wire.Tick{FromMs: w.store.Clock()}}, nil)
			case n < 50:
				w.write()
			case n < 75:
				w.Pump(w.now+step, 1+w.random.IntN(60))
				w.store.CollectGarbage(1 + w.random.IntN(8))
			case n < 76:
				w.store.CollectGarbage(100) // against the rules, but it must not make a gap
			case n < 83:
				watchers[i] = append(watchers[i], w.watch(c))
			case n < 87:
				c.unwatch(int64(w.random.IntN(1 + len(watchers[i]))))
			case n < 90:
				c.askProgress()
			case n < 91:
				w.apply(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: w.store.Revision() - int64(w.random.IntN(300))})
			default:
				c.resume([]int{1, 5, 1000}[w.random.IntN(3)])
			}
			for i, c := range clients {
				w.check(c, watchers[i])
			}
		}
		for _, c := range clients {
			if short { // only then may one wait for the memory that another has
				c.resume(1 << 30)
			}
		}
		for i, c := range clients {
			c.resume(1 << 30)
			w.settle()
			w.check(c, watchers[i])
			for _, x := range watchers[i] {
				w.checkNothingOwed(x, w.store.Revision())
				if !x.created {
					t.Fatalf("%v was never acknowledged", x.request)
				}
			}
			c.Close()
		}
		held := len(w.lanes) + w.holds.Len() + w.eventBytes + int(w.watcherBytes.Total())
		if held+w.streams.Len()+w.asking.Len()+w.periodic.Len() != 0 {
			t.Fatalf("closed streams left something in the hub")
		}
	})
}
