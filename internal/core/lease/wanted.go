package lease

import (
	"iter"
	"slices"
)

// MaxWanted is the most leases that a table notes as wanted, and that a tick ends for that reason.
const MaxWanted = 64

// wanted are the leases in a backlog of expiries whose keys a client is asking about, as it does about a lock.
// The leader names them in a tick, so their delay does not grow with the backlog.
//
// Invariants:
//   - They differ between replicas. Nothing that is replicated depends on them, but through a logged tick.
//   - Being wanted changes only the order in which leases end, and never whether one has run out.
type wanted struct {
	backlog bool  // the last tick left leases that it could have ended
	by      int64 // the time by which those had run out
	ids     []int64
}

// EndTick follows a tick's ending of the leases that had run out by a time.
func (t *Table) EndTick(by int64) {
	w := &t.wanted
	w.backlog = t.AnyDue(by)
	w.by = by
	w.ids = slices.DeleteFunc(w.ids, func(id int64) bool { return !t.hadRunOut(id, by) })
}

// Backlogged reports whether the last tick left leases that it could have ended.
func (t *Table) Backlogged() bool { return t.wanted.backlog }

// ExpiringOf is Expiring for the leases that a tick names as wanted.
func (t *Table) ExpiringOf(ids []int64, by int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for _, id := range ids[:min(len(ids), MaxWanted)] {
			if !t.hadRunOut(id, by) {
				continue
			}
			slot := t.slots.Get(id)
			t.unfile(slot)
			t.records.at(slot).bucket = expiring
			if !yield(id) {
				return
			}
		}
	}
}

func (t *Table) hadRunOut(id, by int64) bool {
	l, found := t.Get(id)
	return found && l.Deadline <= by
}

// Want is told that a client has asked about a lease or its key. The ID may be 0. Without a backlog it costs nothing.
func (t *Table) Want(id int64) {
	if t.wanted.backlog {
		t.want(id)
	}
}

func (t *Table) want(id int64) {
	w := &t.wanted
	if id != 0 && len(w.ids) < MaxWanted && t.hadRunOut(id, w.by) && !slices.Contains(w.ids, id) {
		w.ids = append(w.ids, id)
	}
}

// FewWanted reports whether fewer than half of MaxWanted are.
func (t *Table) FewWanted() bool { return len(t.wanted.ids) < MaxWanted/2 }

// Wanted returns those that are still there, or nil.
func (t *Table) Wanted() []int64 { return append([]int64(nil), t.wanted.ids...) }

// MergeWanted makes a tick's list from the replicas'. They take turns, so that one that lags cannot fill it with leases that have gone.
func MergeWanted(lists [][]int64) (merged []int64) {
	for turn := range MaxWanted {
		for _, ids := range lists {
			if turn < len(ids) && len(merged) < MaxWanted && !slices.Contains(merged, ids[turn]) {
				merged = append(merged, ids[turn])
			}
		}
	}
	return merged
}
