package store

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// fewLeaseKeys is the most keys that a lease has without an ordered index of them.
const fewLeaseKeys = 32

// leaseKeys orders the keys of one large lease, so that a check of permissions can pass over all the
// keys that one permission covers, and a listing needs no sorting.
type leaseKeys struct {
	entries *btree.BTreeG[ref]
	sought  []byte // the key for which the zero ref stands, during a search
}

func newLeaseKeys(a *arena.Arena) *leaseKeys {
	k := new(leaseKeys)
	keyOf := func(e ref) []byte {
		if e == 0 {
			return k.sought
		}
		return arena.View[entry](a, e).Key()
	}
	less := func(a, b ref) bool { return bytes.Compare(keyOf(a), keyOf(b)) < 0 }
	k.entries = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
	return k
}

// first returns the first entry from a key on, or 0.
func (k *leaseKeys) first(from []byte) (found ref) {
	k.sought = from
	k.entries.Ascend(0, func(e ref) bool {
		found = e
		return false
	})
	k.sought = nil
	return found
}

// indexAttached is told that an entry has joined a lease's list.
func (t *table) indexAttached(e ref, lease int64, a attachment) {
	if a.keys <= fewLeaseKeys {
		return
	}
	if index := t.largeLeases[lease]; index != nil {
		index.entries.Set(e)
		return
	}
	index := newLeaseKeys(&t.arena)
	for e := a.first; e != 0; e = t.entry(e).LeaseNext {
		index.entries.Set(e)
	}
	t.largeLeases[lease] = index
}

// indexDetached is told that an entry has left a lease's list, which now has so many keys.
func (t *table) indexDetached(e ref, lease, keys int64) {
	if keys == fewLeaseKeys {
		delete(t.largeLeases, lease)
	} else if index := t.largeLeases[lease]; index != nil {
		index.entries.Delete(e)
	}
}

func (t *table) hasKeys(lease int64) bool { return t.attached.Get(lease).keys > 0 }

// firstKeyOf returns how many keys a lease has, and one of them, or nil. That is valid until the next write.
func (t *table) firstKeyOf(lease int64) (keys int64, first []byte) {
	a := t.attached.Get(lease)
	if a.first != 0 {
		first = t.entry(a.first).Key()
	}
	return a.keys, first
}

// prefetchFirstKeys asks for the entry of one key of each of a window of leases, and appends those entries.
func (t *table) prefetchFirstKeys(entries []ref, ids []int64) []ref {
	for _, id := range ids {
		t.attached.Prefetch(id)
	}
	for _, id := range ids {
		if e := t.attached.Get(id).first; e != 0 {
			index.PrefetchEntry(&t.arena, e)
			entries = append(entries, e)
		}
	}
	return entries
}

// prefetchEnds asks for all that deleting those keys will touch.
func (t *table) prefetchEnds(ids []int64) {
	entries := t.prefetchFirstKeys(make([]ref, 0, prefetch.Window), ids)
	for _, e := range entries {
		index.PrefetchRecord(&t.arena, t.entry(e).Head)
	}
	t.byKey.PrefetchPlaces(entries)
}
