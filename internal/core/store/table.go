package store

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

type ref = arena.Ref

// A record is one version of a key, or a marker of its deletion. It lives in the arena,
// followed by its value. Only until, prev and cell change after it is written.
type record struct {
	rev     int64
	until   int64 // revision of the record that replaced it, or 0
	version int64 // 0 in a deletion marker
	prev    ref   // the key's previous record, while that is held
	entry   ref
	seq     uint64 // counts all records ever written, so it is the same on every replica
	length  uint32 // of the value
	cell    uint32 // its place in the seqIndex
	spent   int64  // history cost of all records up to and including this one
	create  int64
	lease   int64
	hash    uint64
	prevRev int64 // the key did not change after this revision until this record
}

func (r *record) deleted() bool { return r.version == 0 }

func (r *record) size() int64 { return int64(r.length) }

func (r *record) value() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), recordBytes+r.size())[recordBytes:]
}

func (r *record) hashWith(key, value []byte) uint64 {
	return mix(xxhash.Sum64(key), xxhash.Sum64(value), uint64(r.rev), uint64(r.create), uint64(r.version), uint64(r.lease))
}

// An entry is a key that has at least one record. It lives in the arena, followed by the key.
type entry struct {
	head                 ref    // the newest record
	collision            ref    // the next entry in its bucket of the hashIndex
	leasePrev, leaseNext ref    // the other keys attached to head's lease
	length, hash         uint32 // of the key
}

func (e *entry) size() int64 { return int64(e.length) }

func (e *entry) key() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(e)), entryBytes+e.size())[entryBytes:]
}

const (
	recordBytes = int64(unsafe.Sizeof(record{}))
	entryBytes  = int64(unsafe.Sizeof(entry{}))
)

// A table holds the records and their indexes, none of which contains a pointer per key.
type table struct {
	arena    arena.Arena
	byHash   hashIndex            // entries, for finding one key
	byKey    keyIndex             // entries, for ranges; overwrites leave it alone
	bySeq    seqIndex             // records, in the order written
	attached map[int64]attachment // by lease
	leases   *lease.Table

	largeLeases map[int64]*leaseKeys // exactly those with more than fewLeaseKeys

	deletions []*deletion // those not settled, oldest first
	writing   []*deletion // the last of those, which lack markers here

	liveKeys  int64
	liveBytes int64  // of the keys that exist, and those of unsettled deletions
	liveHash  uint64 // sum over the same

	scanned int64 // entries that each has visited, deleted or not; tests of cost read it
}

// An attachment is the list of a lease's entries, which is never empty. It may have keys that a
// deletion hides, and more on one replica than on another: see releaseHidden.
type attachment struct {
	first ref
	keys  int64
}

func (t *table) resetTable() {
	t.arena.Reset()
	*t = table{
		arena:    t.arena,
		byHash:   hashIndex{arena: &t.arena, seed: maphash.MakeSeed()},
		byKey:    keyIndex{arena: &t.arena},
		bySeq:    seqIndex{arena: &t.arena},
		attached: map[int64]attachment{},

		largeLeases: map[int64]*leaseKeys{},
	}
}

func (t *table) record(r ref) *record   { return arena.View[record](&t.arena, r) }
func (t *table) entry(e ref) *entry     { return arena.View[entry](&t.arena, e) }
func (t *table) keyOf(r *record) []byte { return t.entry(r.entry).key() }
func (t *table) find(key []byte) ref    { return t.byHash.find(key) }

