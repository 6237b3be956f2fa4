package lease

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"
)

// ExpiriesPerTick keeps a tick short: it ends no more leases than this.
const ExpiriesPerTick = 750

type queued struct {
	deadline, id int64
	owner        uint32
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
	all     *btree.BTreeG[queued]
	keyed   *btree.BTreeG[queued]
	byOwner *btree.BTreeG[queued] // those that have one, and then by deadline
}

func newQueue() queue {
	byOwner := func(a, b queued) bool { return a.owner < b.owner || a.owner == b.owner && sooner(a, b) }
	return queue{all: newTree(sooner), keyed: newTree(sooner), byOwner: newTree(byOwner)}
}

func (q *queue) add(r *record) { q.update(r, (*btree.BTreeG[queued]).Set) }

func (q *queue) remove(r *record) { q.update(r, (*btree.BTreeG[queued]).Delete) }

func (q *queue) update(r *record, change func(*btree.BTreeG[queued], queued) (queued, bool)) {
	item := queued{r.Deadline, r.ID, r.Owner}
	change(q.all, item)
	if r.keyed {
		change(q.keyed, item)
	}
	if r.Owner != 0 {
		change(q.byOwner, item)
	}
}

func (q *queue) anyDue(by int64) bool {
	first, found := q.all.Min()
	return found && first.deadline <= by
}

func (q *queue) due(by int64) int {
	if !q.anyDue(by) {
		return 0
	}
	return sort.Search(q.all.Len(), func(i int) bool {
		item, _ := q.all.GetAt(i)
		return item.deadline > by
	})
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

// Expiring yields the IDs of one tick's worth of the leases that had run out by a time. The caller must remove each.
func (t *Table) Expiring(by int64, order Order) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		q := t.dueQueue()
		var owners []uint32
		if crowded := q.due(by) > ExpiriesPerTick || q.anyDue(by-SlackMillis); crowded && order.TakeTurns {
			owners = q.ownersDue(by)
		}
		for n, turn := 0, order.FirstTurn; n < ExpiriesPerTick && q.anyDue(by); {
			var id int64
			if turn %= len(owners) + 1; turn == len(owners) {
				id = q.firstDue(by, order.KeyedFirst)
			} else if latest, found := q.latestDue(owners[turn], by); found {
				id = latest
			} else {
				owners = slices.Delete(owners, turn, turn+1)
				continue
			}
			if !yield(id) {
				return
			}
			n, turn = n+1, turn+1
		}
	}
}

func (q *queue) firstDue(by int64, keyedFirst bool) (id int64) {
	if first, found := q.keyed.Min(); keyedFirst && found && first.deadline <= by {
		return first.id
	}
	first, _ := q.all.Min()
	return first.id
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
func (q *queue) latestDue(owner uint32, by int64) (id int64, found bool) {
	among := q.byOwner
	if owner == 0 {
		among = q.all
	}
	among.Descend(queued{owner: owner, deadline: by, id: math.MaxInt64}, func(item queued) bool {
		id, found = item.id, owner == 0 || item.owner == owner
		return false
	})
	return id, found
}
