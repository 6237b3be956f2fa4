package lease

import (
	"math"
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/idmap"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

const (
	bucketMillis = 128
	// leadMillis is how long before its time a bucket may be sifted. Even the shortest lease, renewed
	// after half its TTL, is further than that from its deadline.
	leadMillis = 1500
	// ordered is the bucket of a lease that has left the wheel for the queue.
	ordered = -1
	// expiring is that of one which is in neither, while Expiring or ExpiringOf yields it.
	expiring = -2
)

// A Table is the set of leases. A renewal writes one record and moves nothing. The lease stays in the bucket
// of some earlier deadline, and is filed again only when that bucket's time is near. Only leases that are then
// about to end are put in order.
//
// Invariants:
//   - A lease is in the queue, or else in a bucket from next on that is no later than its deadline's.
//   - Where a lease is filed differs between replicas. Nothing that a method returns depends on it, but for Sift.
//   - Every lease that was renewed at the present clock is in recent.
type Table struct {
	clock     int64
	slots     *idmap.Map[int32] // by ID
	records   records
	holders   holders
	recent    []int64
	displaced displacedStamps
	stalls    stalls

	wheel map[int64][]int32 // slots, by bucket
	next  int64             // the first bucket that has not been sifted
	queue queue

	wanted wanted

	keyed, owned    int
	byOwner         map[uint32]int // has no zeros
	hash, grantHash uint64
}

// NewTable returns an empty table at a time.
func NewTable(clock int64) *Table {
	return &Table{
		clock: clock, slots: idmap.New[int32](), wheel: map[int64][]int32{}, next: clock/bucketMillis + 1, queue: newQueue(),
		byOwner: map[uint32]int{},
	}
}

// Len is the number of leases.
func (t *Table) Len() int { return int(t.records.len) }

// Clock is the logged time, in milliseconds.
func (t *Table) Clock() int64 { return t.clock }

// Keyed is the number that have keys.
func (t *Table) Keyed() int { return t.keyed }

// Owned is the number that have an owner.
func (t *Table) Owned() int { return t.owned }

// OwnedBy is the number that one user was granted.
func (t *Table) OwnedBy(user uint32) int { return t.byOwner[user] }

// Hash summarises the leases.
func (t *Table) Hash() uint64 { return t.hash + t.displaced.hash() + t.holders.hash + t.stalls.hash() }

// GrantHash summarises only their IDs and TTLs.
func (t *Table) GrantHash() uint64 { return t.grantHash }

// Snapshot copies no lease. Pages of them are copied as they change.
func (t *Table) Snapshot() Snapshot {
	s := t.records.snapshot()
	s.holders = t.holders.snapshot()
	s.older, s.newer = t.displaced.older.list, t.displaced.newer.list
	s.Stalls = slices.Clone(t.stalls)
	s.unchecked = t.hash + t.displaced.hash()
	return s
}

// Displaced is the number of displaced stamps that are remembered.
func (t *Table) Displaced() int { return t.displaced.len() }

// AddDisplaced takes those of a snapshot, oldest first.
func (t *Table) AddDisplaced(d Displaced) { t.displaced.add(d) }

// Has reports whether a lease exists.
func (t *Table) Has(id int64) bool {
	_, found := t.slots.Lookup(id)
	return found
}

// IDAt returns that of one of the Len leases. Their order differs between replicas, and changes when one is removed.
func (t *Table) IDAt(i int) int64 { return t.records.checked(int32(i)).ID }

// Get returns a lease.
func (t *Table) Get(id int64) (_ Lease, found bool) {
	slot, found := t.slots.Lookup(id)
	if !found {
		return Lease{}, false
	}
	return t.records.checked(slot).Lease, true
}

// Grant adds a lease with its whole TTL ahead of it. Its ID must be new.
func (t *Table) Grant(l Lease, keyed bool) {
	l.Deadline = t.clock + l.span()
	t.Add(l, keyed)
}

// Add adds a lease as it is. Its ID must be new.
func (t *Table) Add(l Lease, keyed bool) {
	slot := t.records.push(record{Lease: l, keyed: keyed, sum: l.checksum()})
	t.slots.Set(l.ID, slot)
	t.count(t.records.at(slot), 1)
	t.file(slot)
	if l.RenewedAt() == t.clock {
		t.recent = append(t.recent, l.ID)
	}
}

// Remove removes a lease, which must exist. The last record takes its slot.
func (t *Table) Remove(id int64) {
	slot := t.slots.Get(id)
	if r := t.records.checked(slot); r.Chosen {
		t.displaced.add(Displaced{id, r.Renewal})
	}
	t.unfile(slot)
	t.count(t.records.at(slot), -1)
	t.slots.Delete(id)
	t.holders.remove(slot, t.records.len-1)
	if last := t.records.len - 1; slot != last {
		moved := *t.records.checked(last)
		*t.records.edit(slot) = moved
		t.slots.Set(moved.ID, slot)
		if moved.bucket >= 0 {
			t.wheel[moved.bucket][moved.place] = slot
		}
	}
	t.records.pop()
}

// count adds a record to the totals, or with a sign of -1 takes it out.
func (t *Table) count(r *record, sign int) {
	t.hash += uint64(sign) * r.hash()
	t.grantHash += uint64(sign) * r.grantHash()
	if r.keyed {
		t.keyed += sign
	}
	if r.Owner != 0 {
		t.owned += sign
		if t.byOwner[r.Owner] += sign; t.byOwner[r.Owner] == 0 {
			delete(t.byOwner, r.Owner)
		}
	}
}

// SetKeyed is told that a lease has gained its first key, or lost its last. In an import it may not exist yet.
func (t *Table) SetKeyed(id int64, keyed bool) {
	slot, found := t.slots.Lookup(id)
	if !found {
		return
	}
	r := t.records.checked(slot)
	t.count(r, -1)
	if r.bucket == ordered {
		t.queue.remove(r)
		defer t.queue.add(r)
	}
	r.keyed = keyed
	t.count(r, 1)
}

// Prefetch asks for the records of up to prefetch.Window leases together, so that their cache misses overlap.
func (t *Table) Prefetch(ids []int64) {
	for _, id := range ids {
		t.slots.Prefetch(id)
	}
	for _, id := range ids {
		if slot, found := t.slots.Lookup(id); found {
			prefetch.Value(t.records.at(slot))
		}
	}
}

// prefetchMoves asks for what the next n removals will change when they move the last records.
func (t *Table) prefetchMoves(n int) {
	for slot := t.records.len - int32(n); slot < t.records.len; slot++ {
		t.slots.Prefetch(t.records.at(slot).ID)
	}
}

// Renew gives a lease its whole TTL again, unless a renewal that covers this one has. It returns the TTL, or 0 if there is no such lease.
func (t *Table) Renew(id int64, stamp Stamp, scaled bool) (ttl int64) {
	slot, found := t.slots.Lookup(id)
	if !found {
		return 0
	}
	l := t.records.checked(slot).Lease
	if l.Renewal.Covers(stamp) {
		return l.TTL
	}
	if l.Renewal.Sender != stamp.Sender {
		if t.displaced.covers(Displaced{id, stamp}) {
			return l.TTL
		}
		t.displaced.add(Displaced{id, l.Renewal})
	}
	if l.RenewedAt() != t.clock {
		t.recent = append(t.recent, id)
	}
	l.Renewal, l.Scaled = stamp, scaled
	l.Reprieves = 0
	l.Deadline = t.clock + l.span()
	t.prolong(slot, l)
	return l.TTL
}

// prolong replaces a lease with one whose deadline is no sooner.
func (t *Table) prolong(slot int32, l Lease) {
	r := t.records.edit(slot)
	t.hash += l.hash() - r.hash()
	if r.bucket == ordered {
		t.queue.remove(r)
		defer t.file(slot)
	}
	r.Lease, r.sum = l, l.checksum()
}

// Advance moves the clock on by one tick. Leases that were renewed during a long one lose only UsualTickMillis to it.
func (t *Table) Advance(millis int64) {
	if millis == 0 {
		return
	}
	if excess := millis - UsualTickMillis; excess > 0 {
		for _, id := range t.recent {
			if slot, found := t.slots.Lookup(id); found && t.records.checked(slot).RenewedAt() == t.clock {
				l := t.records.at(slot).Lease
				l.Deadline += excess
				t.prolong(slot, l)
			}
		}
	}
	t.clock += millis
	t.recent = t.recent[:0]
}

func (t *Table) file(slot int32) {
	r := t.records.checked(slot)
	// One that is due in the bucket which is being sifted must not go back into it.
	if r.bucket = r.Deadline / bucketMillis; r.bucket <= t.next {
		r.bucket = ordered
		t.queue.add(r)
		return
	}
	bucket := t.wheel[r.bucket]
	r.place = int32(len(bucket))
	t.wheel[r.bucket] = append(bucket, slot)
}

func (t *Table) unfile(slot int32) {
	r := t.records.at(slot)
	if r.bucket == ordered {
		t.queue.remove(r)
	}
	if r.bucket < 0 {
		return
	}
	bucket := t.wheel[r.bucket]
	last := bucket[len(bucket)-1]
	bucket[r.place] = last
	t.records.at(last).place = r.place
	t.setBucket(r.bucket, bucket[:len(bucket)-1])
}

// setBucket stores a bucket that has shrunk, and frees the memory that it has long outgrown.
func (t *Table) setBucket(number int64, slots []int32) {
	switch {
	case len(slots) == 0:
		delete(t.wheel, number)
	case len(slots) < cap(slots)/4:
		t.wheel[number] = slices.Clone(slots)
	default:
		t.wheel[number] = slots
	}
}

// Sift files up to budget leases again, ahead of the tick that would have to. It reports whether more are waiting.
func (t *Table) Sift(budget int) (more bool) { return t.sift(t.clock+leadMillis, budget) }

func (t *Table) sift(until int64, budget int) (more bool) {
	for ; t.next <= until/bucketMillis; t.next++ {
		bucket := t.wheel[t.next]
		left := max(len(bucket)-budget, 0)
		sifted := bucket[left:]
		for i, slot := range sifted {
			prefetch.Value(t.records.at(sifted[min(i+prefetch.Window/2, len(sifted)-1)]))
			t.file(slot)
		}
		t.setBucket(t.next, bucket[:left])
		if left > 0 {
			return true
		}
		budget -= len(bucket)
	}
	return false
}

// dueQueue returns the queue, with every lease in it that has run out.
func (t *Table) dueQueue() *queue {
	t.sift(t.clock, math.MaxInt)
	return &t.queue
}

// Due counts the leases that had run out by a time, which is no later than the clock.
func (t *Table) Due(by int64) int { return t.dueQueue().due(by) }

// AnyDue reports whether there are any, at less cost.
func (t *Table) AnyDue(by int64) bool { return t.dueQueue().anyDue(by) }
