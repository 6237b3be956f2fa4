package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/history"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/store"
)

// These keys are put, counted and deleted in ranges. Answers about them are checked against the
// changes in the ledger's own store.
const (
	ranged     history.Key = 1 << 23
	rangedKeys             = 60
)

// SeedWithRanges is like Seed, but clients also delete ranges, in slices so small that faults,
// checkpoints and copies of the state come in the middle of one.
func SeedWithRanges(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	r := rand.New(rand.NewPCG(seed, 1))
	cfg.Load.Ranges, cfg.Limits.DeleteSliceKeys = 0.6, pick[int64](r, 1, 1, 3)
	cfg.Load.Every = min(cfg.Load.Every, 10*time.Millisecond)
	return run(cfg, trace, verbose)
}

type rangedChange struct {
	key      history.Key
	revision int64
	deleted  bool
}

func (w *workload) noteRanged(change store.Change) {
	if key := keyOf(change.Key()); key >= ranged && key < ranged+rangedKeys {
		w.rangedChanges = append(w.rangedChanges, rangedChange{key, change.Revision(), change.Deleted()})
	}
}

// rangedCount is how many keys a range had at a revision.
func (w *workload) rangedCount(from, to history.Key, revision int64) (count int64) {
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
	from := ranged + history.Key(c.rand.IntN(rangedKeys/2))
	to := ranged + rangedKeys - history.Key(c.rand.IntN(rangedKeys/2))
	switch n := c.rand.IntN(100); {
	case n < 6:
		return &request{
			op:      history.Op{Kind: history.Delete, Key: from},
			command: command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: keyBytes(from), RangeEnd: keyBytes(to)}),
			finish: func(op *history.Op, a service.Answer) {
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
			finish: func(_ *history.Op, a service.Answer) {
				response := decode(a.Body, new(pb.RangeResponse))
				if want := w.rangedCount(from, to, response.Header.Revision); response.Count != want {
					c.fail("atomic deletion", "a read found %d keys at %v, not %d", response.Count, response.Header, want)
				}
			},
		}
	}
	return cs.put(history.Put, ranged+history.Key(c.rand.IntN(rangedKeys)), 0)
}

func (m *Machine) noteDeleting(event string) {
	if m.store.Deleting() {
		m.c.Reached[event+" during a deletion"]++
	}
}