// live returns the present version of an entry, or nil if there is no such entry or the key
// is deleted.
func (t *table) live(e ref) *record {
	if e == 0 || t.entry(e).head == 0 {
		return nil
	}
	if r := t.record(t.entry(e).head); !r.deleted() && t.hiddenBy(r, latest) == nil {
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
		*budget--
		switch {
		case r.rev > rev && *budget <= 0 && steps > 0:
			return at, false
		case r.rev > rev:
			at = r.prev
		case r.deleted(), t.hiddenBy(r, rev) != nil:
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
	t.byKey.ascend(key, func(e ref) bool {
		t.scanned++
		return (unbounded(end) || bytes.Compare(t.entry(e).key(), end) < 0) && visit(e)
	})
}

// eachLive is each for the keys that exist now. It passes over deleted keys in bulk, so its work
// is much the same on every replica. Visit may delete the key that it is given.
func (t *table) eachLive(key, end []byte, visit func(e ref) bool) {
	if len(end) != 0 {
		t.byKey.ascendLive(key, end, visit)
	} else if e := t.find(key); t.live(e) != nil {
		visit(e)
	}
}

// countLive is how many keys eachLive would visit. It takes about as long as finding two keys.
func (t *table) countLive(key, end []byte) int64 {
	if len(end) == 0 {
		return boolInt(t.live(t.find(key)) != nil)
	}
	return int64(t.byKey.countLive(key, end))
}

// addEntry indexes a new key, for which the caller must then add a record.
func (t *table) addEntry(key []byte) ref {
	e := t.addUnorderedEntry(key)
	t.byKey.add(e)
	return e
}

// addUnorderedEntry is addEntry, but leaves byKey to the caller.
func (t *table) addUnorderedEntry(key []byte) ref {
	e := arena.Allocate[entry](&t.arena, arena.EntrySlot, len(key))
	*t.entry(e) = entry{length: uint32(len(key))}
	copy(t.entry(e).key(), key)
	t.byHash.add(e)
	return e
}

func (t *table) removeEntry(e ref) {
	t.byKey.remove(e)
	t.byHash.remove(e)
	t.arena.Free(e)
}

// addRecord makes a copy of r the newest record of its entry and of the table.
func (t *table) addRecord(r *record, value []byte) {
	e := t.entry(r.entry)
	r.prev, r.length = e.head, uint32(len(value))
	var oldLease int64
	listedLive := true // as a new entry is
	if e.head != 0 {
		old := t.record(e.head)
		listedLive = false
		if t.hiddenBy(old, latest) != nil {
			t.release(old) // the rest is done when its marker is written
		} else {
			old.until, listedLive = r.rev, !old.deleted()
		}
		if listedLive {
			oldLease = old.lease
			t.liveKeys--
			t.liveBytes -= e.size() + old.size()
			t.liveHash -= old.hash
		}
	}
	if !r.deleted() {
		if r.hash == 0 { // an import has worked it out already
			r.hash = r.hashWith(e.key(), value)
		}
		t.liveKeys++
		t.liveBytes += e.size() + r.size()
		t.liveHash += r.hash
	}
	if listedLive == r.deleted() {
		t.byKey.setLive(r.entry, !r.deleted())
	}
	if oldLease != r.lease {
		t.detach(r.entry, oldLease)
		t.attach(r.entry, r.lease)
	}
	e.head = arena.Allocate[record](&t.arena, arena.RecordSlot, len(value))
	stored := t.record(e.head)
	*stored = *r
	copy(stored.value(), value)
	t.bySeq.add(e.head)
	t.arena.PrefetchNext(e.head, prefetchBodyBytes)
}

func (t *table) removeRecord(r ref) {
	t.bySeq.remove(t.record(r))
	t.arena.Free(r)
}

func (t *table) attach(e ref, lease int64) {
	if lease == 0 {
		return
	}
	a := t.attached[lease]
	t.entry(e).leasePrev, t.entry(e).leaseNext = 0, a.first
	if a.first != 0 {
		t.entry(a.first).leasePrev = e
	}
	a.first = e
	if a.keys++; a.keys == 1 {
		t.leases.SetKeyed(lease, true)
	}
	t.attached[lease] = a
	t.indexAttached(e, lease, a)
}

func (t *table) detach(e ref, lease int64) {
	if lease == 0 {
		return
	}
	prev, next := t.entry(e).leasePrev, t.entry(e).leaseNext
	if next != 0 {
		t.entry(next).leasePrev = prev
	}
	a := t.attached[lease]
	if prev != 0 {
		t.entry(prev).leaseNext = next
	} else {
		a.first = next
	}
	if a.keys--; a.first != 0 {
		t.attached[lease] = a
	} else {
		delete(t.attached, lease)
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
	for e := t.attached[lease].first; e != 0; e = t.entry(e).leaseNext {
		entries = append(entries, e)
	}
	slices.SortFunc(entries, func(a, b ref) int { return bytes.Compare(t.entry(a).key(), t.entry(b).key()) })
	return entries
}

func mix(words ...uint64) uint64 { return splitmix.Hash(words...) }
