package store

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// keptEvictions is how many are remembered. It is part of the state machine.
const keptEvictions = 4096

// An eviction says that nothing but missed turns has removed a key since it was created at some revision.
// It is the zero value once it no longer counts.
type eviction struct {
	name           string
	lease, created int64
}

// evictionName is the key, or the prefix and the hash of a long one.
func evictionName(key []byte) string {
	if len(key) <= contenderPrefixBytes {
		return string(key)
	}
	return string(binary.BigEndian.AppendUint64(key[:contenderPrefixBytes:contenderPrefixBytes], xxhash.Sum64(key)))
}

func (e *eviction) hash() uint64 {
	return mix(xxhash.Sum64String(e.name), uint64(e.lease), uint64(e.created))
}

// evictions let a waiter tell that its key went for a missed turn, and would otherwise still be there.
// So whatever would have deleted the key cancels its eviction. They are replicated state.
type evictions struct {
	list []*eviction // oldest first
	hash uint64
	// These have those that count.
	byName  btree.Map[string, *eviction]
	byLease map[int64]map[*eviction]struct{}
}

// note is told of a key that has just been evicted.
func (es *evictions) note(key []byte, lease, created int64) {
	name := evictionName(key)
	if earlier, found := es.byName.Get(name); found {
		created = earlier.created
		es.cancel(earlier)
	}
	es.add(&eviction{name, lease, created})
}

func (es *evictions) add(e *eviction) {
	if len(es.list) == keptEvictions {
		es.cancel(es.list[0])
		es.hash -= es.list[0].hash()
		es.list = es.list[1:]
	}
	es.list = append(es.list, e)
	es.hash += e.hash()
	if e.created == 0 {
		return
	}
	es.byName.Set(e.name, e)
	if es.byLease == nil {
		es.byLease = map[int64]map[*eviction]struct{}{}
	}
	if es.byLease[e.lease] == nil {
		es.byLease[e.lease] = map[*eviction]struct{}{}
	}
	es.byLease[e.lease][e] = struct{}{}
}

func (es *evictions) cancel(e *eviction) {
	es.byName.Delete(e.name)
	if delete(es.byLease[e.lease], e); len(es.byLease[e.lease]) == 0 {
		delete(es.byLease, e.lease)
	}
	es.hash -= e.hash()
	*e = eviction{}
	es.hash += e.hash()
}

// noteDelete is told of a client's delete, whether or not that finds any key.
// A range also covers the keys that differ from one of its bounds only beyond their prefix.
func (es *evictions) noteDelete(key, end []byte) {
	if es.byName.Len() == 0 {
		return
	}
	if len(end) == 0 {
		if e, found := es.byName.Get(evictionName(key)); found {
			es.cancel(e)
		}
		return
	}
	var within []*eviction
	es.byName.Ascend(string(contenderPrefix(key)), func(name string, e *eviction) bool {
		if !index.Unbounded(end) && contenderPrefix(name) >= string(end) {
			return false
		}
		within = append(within, e)
		return true
	})
	for _, e := range within {
		es.cancel(e)
	}
}

func (es *evictions) noteEndOf(lease int64) {
	for e := range es.byLease[lease] { // The order makes no difference.
		es.cancel(e)
	}
}

// has reports whether a key that was created at a revision has been evicted, and would otherwise still be there.
func (es *evictions) has(key []byte, created int64) bool {
	e, found := es.byName.Get(evictionName(key))
	return found && e.created <= created
}

func (es *evictions) export(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(len(es.list)))
	for _, e := range es.list {
		b = codec.AppendNumbers(codec.AppendBlob(b, []byte(e.name)), e.lease, e.created)
	}
	return b
}

func restoreEvictions(d *codec.Decoder) (es evictions) {
	for n := d.Count(); n > 0; n-- {
		es.add(&eviction{string(d.Blob()), d.Int(), d.Int()})
	}
	return es
}
