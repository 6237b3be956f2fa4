package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"unsafe"

	"github.com/tidwall/btree"
)

const (
	leafEntries = 127 // so that a leaf fits 2 KiB
	// A leaf with no more entries than this is merged with a neighbour that has room.
	sparseLeaf = 32
)

// A keyIndex lists the entries in key order. A B-tree of bare refs would fetch a key from a
// cold part of memory for each comparison. So the tree, which is small enough to stay in the
// cache, leads only to a leaf, and the leaf has the telling bytes of each of its keys.
type keyIndex struct {
	arena  *arena
	leaves btree.Map[string, ref] // by lower bound; the first has ""
}

type leaf struct {
	len     int
	shared  int                 // length of the prefix common to the leaf's bounds, and so to its keys
	abbrevs [leafEntries]uint64 // the next eight bytes of each key
	entries [leafEntries]ref
}

func (l *leaf) abbreviate(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key[l.shared:])
	return binary.BigEndian.Uint64(padded[:])
}

func (x *keyIndex) key(e ref) []byte { return view[entry](x.arena, e).key() }

// locate returns the leaf for a key, its lower bound, and the first place in it that is not
// before the key. The index must have a leaf.
func (x *keyIndex) locate(key []byte) (l *leaf, bound string, i int) {
	l, bound = x.leafFor(key)
	return l, bound, x.search(l, key)
}

func (x *keyIndex) leafFor(key []byte) (l *leaf, bound string) {
	x.leaves.Descend(unsafe.String(unsafe.SliceData(key), len(key)), func(lower string, at ref) bool {
		l, bound = view[leaf](x.arena, at), lower
		return false
	})
	return l, bound
}

func (x *keyIndex) search(l *leaf, key []byte) int {
	abbrev := l.abbreviate(key)
	return sort.Search(l.len, func(i int) bool {
		return l.abbrevs[i] > abbrev || l.abbrevs[i] == abbrev && bytes.Compare(x.key(l.entries[i]), key) >= 0
	})
}

// ascend visits the entries from a key on. Visit must not add or remove any.
func (x *keyIndex) ascend(from []byte, visit func(e ref) bool) {
	if x.leaves.Len() == 0 {
		return
	}
	_, bound, skip := x.locate(from)
	x.leaves.Ascend(bound, func(_ string, at ref) bool {
		l := view[leaf](x.arena, at)
		for _, e := range l.entries[skip:l.len] {
			if !visit(e) {
				return false
			}
		}
		skip = 0
		return true
	})
}

func (x *keyIndex) add(e ref) {
	if x.leaves.Len() == 0 {
		x.addLeaf("")
	}
	l, bound := x.leafFor(x.key(e))
	x.insert(l, bound, e)
}

// addAll is quicker than adding entries one by one. It sorts them, so that each search of the
// tree follows much the same path as the last, and fetches each leaf during the next search.
func (x *keyIndex) addAll(entries []ref) {
	if len(entries) == 0 {
		return
	}
	slices.SortFunc(entries, func(a, b ref) int { return bytes.Compare(x.key(a), x.key(b)) })
	if x.leaves.Len() == 0 {
		x.addLeaf("")
	}
	l, bound := x.leafFor(x.key(entries[0]))
	for i, e := range entries[1:] {
		next, nextBound := x.leafFor(x.key(e))
		if next != l {
			prefetch(next)
		}
		if split := x.insert(l, bound, entries[i]); split {
			next, nextBound = x.leafFor(x.key(e))
		}
		l, bound = next, nextBound
	}
	x.insert(l, bound, entries[len(entries)-1])
}

func (x *keyIndex) insert(l *leaf, bound string, e ref) (split bool) {
	key := x.key(e)
	i := x.search(l, key)
	copy(l.abbrevs[i+1:], l.abbrevs[i:l.len])
	copy(l.entries[i+1:], l.entries[i:l.len])
	l.abbrevs[i], l.entries[i] = l.abbreviate(key), e
	if l.len++; l.len < leafEntries {
		return false
	}
	for _, e := range l.entries {
		x.arena.prefetchEntry(e)
	}
	const half = leafEntries / 2
	last, first := x.key(l.entries[half-1]), x.key(l.entries[half])
	middle := string(first[:commonPrefix(last, first)+1])
	right := x.addLeaf(middle)
	l.len, right.len = half, copy(right.entries[:], l.entries[half:])
	x.refit(l, bound)
	x.refit(right, middle)
	return true
}

func (x *keyIndex) addLeaf(bound string) *leaf {
	at := allocate[leaf](x.arena, 0)
	x.leaves.Set(bound, at)
	l := view[leaf](x.arena, at)
	l.len, l.shared = 0, 0
	return l
}

func (x *keyIndex) remove(e ref) {
	l, bound, i := x.locate(x.key(e))
	copy(l.abbrevs[i:], l.abbrevs[i+1:l.len])
	copy(l.entries[i:], l.entries[i+1:l.len])
	if l.len--; l.len > sparseLeaf || l.len%8 != 0 {
		return
	}
	fits := func(other *leaf) bool { return other != nil && (l.len == 0 || l.len+other.len <= leafEntries*3/4) }
	if left, lower := x.neighbour(x.leaves.Descend, bound); fits(left) {
		x.merge(left, lower, bound)
	} else if right, upper := x.neighbour(x.leaves.Ascend, bound); fits(right) {
		x.merge(l, bound, upper)
	}
}

// neighbour returns the leaf beside the one with a bound, or nil.
func (x *keyIndex) neighbour(walk func(string, func(string, ref) bool), bound string) (l *leaf, its string) {
	walk(bound, func(other string, at ref) bool {
		if other != bound {
			l, its = view[leaf](x.arena, at), other
		}
		return l == nil
	})
	return l, its
}

func (x *keyIndex) merge(left *leaf, leftBound, rightBound string) {
	at, _ := x.leaves.Delete(rightBound)
	right := view[leaf](x.arena, at)
	left.len += copy(left.entries[left.len:], right.entries[:right.len])
	x.arena.free(at)
	x.refit(left, leftBound)
}

// refit abbreviates a leaf's keys again, after its bounds have changed.
func (x *keyIndex) refit(l *leaf, bound string) {
	_, upper := x.neighbour(x.leaves.Ascend, bound)
	l.shared = commonPrefix(bound, upper)
	for i, e := range l.entries[:l.len] {
		l.abbrevs[i] = l.abbreviate(x.key(e))
	}
}

func commonPrefix[T string | []byte](a, b T) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
