package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

const (
	LeafEntries = 126 // fewer than a slotSet has bits
	// A leaf with no more entries than this is merged with a neighbour that has room.
	sparseLeaf = 32
	// shortBound is the length up to which a bound may outlive the keys that it was cut from.
	shortBound = 256
)

// A ByKey lists the entries in key order. A B-tree of bare refs would fetch a key from a
// cold part of memory for each comparison. So the directory, which is small enough to stay in the
// cache, leads only to a leaf, and the leaf has the telling bytes of each of its keys.
//
// It also knows which keys are live, so that work on the present state never depends on how many
// deleted keys this replica still remembers.
type ByKey struct {
	arena  *arena.Arena
	hashes *ByHash
	leaves directory
	// recent is where SetLive last was. Keys are often deleted in order, so it tries the next place first.
	recent KeyPlace
}

// NewByKey returns an empty index. Each entry must be added to hashes first, by which its key is checked for damage.
func NewByKey(a *arena.Arena, hashes *ByHash) ByKey { return ByKey{arena: a, hashes: hashes} }

type leaf struct {
	len     int
	shared  int                 // length of the prefix common to the leaf's bounds, and so to its keys
	abbrevs [LeafEntries]uint64 // the next eight bytes of each key
	entries [LeafEntries]arena.Ref
}

// A KeyPlace locates an entry, or the end of a leaf, until an entry is added or removed.
type KeyPlace struct {
	leafPlace
	slot int
}

// A slotSet has a bit for each slot of a leaf.
type slotSet struct{ low, high uint64 }

func (s slotSet) count() int { return bits.OnesCount64(s.low) + bits.OnesCount64(s.high) }

func (s slotSet) with(t slotSet) slotSet { return slotSet{s.low | t.low, s.high | t.high} }

// up adds n to each slot's number.
func (s slotSet) up(n int) slotSet {
	if n >= 64 {
		return slotSet{0, s.low << (n - 64)}
	}
	return slotSet{s.low << n, s.high<<n | s.low>>(64-n)}
}

// down drops the first n slots, and takes n from the numbers of the others.
func (s slotSet) down(n int) slotSet {
	if n >= 64 {
		return slotSet{s.high >> (n - 64), 0}
	}
	return slotSet{s.low>>n | s.high<<(64-n), s.high >> n}
}

func (s slotSet) without(t slotSet) slotSet { return slotSet{s.low &^ t.low, s.high &^ t.high} }

// before keeps the first n slots.
func (s slotSet) before(n int) slotSet { return s.up(128 - n).down(128 - n) }

// next returns the first slot in the set from i on, or a number beyond any leaf's end.
func (s slotSet) next(i int) int {
	s = s.down(i)
	if s.low != 0 {
		return i + bits.TrailingZeros64(s.low)
	}
	return i + 64 + bits.TrailingZeros64(s.high)
}

func (l *leaf) abbreviate(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key[l.shared:])
	return binary.BigEndian.Uint64(padded[:])
}

func (x *ByKey) key(e arena.Ref) []byte { return arena.View[Entry](x.arena, e).Key() }

func (x *ByKey) leaf(p leafPlace) *leaf { return arena.View[leaf](x.arena, x.leaves.link(p).at) }

func (x *ByKey) live(p leafPlace) slotSet { return x.leaves.link(p).live }

func (x *ByKey) empty() bool { return len(x.leaves.branches) == 0 }

// locate returns the first place in a key's leaf that is not before the key. The index must have a leaf.
func (x *ByKey) locate(key []byte) KeyPlace {
	p := x.leaves.find(key)
	return KeyPlace{p, x.search(x.leaf(p), key)}
}

// locateEnd is locate for the end of an etcd key range, where a single zero stands for no end.
func (x *ByKey) locateEnd(end []byte) KeyPlace {
	if !Unbounded(end) {
		return x.locate(end)
	}
	last, _ := x.leaves.previous(leafPlace{branch: len(x.leaves.branches)})
	return KeyPlace{last, x.leaf(last).len}
}

// Unbounded reports whether the end of an etcd key range stands for no end.
func Unbounded(end []byte) bool { return len(end) == 1 && end[0] == 0 }

