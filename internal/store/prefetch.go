package store

import "github.com/quarrystone/steadyhand/api"

// In a large store, most of a write's time goes on waiting for memory, one dependent load
// after another. Making each of those loads for several commands in a tight loop lets the
// processor wait for them together. None of this changes any state that matters.

const prefetchWindow = 32

// prefetch brings into the cache the present versions of the keys that commands write first.
func (t *table) prefetch(commands []*api.Command) {
	if t.byHash.entries == 0 {
		return
	}
	var hashes [prefetchWindow]uint32
	n := 0
	for _, c := range commands {
		if key := likelyKey(c); key != nil {
			hashes[n] = t.byHash.hash(key)
			n++
		}
	}
	var entries [prefetchWindow]ref
	for i, hash := range hashes[:n] {
		entries[i] = *t.byHash.bucket(hash)
	}
	for range 2 { // few chains are longer
		var seen [prefetchWindow]struct {
			hash uint32
			next ref
		}
		for i, e := range entries[:n] {
			if e != 0 {
				seen[i].hash, seen[i].next = t.entry(e).hash, t.entry(e).collision
			}
		}
		for i := range n {
			if seen[i].hash != hashes[i] {
				entries[i] = seen[i].next
			}
		}
	}
	for _, e := range entries[:n] {
		if e != 0 {
			t.touch(t.entry(e).head)
		}
	}
}

// prefetchFrom brings into the cache some records from seq on, and their keys. It returns
// the position after them.
func (t *table) prefetchFrom(seq uint64) (next uint64) {
	var records [prefetchWindow]ref
	n := 0
	t.bySeq.ascend(seq, func(seq uint64, at ref) bool {
		records[n], next = at, seq+1
		n++
		return n < len(records)
	})
	for _, at := range records[:n] {
		t.touch(at)
	}
	for _, at := range records[:n] {
		t.touched += t.entry(t.record(at).entry).size()
	}
	return next
}

// touch loads both ends of a record's header.
func (t *table) touch(at ref) {
	if at != 0 {
		r := t.record(at)
		t.touched += r.rev + r.prevRev
	}
}

// likelyKey returns the key of a put or deletion, or of a transaction's first comparison.
func likelyKey(c *api.Command) []byte {
	f := fields{rest: c.GetBody()}
	if !f.next() || f.number != 1 {
		return nil
	}
	switch c.Op {
	case api.Op_OP_PUT, api.Op_OP_DELETE_RANGE:
		return f.data
	case api.Op_OP_TXN:
		for f = (fields{rest: f.data}); f.next(); {
			if f.number == 3 {
				return f.data
			}
		}
	}
	return nil
}
