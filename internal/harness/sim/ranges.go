package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// These keys are put, counted and deleted in ranges. Answers about them are checked against the
// changes in the ledger's own store.
const (
	ranged     checker.Key = 1 << 23
	rangedKeys             = 60
)

// SeedWithRanges is like Seed, but clients also delete ranges, in slices so small that faults,
// checkpoints and copies of the state come in the middle of one.
func SeedWithRanges(seed uint64, trace io.Writer, verbose bool) Result {
	return run(configWithRanges(seed), trace, verbose)
}

func configWithRanges(seed uint64) Config {
	cfg := randomConfig(seed)
	r := rand.New(rand.NewPCG(seed, 1))
	cfg.Load.Ranges, cfg.Limits.DeleteSliceKeys = 0.6, pick[int64](r, 1, 1, 3)
	cfg.Load.Every = min(cfg.Load.Every, 10*time.Millisecond)
	if r.IntN(2) == 0 {
		// Records are moved all the time, and little is held back for watchers.
		cfg.Limits.Memory = store.MemoryLimits{ArenaBytes: 1, SlackBytes: 16 << 10, HeldBytes: 8 << 10}
	}
	cfg.Limits.MaxCost = pick[int64](r, 0, 128<<10)
	return cfg
}

type rangedChange struct {
	key      checker.Key
	revision int64
	deleted  bool
}

func (w *workload) noteRanged(change store.Change) {
	if key := keyOf(change.Key()); key >= ranged && key < ranged+rangedKeys {
		w.rangedChanges = append(w.rangedChanges, rangedChange{key, change.Revision(), change.Deleted()})
	}
}

// rangedCount is how many keys a range had at a revision.
func (w *workload) rangedCount(from, to checker.Key, revision int64) (count int64) {
	var exists [rangedKeys]bool
	for _, c := range w.rangedChanges {
		if c.revision <= revision {
			exists[c.key-ranged] = !c.deleted
		}
	}
	for key := from; key < to; key++ {
		if exists[key-ranged] {
			count++
		}
	}
	return count
}

func (cs *clients) rangeRequest() *request {
	c, w := cs.c, &cs.workload
	from := ranged + checker.Key(c.rand.IntN(rangedKeys/2))
	to := ranged + rangedKeys - checker.Key(c.rand.IntN(rangedKeys/2))
	switch n := c.rand.IntN(100); {
	case n < 6:
		return &request{
			op:      checker.Op{Kind: checker.Delete, Key: from},
			command: command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: keyBytes(from), RangeEnd: keyBytes(to)}),
			finish: func(op *checker.Op, a service.Answer) {
				response := decode(a.Body, new(pb.DeleteRangeResponse))
				revision := response.Header.Revision
				left, had := w.rangedCount(from, to, revision), w.rangedCount(from, to, revision-1)
				if left != 0 || response.Deleted != 0 && response.Deleted != had {
					c.fail("atomic deletion", "a range had %d keys, and then %d, but the answer was %v", had, left, response)
				}
				if response.Deleted == 0 {
					cs.saw(op, revision, nil)
					op.Key = ranged + rangedKeys // which is never written
					return
				}
				// The history has no ranges, so the first key stands for them all.
				first := slices.IndexFunc(w.rangedChanges, func(c rangedChange) bool { return c.revision == revision })
				op.Key, op.Revision = w.rangedChanges[first].key, revision
			},
		}
	case n < 20:
		return &request{
			command: command(api.Op_OP_RANGE, &pb.RangeRequest{Key: keyBytes(from), RangeEnd: keyBytes(to)}),
			finish: func(_ *checker.Op, a service.Answer) {
				response := decode(a.Body, new(pb.RangeResponse))
				if want := w.rangedCount(from, to, response.Header.Revision); response.Count != want {
					c.fail("atomic deletion", "a read found %d keys at %v, not %d", response.Count, response.Header, want)
				}
			},
		}
	}
	r := cs.put(checker.Put, ranged+checker.Key(c.rand.IntN(rangedKeys)), 0)
	if c.cfg.Limits.MaxCost > 0 && c.chance(0.2) {
		r.command = costly(decode(r.command.Body, new(pb.PutRequest)))
	}
	return r
}

// costly wraps a put in a transaction that is always deferred at first, for the operations that do not run.
// Its response begins as a put's does.
func costly(put *pb.PutRequest) *api.Command {
	idle := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte{0}}}}
	return command(api.Op_OP_TXN, &pb.TxnRequest{
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: slices.Repeat([]*pb.RequestOp{idle}, 70),
	})
}

// A rangedWatch is what a watcher of those keys has been told. The ledger learns of an entry only after
// the step in which it was applied, so the two are compared later.
type rangedWatch struct {
	events  []*mvccpb.Event // not yet compared
	missed  [][2]int64      // the first and last revision of each gap that a cancellation announced
	checked int             // of the workload's rangedChanges
	putAt   [rangedKeys]int64
}

func (cs *clients) startRangedWatcher() {
	w := &watcher{cs: cs, ranged: new(rangedWatch)}
	w.from = ranged + checker.Key(cs.c.rand.IntN(rangedKeys))
	w.to = min(w.from+pick[checker.Key](cs.c.rand, 2, rangedKeys/4, rangedKeys), ranged+rangedKeys)
	cs.watchers = append(cs.watchers, w)
	w.begin(1)
	w.tend()
}

func (s *sink) noteRanged(e *mvccpb.Event) {
	s.ranged.events = append(s.ranged.events, e)
	s.next = e.Kv.ModRevision + 1
	s.p.noteDeleting("range watched")
}

// checkRanged requires that the watcher has had every change before its next revision, once and in order.
func (w *watcher) checkRanged() {
	c, r, changes := w.cs.c, w.ranged, w.cs.workload.rangedChanges
	if r == nil {
		return
	}
	for ; r.checked < len(changes) && changes[r.checked].revision < w.next; r.checked++ {
		want := changes[r.checked]
		previous := r.putAt[want.key-ranged]
		r.putAt[want.key-ranged] = want.revision
		if want.deleted {
			r.putAt[want.key-ranged] = 0
		}
		missed := func(gap [2]int64) bool { return gap[0] <= want.revision && want.revision <= gap[1] }
		if want.key < w.from || want.key >= w.to || slices.ContainsFunc(r.missed, missed) {
			continue
		}
		if len(r.events) == 0 {
			c.fail("watch", "a watcher is at revision %d, and never got %+v", w.next, want)
		}
		e := r.events[0]
		r.events = r.events[1:]
		got := rangedChange{keyOf(e.Kv.Key), e.Kv.ModRevision, e.Type == mvccpb.DELETE}
		// A previous value may have been compacted.
		if got != want || e.PrevKv != nil && e.PrevKv.ModRevision != previous {
			c.fail("watch", "a watcher got %v, and not %+v after a put at %d", e, want, previous)
		}
		if want.deleted {
			c.Reached["deletion event checked"]++
		}
	}
	if len(r.events) > 0 {
		c.fail("watch", "a watcher got %v, which never happened or came twice", r.events[0])
	}
}

func (m *Machine) noteDeleting(event string) {
	if m.store.Deleting() {
		m.c.Reached[event+" during a deletion"]++
	}
}
