package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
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
			keys = append(keys, s.byHash.PrefetchBucket(key))
		}
	}
	sessions.Sessions()
	s.byHash.PrefetchKeys(keys)
	sessions.Rings()
	for _, c := range window[:n] {
		prefetch.Slice(c.GetBody(), prefetchBodyBytes)
	}
	return n
}

// prefetchFrom brings into the cache some records from seq on, and their keys. It returns
// the position after them.
func (t *table) prefetchFrom(seq uint64) (next uint64) {
	var records [prefetch.Window]ref
	n := 0
	t.bySeq.Ascend(seq, func(seq uint64, at ref) bool {
		records[n], next = at, seq+1
		index.PrefetchRecord(&t.arena, at)
		n++
		return n < len(records)
	})
	for _, at := range records[:n] {
		index.PrefetchEntry(&t.arena, t.record(at).Entry)
	}
	return next
}

// prefetchRemoval asks for what removing a record changes, given that its header is at hand.
func (t *table) prefetchRemoval(at ref) {
	if at != 0 {
		t.arena.PrefetchFree(at)
		t.bySeq.PrefetchRemoval(t.record(at))
	}
}
