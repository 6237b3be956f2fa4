package store

import (
	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// keptEvictions is how many are remembered. It is part of the state machine.
const keptEvictions = 4096

// An eviction has the hash of its key, and the revision of the last write to that, which is 0 once it no longer counts.
type eviction struct {
	key      uint64
	revision int64
}

func evictionOf(key []byte, revision int64) eviction { return eviction{xxhash.Sum64(key), revision} }

func (e *eviction) hash() uint64 { return mix(e.key, uint64(e.revision)) }

// evictions let a waiter tell that its key went for a missed turn, and that no client has tried to delete it since.
// They are replicated state.
type evictions struct {
	list  []*eviction          // oldest first
	byKey map[uint64]*eviction // those that count
	hash  uint64
}

func (es *evictions) add(e eviction) {
	if len(es.list) == keptEvictions {
		if oldest := es.list[0]; oldest.revision != 0 {
			es.cancel(oldest.key)
		}
		es.hash -= es.list[0].hash()
		es.list = es.list[1:]
	}
	es.cancel(e.key)
	if es.byKey == nil {
		es.byKey = map[uint64]*eviction{}
	}
	if e.revision != 0 {
		es.byKey[e.key] = &e
	}
	es.list = append(es.list, &e)
	es.hash += e.hash()
}

func (es *evictions) cancel(key uint64) {
	if e := es.byKey[key]; e != nil {
		delete(es.byKey, key)
		es.hash -= e.hash()
		e.revision = 0
		es.hash += e.hash()
	}
}

// noteDelete is told of a client's delete of one key, whether or not that exists.
func (es *evictions) noteDelete(key []byte) {
	if len(es.byKey) > 0 {
		es.cancel(xxhash.Sum64(key))
	}
}

func (es *evictions) has(e eviction) bool {
	kept := es.byKey[e.key]
	return kept != nil && *kept == e
}

func (es *evictions) export(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(len(es.list)))
	for _, e := range es.list {
		b = codec.AppendNumbers(b, int64(e.key), e.revision)
	}
	return b
}

func restoreEvictions(d *codec.Decoder) (es evictions) {
	for n := d.Count(); n > 0; n-- {
		es.add(eviction{d.Uint(), d.Int()})
	}
	return es
}
