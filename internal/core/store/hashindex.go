package store

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

const segmentBuckets = 1024

// A hashIndex finds the entry of one key. It uses linear hashing, which grows by one bucket
// at a time and so never pauses. The seed is random, but nothing depends on bucket order.
type hashIndex struct {
	arena            *arena.Arena
	seed             maphash.Seed
	segments         []ref
	buckets, entries uint32
}

func (x *hashIndex) hash(key []byte) uint32 { return uint32(maphash.Bytes(x.seed, key)) }

// bucket returns the start of the chain for a hash. The index must have a bucket.
func (x *hashIndex) bucket(hash uint32) *ref {
	mask := uint32(1)<<bits.Len32(x.buckets) - 1
	i := hash & mask
	if i >= x.buckets {
		i &= mask >> 1
	}
	return &arena.View[[segmentBuckets]ref](x.arena, x.segments[i/segmentBuckets])[i%segmentBuckets]
}

func (x *hashIndex) find(key []byte) ref {
	if x.entries == 0 {
		return 0
	}
	hash := x.hash(key)
	for at := *x.bucket(hash); at != 0; {
		e := arena.View[entry](x.arena, at)
		if e.hash == hash && bytes.Equal(e.key(), key) {
			return at
		}
		at = e.collision
	}
	return 0
}

func (x *hashIndex) add(at ref) {
	if x.entries++; x.entries > x.buckets {
		x.grow()
	}
	e := arena.View[entry](x.arena, at)
	e.hash = x.hash(e.key())
	x.link(at)
}

func (x *hashIndex) link(at ref) {
	e := arena.View[entry](x.arena, at)
	first := x.bucket(e.hash)
	e.collision, *first = *first, at
}

// grow adds a bucket, and moves to it the entries that now belong there.
func (x *hashIndex) grow() {
	if x.buckets%segmentBuckets == 0 {
		segment := arena.Allocate[[segmentBuckets]ref](x.arena, arena.FixedSlot, 0)
		clear(arena.View[[segmentBuckets]ref](x.arena, segment)[:])
		x.segments = append(x.segments, segment)
	}
	parent := x.bucket(x.buckets)
	at := *parent
	*parent = 0
	x.buckets++
	for at != 0 {
		next := arena.View[entry](x.arena, at).collision
		x.link(at)
		at = next
	}
	x.prefetchSplits()
}

func (x *hashIndex) remove(at ref) {
	e := arena.View[entry](x.arena, at)
	link := x.bucket(e.hash)
	for *link != at {
		link = &arena.View[entry](x.arena, *link).collision
	}
	*link = e.collision
	x.entries--
}
