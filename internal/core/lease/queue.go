package lease

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// ExpiriesPerTick keeps a tick short: it ends no more leases than this.
const ExpiriesPerTick = 750

type queued struct {
	deadline, id int64
	owner        uint32
	keyed        bool
}

func sooner(a, b queued) bool {
	return a.deadline < b.deadline || a.deadline == b.deadline && a.id < b.id
}

// Sorted puts leases in the order of their deadlines, one at a time.
type Sorted struct{ tree *btree.BTreeG[queued] }

// NewSorted returns an empty list.
func NewSorted() Sorted { return Sorted{newTree(sooner)} }

// Add adds a lease.
func (s Sorted) Add(l Lease) { s.tree.Set(queued{deadline: l.Deadline, id: l.ID}) }

// ID returns that of the lease at a place in the order.
func (s Sorted) ID(i int) int64 {
	item, _ := s.tree.GetAt(i)
	return item.id
}

func newTree(less func(a, b queued) bool) *btree.BTreeG[queued] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

// A queue orders the leases that have run out, or are about to.
type queue struct {
	keyed, bare *btree.BTreeG[queued] // those that have keys, and the rest
	byOwner     *btree.BTreeG[queued] // those of both that have one, and then by deadline
}

func newQueue() queue {
	byOwner := func(a, b queued) bool { return a.owner < b.owner || a.owner == b.owner && sooner(a, b) }
	return queue{keyed: newTree(sooner), bare: newTree(sooner), byOwner: newTree(byOwner)}
}

func (r *record) queued() queued { return queued{r.Deadline, r.ID, r.Owner, r.keyed} }

func (q *queue) add(r *record) { q.update(r.queued(), (*btree.BTreeG[queued]).Set) }

func (q *queue) remove(r *record) { q.update(r.queued(), (*btree.BTreeG[queued]).Delete) }

func (q *queue) update(item queued, change func(*btree.BTreeG[queued], queued) (queued, bool)) {
	if item.keyed {
		change(q.keyed, item)
	} else {
		change(q.bare, item)
	}
	if item.owner != 0 {
		change(q.byOwner, item)
	}
}

// first returns the lease with the earliest deadline.
func (q *queue) first() (_ queued, found bool) {
	keyed, anyKeyed := q.keyed.Min()
	bare, anyBare := q.bare.Min()
	if anyKeyed && (!anyBare || sooner(keyed, bare)) {
		return keyed, true
	}
	return bare, anyBare
}

func (q *queue) anyDue(by int64) bool {
	first, found := q.first()
	return found && first.deadline <= by
}

func (q *queue) due(by int64) (n int) {
	if !q.anyDue(by) {
		return 0
	}
	for _, tree := range []*btree.BTreeG[queued]{q.keyed, q.bare} {
		n += sort.Search(tree.Len(), func(i int) bool {
			item, _ := tree.GetAt(i)
			return item.deadline > by
		})
	}
	return n
}

// An Order says which of the leases that have run out end first. Its zero value goes by their deadlines.
type Order struct {
	// KeyedFirst prefers those with keys, since anyone can grant millions without.
	KeyedFirst bool
	// TakeTurns applies when they are too many to end promptly. The usual order then takes turns with the latest lease
	// of each owner, and of all. So a crowd delays no other user, and no lease that runs out after it.
	TakeTurns bool
	// FirstTurn is any number that is not negative. One large lease may use up a tick, so nobody should always be first.
	FirstTurn int
}

// Expiring yields the IDs of one tick's worth of the leases that had run out by a time. The caller must remove or reprieve each, and change no other.
// It is shown each prefetch.Window of them ahead.
func (t *Table) Expiring(by int64, order Order, ahead func(ids []int64)) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		turns := newTurns(t.dueQueue(), by, order)
		ids := make([]int64, 0, prefetch.Window)
		for left := ExpiriesPerTick; left > 0 && t.queue.anyDue(by); left -= len(ids) {
			ids = ids[:0]
			for len(ids) < min(left, prefetch.Window) && t.queue.anyDue(by) {
				ids = append(ids, turns.pop())
			}
			t.Prefetch(ids)
			t.prefetchMoves(len(ids))
			ahead(ids)
			wanted := true
			for _, id := range ids {
				if r := t.records.at(t.slots.Get(id)); wanted {
					r.bucket = expiring
					wanted = yield(id)
				} else {
					t.queue.add(r)
				}
			}
			if !wanted {
				return
			}
		}
	}
}

// turns takes leases from a queue in an Order.
type turns struct {
	queue      *queue
	by         int64
	keyedFirst bool
	owners     []uint32
	turn       int // among the owners, and then the usual order
}

func newTurns(q *queue, by int64, order Order) *turns {
	t := &turns{queue: q, by: by, keyedFirst: order.KeyedFirst, turn: order.FirstTurn}
	if crowded := q.due(by) > ExpiriesPerTick || q.anyDue(by-SlackMillis); crowded && order.TakeTurns {
		t.owners = q.ownersDue(by)
	}
	return t
}

// pop removes the lease whose turn it is from the queue. Some lease must be due.
func (t *turns) pop() (id int64) {
	item := t.next()
	t.turn++
	t.queue.update(item, (*btree.BTreeG[queued]).Delete)
	return item.id
}

func (t *turns) next() queued {
	for {
		t.turn %= len(t.owners) + 1
		if t.turn == len(t.owners) {
			return t.queue.firstDue(t.by, t.keyedFirst)
		}
		if latest, found := t.queue.latestDue(t.owners[t.turn], t.by); found {
			return latest
		}
		t.owners = slices.Delete(t.owners, t.turn, t.turn+1)
	}
}

func (q *queue) firstDue(by int64, keyedFirst bool) queued {
	if first, found := q.keyed.Min(); keyedFirst && found && first.deadline <= by {
		return first
	}
	first, _ := q.first()
	return first
}

// ownersDue lists the owners of the leases that had run out by a time, after 0, which stands for anyone.
func (q *queue) ownersDue(by int64) []uint32 {
	owners := []uint32{0}
	for next, more := uint32(1), true; more; {
		more = false
		q.byOwner.Ascend(queued{owner: next, deadline: math.MinInt64}, func(item queued) bool {
			if next, more = item.owner+1, true; item.deadline <= by {
				owners = append(owners, item.owner)
			}
			return false
		})
	}
	return owners
}

// latestDue returns the last of an owner's leases to have run out by a time.
func (q *queue) latestDue(owner uint32, by int64) (_ queued, found bool) {
	limit := queued{owner: owner, deadline: by, id: math.MaxInt64}
	if owner != 0 {
		item, found := lastUpTo(q.byOwner, limit)
		return item, found && item.owner == owner
	}
	keyed, anyKeyed := lastUpTo(q.keyed, limit)
	bare, anyBare := lastUpTo(q.bare, limit)
	if anyKeyed && (!anyBare || sooner(bare, keyed)) {
		return keyed, true
	}
	return bare, anyBare
}

func lastUpTo(tree *btree.BTreeG[queued], limit queued) (last queued, found bool) {
	tree.Descend(limit, func(item queued) bool {
		last, found = item, true
		return false
	})
	return last, found
}
