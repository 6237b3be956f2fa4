package store

import (
	"unsafe"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// In a large store, most of a write's time goes on waiting for memory, one dependent load
// after another. Asking for each of those loads for several commands at a time lets the
// processor wait for them together. None of this changes any state.

const (
	prefetchWindow = 32
	// prefetchBodyBytes is as much of a request or a value as is asked for. The processor notices a
	// longer copy by itself.
	prefetchBodyBytes = 1280
)

func prefetch[T any](p *T) { prefetchBytes(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

func prefetchSlice(b []byte, limit int) {
	if len(b) > 0 {
		prefetchBytes(unsafe.Pointer(&b[0]), uintptr(min(len(b), limit)))
	}
}

// prefetchCommands brings into the cache the sessions and first keys of some commands, starting
// after skip commands of the first batch. It returns how many.
func (s *Store) prefetchCommands(batches []*wire.Batch, skip int) int {
	var window [prefetchWindow]*api.Command
	n := 0
	for i := 0; i < len(batches) && n < len(window); i++ {
		n += copy(window[n:], batches[i].GetCommands()[skip:])
		skip = 0
	}
	sessions := &s.sessions.table
	var sessionHashes, keyHashes [prefetchWindow]uint32
	for i, c := range window[:n] {
		sessionHashes[i] = sessions.hash(c.GetSession())
		prefetch(sessions.slot(sessionHashes[i]))
		prefetchSlice(c.GetBody(), 64)
	}
	keys := keyHashes[:0]
	for _, c := range window[:n] {
		if key := likelyKey(c); key != nil {
			keys = append(keys, s.prefetchBucket(key))
		}
	}
	var found [prefetchWindow]*session
	for i, hash := range sessionHashes[:n] {
		if slot := sessions.slot(sessions.probe(hash, hash)); slot.hash != 0 {
			found[i] = sessions.at(slot.place)
			prefetch(found[i])
		}
	}
	s.prefetchKeys(keys)
	for i, c := range window[:n] {
		if found[i] != nil {
			found[i].small.prefetch()
		}
		prefetchSlice(c.GetBody(), prefetchBodyBytes)
	}
	return n
}

// prefetchBucket begins what prefetchKeys finishes, and returns the key's hash.
func (t *table) prefetchBucket(key []byte) uint32 {
	hash := t.byHash.hash(key)
	if t.byHash.entries > 0 {
		prefetch(t.byHash.bucket(hash))
	}
	return hash
}

// prefetchKeys brings into the cache the entries and present versions of a window of keys.
func (t *table) prefetchKeys(hashes []uint32) {
	if t.byHash.entries == 0 {
		return
	}
	var entries [prefetchWindow]ref
	for i, hash := range hashes {
		entries[i] = *t.byHash.bucket(hash)
		t.arena.prefetchEntry(entries[i])
	}
	for more := true; more; {
		more = false
		for i, at := range entries[:len(hashes)] {
			if at == 0 {
				continue
			}
			if e := t.entry(at); e.hash == hashes[i] {
				entries[i] = 0
				t.prefetchRecord(e.head)
			} else {
				entries[i], more = e.collision, true
				t.arena.prefetchEntry(e.collision)
			}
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
		t.prefetchRecord(at)
		n++
		return n < len(records)
	})
	for _, at := range records[:n] {
		t.arena.prefetchEntry(t.record(at).entry)
	}
	return next
}

// prefetchRecord asks for a record's header.
func (t *table) prefetchRecord(at ref) {
	if at != 0 {
		prefetch(t.record(at))
	}
}

// prefetchEntry asks for an entry and as much as most keys take.
func (a *arena) prefetchEntry(at ref) {
	if at != 0 {
		prefetchSlice(a.at(at), int(entryBytes)+32)
	}
}

// prefetchNext asks for the slot that is likely to be allocated next in the same size class.
func (a *arena) prefetchNext(after ref) {
	p := &a.pages[after>>32]
	offset := p.fresh
	if p.freed != 0 {
		offset = p.freed - 1
	}
	prefetchSlice(a.memory[after>>32][offset:], min(int(p.slotBytes), prefetchBodyBytes))
}

// prefetchRemoval asks for what removing a record changes, given that its header is at hand.
func (t *table) prefetchRemoval(at ref) {
	if at != 0 {
		prefetch(&t.arena.pages[at>>32])
		prefetch(&t.bySeq.blocks[t.record(at).cell/blockCells])
	}
}

// prefetchSplits asks for the first two entries of buckets that will soon be split.
func (x *hashIndex) prefetchSplits() {
	x.arena.prefetchEntry(*x.bucket(x.buckets + 8))
	if at := *x.bucket(x.buckets + 4); at != 0 {
		x.arena.prefetchEntry(view[entry](x.arena, at).collision)
	}
}

// likelyKey returns the key of a put or deletion, or of a transaction's first comparison.
func likelyKey(c *api.Command) []byte {
	f := fields{rest: c.GetBody(), delimited: keyAndSecond}
	if !f.next() || f.number != 1 {
		return nil
	}
	switch c.Op {
	case api.Op_OP_PUT, api.Op_OP_DELETE_RANGE:
		return f.data
	case api.Op_OP_TXN:
		for f = (fields{rest: f.data, delimited: compareFields}); f.next(); {
			if f.number == 3 {
				return f.data
			}
		}
	}
	return nil
}
