package store

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/store/arena"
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