func (x *ByKey) search(l *leaf, key []byte) int {
	abbrev := l.abbreviate(key)
	slot := sort.Search(l.len, func(i int) bool {
		return l.abbrevs[i] > abbrev || l.abbrevs[i] == abbrev && bytes.Compare(x.key(l.entries[i]), key) >= 0
	})
	// A damaged key that misleads a bisection always ends up beside its result.
	for i := max(slot-1, 0); i < min(slot+1, l.len); i++ {
		if l.abbrevs[i] == abbrev {
			x.hashes.Check(l.entries[i])
		}
	}
	return slot
}

// Ascend visits the entries from a key on. Visit must not add or remove any.
func (x *ByKey) Ascend(from []byte, visit func(e arena.Ref) bool) {
	if x.empty() {
		return
	}
	start := x.locate(from)
	skip := start.slot
	for p, ok := start.leafPlace, true; ok; p, ok = x.leaves.next(p) {
		l := x.leaf(p)
		for _, e := range l.entries[skip:l.len] {
			if !visit(e) {
				return
			}
		}
		skip = 0
	}
}

// AscendLive visits the live entries of a range. Visit may delete keys, but must not add or remove entries.
func (x *ByKey) AscendLive(from, end []byte, visit func(e arena.Ref) bool) {
	if x.empty() || !Unbounded(end) && bytes.Compare(from, end) >= 0 {
		return
	}
	start, stop := x.locate(from), x.locateEnd(end)
	skip := start.slot
	for p, ok := start.leafPlace, true; ok && !stop.before(p); p, ok = x.leaves.nextLive(p) {
		l, live := x.leaf(p), x.live(p)
		slots := l.len
		if p == stop.leafPlace {
			slots = stop.slot
		}
		for i := live.next(skip); i < slots; i = live.next(i + 1) {
			if !visit(l.entries[i]) {
				return
			}
		}
		if p == stop.leafPlace {
			return
		}
		skip = 0
	}
}

// CountLive counts the live entries of a range without visiting them.
func (x *ByKey) CountLive(from, end []byte) int {
	if x.empty() || !Unbounded(end) && bytes.Compare(from, end) >= 0 {
		return 0
	}
	start, stop := x.locate(from), x.locateEnd(end)
	return x.leaves.liveBetween(start.leafPlace, stop.leafPlace) -
		x.live(start.leafPlace).before(start.slot).count() +
		x.live(stop.leafPlace).before(stop.slot).count()
}

// ClearLive notes that every key of a range, which has a live one, has been deleted, and lacks its marker.
func (x *ByKey) ClearLive(from, end []byte) {
	start, stop := x.locate(from), x.locateEnd(end)
	for p, ok := start.leafPlace, true; ok && !stop.before(p); p, ok = x.leaves.nextLive(p) {
		var kept slotSet
		if p == start.leafPlace {
			kept = x.live(p).before(start.slot)
		}
		if p == stop.leafPlace {
			kept = kept.with(x.live(p).down(stop.slot).up(stop.slot))
		}
		link := x.leaves.link(p)
		link.hidden = link.hidden.with(x.live(p).without(kept))
		x.leaves.setLive(p, kept)
	}
}

// AppendHidden fills places with those that ClearLive has noted, from a key on. It passes over the
// keys that were deleted before, of which there may be any number.
func (x *ByKey) AppendHidden(places []KeyPlace, from []byte) []KeyPlace {
	start := x.locate(from)
	skip := start.slot
	for p, ok := start.leafPlace, true; ok; p, ok = x.leaves.next(p) {
		hidden := x.leaves.link(p).hidden
		for i := hidden.next(skip); i < LeafEntries; i = hidden.next(i + 1) {
			if places = append(places, KeyPlace{p, i}); len(places) == cap(places) {
				return places
			}
		}
		skip = 0
	}
	return places
}

// EntryAt returns the entry at a place.
func (x *ByKey) EntryAt(p KeyPlace) arena.Ref { return x.leaf(p.leafPlace).entries[p.slot] }

// ClearHidden notes that a key lacks no marker.
func (x *ByKey) ClearHidden(p KeyPlace) {
	link := x.leaves.link(p.leafPlace)
	link.hidden = link.hidden.without(slotSet{low: 1}.up(p.slot))
}

