package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// In a large store, most of a command's time goes on waiting for memory, one dependent load
// after another. Asking for each of those loads for several commands at a time lets the
// processor wait for them together. None of this changes any state.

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
			keys = append(keys, s.table.byHash.PrefetchBucket(key))
		}
	}
	sessions.Sessions()
	s.table.byHash.PrefetchKeys(keys)
	sessions.Rings()
	return n
}

// prefetchOperations brings into the cache the keys of the first window of a transaction's operations.
func (s *Store) prefetchOperations(ops []request.Operation) {
	if len(ops) == 1 {
		return
	}
	hashes := make([]uint32, min(len(ops), prefetch.Window), prefetch.Window)
	for i := range hashes {
		hashes[i] = s.table.byHash.PrefetchBucket(ops[i].Key)
	}
	s.table.byHash.PrefetchKeys(hashes)
}

// PrefetchReads brings into the cache the first keys of at most prefetch.Window reads, with their values.
func (s *Store) PrefetchReads(reads []*api.Command) {
	if len(reads) == 1 || !s.Whole() {
		return
	}
	for _, c := range reads {
		prefetch.Value(c)
	}
	for _, c := range reads {
		prefetch.Slice(c.Body, 64)
	}
	keys, hashes := make([][]byte, 0, prefetch.Window), make([]uint32, 0, prefetch.Window)
	for _, c := range reads {
		if key := request.LikelyKey(c); key != nil {
			keys, hashes = append(keys, key), append(hashes, s.table.byHash.PrefetchBucket(key))
		}
	}
	s.table.byHash.PrefetchKeys(hashes)
	for _, key := range keys {
		if r := s.table.live(s.table.find(key)); r != nil {
			prefetch.Slice(r.Value(), prefetch.BodyBytes)
		}
	}
}

// A readAhead brings records into the cache for a reader that copies them in the order written.
type readAhead struct {
	records [prefetch.Window]ref
	count   int
	next    int // the one that the reader comes to next
}

// reach must be called for each record in turn, before it is read.
func (r *readAhead) reach(t *table, seq uint64) {
	if r.next == r.count {
		r.refill(t, seq)
	}
	if i := r.next + prefetch.BodiesAhead; i < r.count {
		prefetch.Slice(t.record(r.records[i]).Value(), prefetch.BodyBytes)
	}
	r.next++
}

// refill asks for the headers and keys of a window of records, from seq on.
func (r *readAhead) refill(t *table, seq uint64) {
	r.count = 0
	r.next = 0
	t.bySeq.Ascend(seq, func(_ uint64, at ref) bool {
		index.PrefetchRecord(&t.arena, at)
		r.records[r.count] = at
		r.count++
		return r.count < len(r.records)
	})
	for _, at := range r.records[:r.count] {
		index.PrefetchEntry(&t.arena, t.record(at).Entry)
	}
}

// prefetchReplaced asks for what is changed by freeing the records that some others replaced.
func (t *table) prefetchReplaced(records []ref) {
	for _, at := range records {
		index.PrefetchRecord(&t.arena, t.record(at).Prev)
	}
	for _, at := range records {
		if old := t.record(at).Prev; old != 0 {
			t.arena.PrefetchFree(old)
			t.bySeq.PrefetchBlock(t.record(old))
		}
	}
	for _, at := range records {
		if old := t.record(at).Prev; old != 0 {
			t.bySeq.PrefetchCell(t.record(old))
		}
	}
}
