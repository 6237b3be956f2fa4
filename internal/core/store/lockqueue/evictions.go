package lockqueue

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// Each eviction counts as its name and RecordCharge. No key is evicted while they have RecordsBytes, since to
// forget one would fail its waiter. So they exceed that by one key at most. Both are part of the state machine.
const RecordCharge, RecordsBytes = 64, 4 << 20

// An eviction says that no client has deleted a key since it was created at some revision. A withdrawal has the same record.
type eviction struct {
	name           string
	lease, created int64
}

func (e eviction) hash() uint64 {
	return splitmix.Hash(xxhash.Sum64String(e.name), uint64(e.lease), uint64(e.created))
}

func (e eviction) leaseAndName() string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(e.lease))) + e.name
}

// evictions let a waiter tell that its key went for a missed turn, and would otherwise still be there.
// So one is cancelled by whatever would have deleted the key, and by nothing else. They are replicated state.
type evictions struct {
	byName  btree.Map[string, eviction]
	byLease btree.Set[string] // of leaseAndName
	bytes   int
	hash    uint64
}

func (es *evictions) full() bool { return es.bytes >= RecordsBytes }

// add keeps an earlier eviction of the key, which speaks for both.
func (es *evictions) add(e eviction) {
	if _, found := es.byName.Get(e.name); found {
		return
	}
	es.byName.Set(e.name, e)
	es.byLease.Insert(e.leaseAndName())
	es.bytes += RecordCharge + len(e.name)
	es.hash += e.hash()
}

func (es *evictions) cancel(names ...string) {
	for _, name := range names {
		if e, found := es.byName.Delete(name); found {
			es.byLease.Delete(e.leaseAndName())
			es.bytes -= RecordCharge + len(name)
			es.hash -= e.hash()
		}
	}
}

// noteDelete is told of a client's delete, whether or not that finds any key.
func (es *evictions) noteDelete(key, end []byte) {
	if es.byName.Len() == 0 {
		return
	}
	if len(end) == 0 {
		es.cancel(string(key))
		return
	}
	var within []string
	es.byName.Ascend(string(key), func(name string, _ eviction) bool {
		if !index.Unbounded(end) && name >= string(end) {
			return false
		}
		within = append(within, name)
		return true
	})
	es.cancel(within...)
}

func (es *evictions) noteEndOf(lease int64) {
	if es.byName.Len() == 0 {
		return
	}
	var names []string
	from := eviction{lease: lease}.leaseAndName()
	es.byLease.Ascend(from, func(entry string) bool {
		name, found := strings.CutPrefix(entry, from)
		if found {
			names = append(names, name)
		}
		return found
	})
	es.cancel(names...)
}

// has reports whether a key that was created at a revision has been evicted, and would otherwise still be there.
func (es *evictions) has(key []byte, created int64) bool {
	e, found := es.byName.Get(string(key))
	return found && e.created <= created
}

func (es *evictions) export(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(es.byName.Len()))
	for name, e := range es.byName.Scan {
		b = codec.AppendNumbers(codec.AppendBlob(b, []byte(name)), e.lease, e.created)
	}
	return b
}

func restoreEvictions(d *codec.Decoder) (es evictions) {
	for n := d.Count(); n > 0; n-- {
		es.add(eviction{string(d.Blob()), d.Int(), d.Int()})
	}
	return es
}
