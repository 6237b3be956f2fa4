package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// In a large store, most of a write's time goes on waiting for memory, one dependent load
// after another. Asking for each of those loads for several commands at a time lets the
// processor wait for them together. None of this changes any state.

const (
	// prefetchBodyBytes is as much of a request or a value as is asked for. The processor notices a
	// longer copy by itself.
	prefetchBodyBytes = 1280
)

// prefetchCommands brings into the cache the sessions and first keys of some commands, starting
// after skip commands of the first batch. It returns how many.
func (s *Store) prefetchCommands(batches []*wire.Batch, skip int) int {
	var window [prefetch.Window]*api.Command
	n := 0
	for i := 0; i < len(batches) && n < len(window); i++ {
		n += copy(window[n:], batches[i].GetCommands()[skip:])
		skip = 0
	}
	var sessions session.Prefetcher
	sessions.Slots(&s.sessions, window[:n])
	for _, c := range window[:n] {
		prefetch.Slice(c.GetBody(), 64)
	}
	keys := make([]uint32, 0, prefetch.Window)
	for _, c := range window[:n] {
		if key := request.LikelyKey(c); key != nil {
			keys = append(keys, s.prefetchBucket(key))
		}
	}
	sessions.Sessions()
	s.prefetchKeys(keys)
	sessions.Rings()
	for _, c := range window[:n] {
		prefetch.Slice(c.GetBody(), prefetchBodyBytes)
	}
	return n
}

// prefetchBucket begins what prefetchKeys finishes, and returns the key's hash.
func (t *table) prefetchBucket(key []byte) uint32 {
	hash := t.byHash.hash(key)
	if t.byHash.entries > 0 {
		prefetch.Value(t.byHash.bucket(hash))
	}
	return hash
}

// prefetchKeys brings into the cache the entries and present versions of a window of keys.
func (t *table) prefetchKeys(hashes []uint32) {
	if t.byHash.entries == 0 {
		return
	}
	var entries [prefetch.Window]ref
	for i, hash := range hashes {
		entries[i] = *t.byHash.bucket(hash)
		prefetchEntry(&t.arena, entries[i])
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
				prefetchEntry(&t.arena, e.collision)
			}
		}
	}
}

// prefetchFrom brings into the cache some records from seq on, and their keys. It returns
// the position after them.
func (t *table) prefetchFrom(seq uint64) (next uint64) {
	var records [prefetch.Window]ref
	n := 0
	t.bySeq.ascend(seq, func(seq uint64, at ref) bool {
		records[n], next = at, seq+1
		t.prefetchRecord(at)
		n++
		return n < len(records)
	})
	for _, at := range records[:n] {
		prefetchEntry(&t.arena, t.record(at).entry)
	}
	return next
}

// prefetchRecord asks for a record's header.
func (t *table) prefetchRecord(at ref) {
	if at != 0 {
		prefetch.Value(t.record(at))
	}
}

// prefetchEntry asks for an entry and as much as most keys take.
func prefetchEntry(a *arena.Arena, at ref) {
	if at != 0 {
		prefetch.Slice(a.At(at), int(entryBytes)+32)
	}
}

// prefetchRemoval asks for what removing a record changes, given that its header is at hand.
func (t *table) prefetchRemoval(at ref) {
	if at != 0 {
		t.arena.PrefetchFree(at)
		prefetch.Value(&t.bySeq.blocks[t.record(at).cell/blockCells])
	}
}

// prefetchSplits asks for the first two entries of buckets that will soon be split.
func (x *hashIndex) prefetchSplits() {
	prefetchEntry(x.arena, *x.bucket(x.buckets + 8))
	if at := *x.bucket(x.buckets + 4); at != 0 {
		prefetchEntry(x.arena, arena.View[entry](x.arena, at).collision)
	}
}