// SetLive notes that a key has been deleted, or created again. It ignores an entry that has yet to be added.
func (x *ByKey) SetLive(e arena.Ref, live bool) {
	p := x.recent
	p.slot++
	if !x.holds(p, e) {
		if x.empty() {
			return
		}
		p = x.locate(x.key(e))
		if !x.holds(p, e) {
			return
		}
	}
	x.recent = p
	bit := slotSet{low: 1}.up(p.slot)
	if live {
		x.leaves.setLive(p.leafPlace, x.live(p.leafPlace).with(bit))
	} else {
		x.leaves.setLive(p.leafPlace, x.live(p.leafPlace).without(bit))
	}
}

func (x *ByKey) holds(p KeyPlace, e arena.Ref) bool {
	if !x.leaves.has(p.leafPlace) {
		return false
	}
	l := x.leaf(p.leafPlace)
	return p.slot < l.len && l.entries[p.slot] == e
}

// Add lists an entry. One that has no record yet counts as live.
func (x *ByKey) Add(e arena.Ref) {
	x.ensureLeaf()
	x.insert(x.leaves.find(x.key(e)), e)
}

// AddAll is quicker than adding entries one by one. It sorts them, so that each search of the
// directory follows much the same path as the last, and fetches each leaf during the next search.
func (x *ByKey) AddAll(entries []arena.Ref) {
	if len(entries) == 0 {
		return
	}
	slices.SortFunc(entries, func(a, b arena.Ref) int { return bytes.Compare(x.key(a), x.key(b)) })
	x.ensureLeaf()
	p := x.leaves.find(x.key(entries[0]))
	for i, e := range entries[1:] {
		next := x.leaves.find(x.key(e))
		if next != p {
			prefetch.Value(x.leaf(next))
		}
		split := x.insert(p, entries[i])
		if split {
			next = x.leaves.find(x.key(e))
		}
		p = next
	}
	x.insert(p, entries[len(entries)-1])
}

func (x *ByKey) insert(p leafPlace, e arena.Ref) (split bool) {
	l, key := x.leaf(p), x.key(e)
	i := x.search(l, key)
	copy(l.abbrevs[i+1:], l.abbrevs[i:l.len])
	copy(l.entries[i+1:], l.entries[i:l.len])
	l.abbrevs[i], l.entries[i] = l.abbreviate(key), e
	rest := x.live(p).down(i).up(1)
	if head := arena.View[Entry](x.arena, e).Head; head == 0 || !arena.View[Record](x.arena, head).Deleted() {
		rest.low |= 1
	}
	x.leaves.setLive(p, x.live(p).before(i).with(rest.up(i)))
	if hidden := &x.leaves.link(p).hidden; *hidden != (slotSet{}) {
		*hidden = hidden.before(i).with(hidden.down(i).up(i + 1))
	}
	l.len++
	x.shortenBound(p)
	if l.len < LeafEntries {
		return false
	}
	x.split(p)
	return true
}

func (x *ByKey) split(p leafPlace) {
	l := x.leaf(p)
	for _, e := range l.entries {
		PrefetchEntry(x.arena, e)
	}
	const half = LeafEntries / 2
	middle := x.boundBetween(l.entries[half-1], l.entries[half])
	at := x.newLeaf()
	right := arena.View[leaf](x.arena, at)
	l.len, right.len = half, copy(right.entries[:], l.entries[half:])
	x.refit(l, x.leaves.link(p).bound, middle)
	x.refit(right, middle, x.upperBound(p))
	link := x.leaves.link(p)
	added := leafLink{bound: middle, at: at, live: link.live.down(half), hidden: link.hidden.down(half)}
	link.live, link.hidden = link.live.before(half), link.hidden.before(half)
	x.leaves.insertAfter(p, added)
}

// boundBetween returns the shortest bound that parts two neighbours.
func (x *ByKey) boundBetween(last, first arena.Ref) string {
	return string(x.key(first)[:commonPrefix(x.key(last), x.key(first))+1])
}

