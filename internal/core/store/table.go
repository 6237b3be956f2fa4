package store

import (
	"bytes"
	"math"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/idmap"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/lessor"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

type (
	ref    = arena.Ref
	record = index.Record
	entry  = index.Entry
)

// A table holds the records and their indexes, none of which contains a pointer per key.
type table struct {
	arena    arena.Arena
	byHash   index.ByHash           // entries, for finding one key
	byKey    index.ByKey            // entries, for ranges; overwrites leave it alone
	bySeq    index.BySeq            // records, in the order written
	turnover *mvcc.Turnover         // of those records
	attached *idmap.Map[attachment] // by lease
	leases   *lessor.Lessor         // the store's, which is told whether each has keys

	largeLeases map[int64]*leaseKeys // exactly those with more than fewLeaseKeys

	deletions []*deletion // those not settled, oldest first
	writing   []*deletion // the last of those, which lack markers here

	liveKeys  int64
	liveBytes int64  // of the keys that exist, and those of unsettled deletions
	liveHash  uint64 // sum over the same

	longestKey, longestValue int64 // that there have been

	checkedSeq uint64 // the record from which the next HashKV looks for damage

	scanned int64 // entries that each has visited, deleted or not; tests of cost read it
}

// An attachment is the list of a lease's entries, which is never empty. It may have keys that a
// deletion hides, and more on one replica than on another: see releaseHidden.
type attachment struct {
	first ref
	keys  int64
}

func (t *table) reset(leases *lessor.Lessor) {
	t.arena.Reset()
	*t = table{
		arena:    t.arena,
		byHash:   index.NewByHash(&t.arena),
		byKey:    index.NewByKey(&t.arena, &t.byHash),
		bySeq:    index.NewBySeq(&t.arena),
		attached: idmap.New[attachment](),
		leases:   leases,

		largeLeases: map[int64]*leaseKeys{},
	}
	t.turnover = mvcc.NewTurnover(&t.arena, &t.bySeq)
}

func (t *table) record(r ref) *record   { return arena.View[record](&t.arena, r) }
func (t *table) entry(e ref) *entry     { return arena.View[entry](&t.arena, e) }
func (t *table) keyOf(r *record) []byte { return t.entry(r.Entry).Key() }
func (t *table) find(key []byte) ref    { return t.byHash.Find(key) }

// live returns the present version of an entry, or nil if there is no such entry or the key
// is deleted.
func (t *table) live(e ref) *record {
	if e == 0 {
		return nil
	}
	entry := t.entry(e)
	if entry.Head == 0 {
		intact.Require(entry.Size() > 0, damagedRecord)
		return nil
	}
	r := t.record(entry.Head)
	t.checkNumbers(r)
	intact.Require(r.Entry == e, damagedRecord)
	if t.arena.Overflowing() {
		t.checkHeader(r)
	}
	if !r.Deleted() && t.hiddenBy(r, latest) == nil {
		return r
	}
	return nil
}

// latest is after every revision.
const latest = math.MaxInt64

// versionAt goes back from a record to the key's value at a revision, or 0 if it had none. It looks at
// about budget records. If those are not enough, it returns the last of them, from which to go on.
func (t *table) versionAt(from ref, rev int64, budget *int) (_ ref, found bool) {
	for at, steps := from, 0; at != 0; steps++ {
		r := t.record(at)
		t.checkNumbers(r)
		if t.arena.Overflowing() {
			t.checkHeader(r)
		}
		*budget--
		switch {
		case r.Rev > rev && *budget <= 0 && steps > 0:
			return at, false
		case r.Rev > rev:
			at = r.Prev
		case r.Deleted(), t.hiddenBy(r, rev) != nil:
			return 0, true
		default:
			return at, true
		}
	}
	return 0, true
}

// each visits the entries of an etcd key range in order. Visit must not add or remove any.
func (t *table) each(key, end []byte, visit func(e ref) bool) {
	if len(end) == 0 {
		if e := t.find(key); e != 0 {
			visit(e)
		}
		return
	}
	t.byKey.Ascend(key, func(e ref) bool {
		t.scanned++
		if !index.Unbounded(end) && bytes.Compare(t.entry(e).Key(), end) >= 0 {
			t.byHash.Check(e) // Damage could have moved it beyond the end, and would cut the range short.
			return false
		}
		return visit(e)
	})
}

// eachLive is each for the keys that exist now. It passes over deleted keys in bulk, so its work
// is much the same on every replica. Visit may delete the key that it is given.
func (t *table) eachLive(key, end []byte, visit func(e ref) bool) {
	if len(end) != 0 {
		t.byKey.AscendLive(key, end, visit)
	} else if e := t.find(key); t.live(e) != nil {
		visit(e)
	}
}

// eachSize is a quota.Keys.
func (t *table) eachSize(from []byte, visit func(key []byte, bytes int64) bool) {
	t.byKey.AscendLive(from, []byte{0}, func(e ref) bool {
		return visit(t.entry(e).Key(), t.entry(e).Size()+t.live(e).Size())
	})
}

// countLive is how many keys eachLive would visit. It takes about as long as finding two keys.
func (t *table) countLive(key, end []byte) int64 {
	if len(end) == 0 {
		return boolInt(t.live(t.find(key)) != nil)
	}
	return int64(t.byKey.CountLive(key, end))
}

// addEntry indexes a new key, for which the caller must then add a record.
func (t *table) addEntry(key []byte) ref {
	e := t.addUnorderedEntry(key)
	t.byKey.Add(e)
	return e
}

// addUnorderedEntry is addEntry, but leaves byKey to the caller.
func (t *table) addUnorderedEntry(key []byte) ref {
	e := index.NewEntry(&t.arena, key)
	t.byHash.Add(e)
	t.longestKey = max(t.longestKey, int64(len(key)))
	return e
}

func (t *table) removeEntry(e ref) {
	t.byKey.Remove(e)
	t.byHash.Remove(e)
	t.arena.Free(e)
}

// addRecord makes a copy of r the newest record of its entry and of the table.
func (t *table) addRecord(r *record, value []byte) {
	e := t.entry(r.Entry)
	r.Prev = e.Head
	var oldLease int64
	listedLive := true // as a new entry is
	if e.Head != 0 {
		old := t.record(e.Head)
		listedLive = false
		if t.hiddenBy(old, latest) != nil {
			t.release(old) // the rest is done when its marker is written
		} else {
			old.Until, listedLive = r.Rev, !old.Deleted()
		}
		if listedLive {
			oldLease = old.Lease
			t.liveKeys--
			t.liveBytes -= e.Size() + old.Size()
			t.liveHash -= old.Hash
		}
	}
	if !r.Deleted() {
		if r.Hash == 0 { // an import has worked it out already
			r.Hash = r.HashWith(e.Key(), value)
		}
		t.liveKeys++
		t.liveBytes += e.Size() + int64(len(value))
		t.liveHash += r.Hash
	}
	if listedLive == r.Deleted() {
		t.byKey.SetLive(r.Entry, !r.Deleted())
	}
	if oldLease != r.Lease {
		t.detach(r.Entry, oldLease)
		t.attach(r.Entry, r.Lease)
	}
	t.longestValue = max(t.longestValue, int64(len(value)))
	e.Head = index.NewRecord(&t.arena, r, value)
	t.bySeq.Add(e.Head)
	t.arena.PrefetchNext(e.Head, prefetch.BodyBytes)
}

func (t *table) removeRecord(r ref) {
	t.bySeq.Remove(t.record(r))
	t.arena.Free(r)
}

func (t *table) attach(e ref, lease int64) {
	if lease == 0 {
		return
	}
	a := t.attached.Get(lease)
	t.entry(e).LeasePrev, t.entry(e).LeaseNext = 0, a.first
	if a.first != 0 {
		t.entry(a.first).LeasePrev = e
	}
	a.first = e
	if a.keys++; a.keys == 1 {
		t.leases.SetKeyed(lease, true)
	}
	t.attached.Set(lease, a)
	t.indexAttached(e, lease, a)
}

func (t *table) detach(e ref, lease int64) {
	if lease == 0 {
		return
	}
	prev, next := t.entry(e).LeasePrev, t.entry(e).LeaseNext
	if next != 0 {
		t.entry(next).LeasePrev = prev
	}
	a := t.attached.Get(lease)
	if prev != 0 {
		t.entry(prev).LeaseNext = next
	} else {
		a.first = next
	}
	if a.keys--; a.first != 0 {
		t.attached.Set(lease, a)
	} else {
		t.attached.Delete(lease)
		t.leases.SetKeyed(lease, false)
	}
	t.indexDetached(e, lease, a.keys)
}

// attachedTo returns a lease's entries in key order.
func (t *table) attachedTo(lease int64) []ref {
	t.releaseHidden(lease)
	if index := t.largeLeases[lease]; index != nil {
		return index.entries.Items()
	}
	var entries []ref
	for e := t.attached.Get(lease).first; e != 0; e = t.entry(e).LeaseNext {
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b ref) int { return bytes.Compare(t.entry(a).Key(), t.entry(b).Key()) })
	return entries
}

func mix(words ...uint64) uint64 { return splitmix.Hash(words...) }
