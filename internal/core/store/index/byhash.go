package index

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

const segmentBuckets = 1024

// A ByHash finds the entry of one key. It uses linear hashing, which grows by one bucket
// at a time and so never pauses. The seed is random, but nothing depends on bucket order.
type ByHash struct {
	arena            *arena.Arena
	seed             maphash.Seed
	segments         []arena.Ref
	buckets, entries uint32
}

// NewByHash returns an empty index.
func NewByHash(a *arena.Arena) ByHash { return ByHash{arena: a, seed: maphash.MakeSeed()} }

func (x *ByHash) hash(key []byte) uint32 { return uint32(maphash.Bytes(x.seed, key)) }

// bucket returns the start of the chain for a hash. The index must have a bucket.
func (x *ByHash) bucket(hash uint32) *arena.Ref {
	mask := uint32(1)<<bits.Len32(x.buckets) - 1
	i := hash & mask
	if i >= x.buckets {
		i &= mask >> 1
	}
	return &arena.View[[segmentBuckets]arena.Ref](x.arena, x.segments[i/segmentBuckets])[i%segmentBuckets]
}

// Find returns a key's entry, or 0.
func (x *ByHash) Find(key []byte) arena.Ref {
	if x.entries == 0 {
		return 0
	}
	hash := x.hash(key)
	for at := *x.bucket(hash); at != 0; {
		e := arena.View[Entry](x.arena, at)
		if e.hash == hash && bytes.Equal(e.Key(), key) {
			return at
		}
		x.Check(at) // It may be the wanted key, damaged.
		at = e.collision
	}
	return 0
}

// Check panics if an entry's key is not the one that was added.
func (x *ByHash) Check(at arena.Ref) {
	e := arena.View[Entry](x.arena, at)
	intact.Require(EntryBytes+e.Size() <= int64(len(x.arena.At(at))) && e.hash == x.hash(e.Key()), "a stored key")
}

// Add lists an entry with a new key.
func (x *ByHash) Add(at arena.Ref) {
	if x.entries++; x.entries > x.buckets {
		x.grow()
	}
	e := arena.View[Entry](x.arena, at)
	e.hash = x.hash(e.Key())
	x.link(at)
}

func (x *ByHash) link(at arena.Ref) {
	e := arena.View[Entry](x.arena, at)
	first := x.bucket(e.hash)
	e.collision, *first = *first, at
}

// grow adds a bucket, and moves to it the entries that now belong there.
func (x *ByHash) grow() {
	if x.buckets%segmentBuckets == 0 {
		segment := arena.Allocate[[segmentBuckets]arena.Ref](x.arena, arena.FixedSlot, 0)
		clear(arena.View[[segmentBuckets]arena.Ref](x.arena, segment)[:])
		x.segments = append(x.segments, segment)
	}
	parent := x.bucket(x.buckets)
	at := *parent
	*parent = 0
	x.buckets++
	for at != 0 {
		next := arena.View[Entry](x.arena, at).collision
		x.link(at)
		at = next
	}
	x.prefetchSplits()
}

// Remove forgets an entry that is listed.
func (x *ByHash) Remove(at arena.Ref) {
	e := arena.View[Entry](x.arena, at)
	link := x.bucket(e.hash)
	for *link != at {
		link = &arena.View[Entry](x.arena, *link).collision
	}
	*link = e.collision
	x.entries--
}

// Replace puts a copy of an entry in its place.
func (x *ByHash) Replace(old, with arena.Ref) {
	link := x.bucket(arena.View[Entry](x.arena, old).hash)
	for *link != old {
		link = &arena.View[Entry](x.arena, *link).collision
	}
	*link = with
}

// PrefetchBucket begins what PrefetchKeys finishes, and returns the key's hash.
func (x *ByHash) PrefetchBucket(key []byte) uint32 {
	hash := x.hash(key)
	if x.entries > 0 {
		prefetch.Value(x.bucket(hash))
	}
	return hash
}

// PrefetchKeys brings into the cache the entries and present versions of a window of keys.
func (x *ByHash) PrefetchKeys(hashes []uint32) {
	if x.entries == 0 {
		return
	}
	var entries [prefetch.Window]arena.Ref
	for i, hash := range hashes {
		entries[i] = *x.bucket(hash)
		PrefetchEntry(x.arena, entries[i])
	}
	for more := true; more; {
		more = false
		for i, at := range entries[:len(hashes)] {
			if at == 0 {
				continue
			}
			if e := arena.View[Entry](x.arena, at); e.hash == hashes[i] {
				entries[i] = 0
				PrefetchRecord(x.arena, e.Head)
			} else {
				entries[i], more = e.collision, true
				PrefetchEntry(x.arena, e.collision)
			}
		}
	}
}

// prefetchSplits asks for the first two entries of buckets that will soon be split.
func (x *ByHash) prefetchSplits() {
	PrefetchEntry(x.arena, *x.bucket(x.buckets + 8))
	if at := *x.bucket(x.buckets + 4); at != 0 {
		PrefetchEntry(x.arena, arena.View[Entry](x.arena, at).collision)
	}
}

// Slots is how many of the arena's slots the index itself has.
func (x *ByHash) Slots() int { return len(x.segments) }