// shortenBound keeps a leaf's bound no longer than its first key. Bounds are copies, so long ones
// would otherwise stay in memory after their keys had gone.
func (x *ByKey) shortenBound(p leafPlace) {
	l, length := x.leaf(p), len(x.leaves.link(p).bound)
	if length <= shortBound || l.len == 0 || length <= len(x.key(l.entries[0])) {
		return
	}
	before, _ := x.leaves.previous(p)
	left := x.leaf(before)
	bound := x.boundBetween(left.entries[left.len-1], l.entries[0])
	x.leaves.setBound(p, bound)
	x.refit(left, x.leaves.link(before).bound, bound)
	x.refit(l, bound, x.upperBound(p))
}

func (x *ByKey) ensureLeaf() {
	if x.empty() {
		x.leaves.branches = []indexBranch{{leaves: []leafLink{{at: x.newLeaf()}}}}
	}
}

func (x *ByKey) newLeaf() arena.Ref {
	at := arena.Allocate[leaf](x.arena, arena.LeafSlot, 0)
	l := arena.View[leaf](x.arena, at)
	l.len, l.shared = 0, 0
	return at
}

// Remove forgets an entry that is listed, or that waits for Build.
func (x *ByKey) Remove(e arena.Ref) {
	if x.empty() {
		return
	}
	found := x.locate(x.key(e))
	p, i := found.leafPlace, found.slot
	l := x.leaf(p)
	copy(l.abbrevs[i:], l.abbrevs[i+1:l.len])
	copy(l.entries[i:], l.entries[i+1:l.len])
	x.leaves.setLive(p, x.live(p).before(i).with(x.live(p).down(i+1).up(i)))
	if hidden := &x.leaves.link(p).hidden; *hidden != (slotSet{}) {
		*hidden = hidden.before(i).with(hidden.down(i + 1).up(i))
	}
	l.len--
	x.shortenBound(p)
	if l.len > sparseLeaf || l.len%8 != 0 {
		return
	}
	fits := func(other leafPlace) bool { return l.len == 0 || l.len+x.leaf(other).len <= LeafEntries*3/4 }
	if left, ok := x.leaves.previous(p); ok && fits(left) {
		x.merge(left, p)
	} else if right, ok := x.leaves.next(p); ok && fits(right) {
		x.merge(p, right)
	}
}

func (x *ByKey) merge(into, from leafPlace) {
	left, right := x.leaf(into), x.leaf(from)
	x.leaves.setLive(into, x.live(into).with(x.live(from).up(left.len)))
	x.leaves.link(into).hidden = x.leaves.link(into).hidden.with(x.leaves.link(from).hidden.up(left.len))
	left.len += copy(left.entries[left.len:], right.entries[:right.len])
	x.refit(left, x.leaves.link(into).bound, x.upperBound(from))
	x.arena.Free(x.leaves.link(from).at)
	x.leaves.remove(from)
}

// upperBound is the bound of the next leaf, or "" if there is none.
func (x *ByKey) upperBound(p leafPlace) string {
	next, ok := x.leaves.next(p)
	if !ok {
		return ""
	}
	return x.leaves.link(next).bound
}

// refit abbreviates a leaf's keys again, after its bounds have changed.
func (x *ByKey) refit(l *leaf, lower, upper string) {
	l.shared = commonPrefix(lower, upper)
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

// Replace puts a copy of an entry in its place.
func (x *ByKey) Replace(old, with arena.Ref) {
	if x.empty() {
		return
	}
	p := x.locate(x.key(old))
	x.leaf(p.leafPlace).entries[p.slot] = with
}

// MoveLeaf copies a slot of kind LeafSlot, and uses the copy from now on.
func (x *ByKey) MoveLeaf(at arena.Ref) (moved bool) {
	l := arena.View[leaf](x.arena, at)
	if l.len == 0 {
		return false
	}
	x.leaves.link(x.leaves.find(x.key(l.entries[0]))).at = x.arena.Clone(at)
	return true
}

// Slots is how many of the arena's slots the index itself has.
func (x *ByKey) Slots() int { return x.leaves.Len() }

// LongBounds is what unusually long keys add to the directory's size. It takes constant time.
func (x *ByKey) LongBounds() int64 { return x.leaves.longBounds }

// BoundBytes visits the whole directory, and adds up the keys that it has copied.
func (x *ByKey) BoundBytes() (n int) {
	for _, b := range x.leaves.branches {
		for _, l := range b.leaves {
			n += len(l.bound)
		}
		n += len(b.bound) - len(b.leaves[0].bound)
	}
	return n
}
