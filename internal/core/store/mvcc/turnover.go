// Package mvcc has what the store knows of its past beside the records themselves: how many keys a range
// had at a revision (Turnover), and which revisions are still wanted (Retention).
//
// All of it is local. It differs between replicas, is in no export, and changes no command's result.
package mvcc

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

const (
	// blockChanges is how many positions of the history one block covers.
	blockChanges = 4096
	// maxBlockKeyBytes bounds the work of sorting a block, which is done in one step.
	maxBlockKeyBytes = 4 << 20

	// Budgets are in visits to a key. These express other work in the same unit.
	recordsAVisit  = 4
	flipsAVisit    = 16
	keyBytesAVisit = 1024
	visitsASearch  = 4
)

// A Turnover counts the keys that a range has gained between two positions of the history. With the
// index's count of the present, that gives the count at a past revision without a visit to any key.
//
// It copies the creations and deletions out of the history when a count first needs them, in blocks that
// it sorts by key. So a write costs nothing here, each change is read once however many ranges and
// revisions are counted, and from then on a whole block costs two binary searches.
//
// Invariants:
//   - A block has every flip before its next position whose record was held when it was read. Records
//     are freed oldest first, so it lacks none that a count may still ask for.
//   - Blocks refer to nothing in the arena, and any of them may be dropped at any time.
type Turnover struct {
	arena   *arena.Arena
	records *index.BySeq

	blocks btree.Map[uint64, *block] // by first position
	bytes  int64
}

// NewTurnover returns one for a history. It must be replaced when that history is.
func NewTurnover(a *arena.Arena, records *index.BySeq) *Turnover {
	return &Turnover{arena: a, records: records}
}

// A flip is the creation or the deletion of a key.
type flip struct {
	keyFrom, keyTo uint32 // in block.keys
	offset         uint16 // of its position, within the block
	gain           int16  // 1 or -1
	gainBefore     int16  // of the flips before it, once the block is sorted
}

type block struct {
	next   uint64 // the first position that has not been read
	keys   []byte
	flips  []flip
	sorted bool // by key, or else they are in the order of their positions
	gain   int16
}

func (b *block) key(f flip) []byte { return b.keys[f.keyFrom:f.keyTo] }

func (b *block) size() int64 {
	return int64(unsafe.Sizeof(*b)) + int64(cap(b.keys)) + int64(cap(b.flips))*int64(unsafe.Sizeof(flip{}))
}

// A Count is the question of how many more keys were created than deleted in an etcd key range, by the
// changes from position From to just before To. None of those may have been freed, and no change
// before To, however old, may be waiting to be written.
type Count struct {
	Key, End []byte
	From, To uint64
	Gain     int64 // of the changes that From has passed
}

func (c *Count) covers(key []byte) bool {
	return bytes.Compare(key, c.Key) >= 0 && (index.Unbounded(c.End) || bytes.Compare(key, c.End) < 0)
}

// Advance works on a count until it is done, or the budget is spent. The blocks are kept to about
// limitBytes: older ones make room, and changes that still do not fit are read again by each count.
func (t *Turnover) Advance(c *Count, limitBytes int64, budget *int) (done bool) {
	for c.From < c.To && *budget > 0 {
		first := c.From - c.From%blockChanges
		end := min(first+blockChanges, c.To)
		for t.bytes > limitBytes && t.dropOldest(first) {
			*budget--
		}
		b := t.blockAt(first)
		switch {
		case b.next >= end:
			b.count(c, first, end, budget)
		case t.bytes <= limitBytes && len(b.keys) <= maxBlockKeyBytes:
			t.bytes -= b.size()
			t.read(b, end, budget)
			t.bytes += b.size()
		default:
			unkept := block{next: c.From}
			t.read(&unkept, end, budget)
			unkept.count(c, first, unkept.next, budget)
		}
	}
	return c.From >= c.To
}

func (t *Turnover) blockAt(first uint64) *block {
	b, found := t.blocks.Get(first)
	if !found {
		b = &block{next: first}
		t.blocks.Set(first, b)
		t.bytes += b.size()
	}
	return b
}

// read adds a few more of the changes before a position to a block.
func (t *Turnover) read(b *block, end uint64, budget *int) {
	var window [prefetch.Window]arena.Ref
	held := window[:0]
	from := b.next
	b.next = min(end, from+prefetch.Window)
	t.records.Ascend(from, func(position uint64, at arena.Ref) bool {
		if position >= b.next {
			return false
		}
		index.PrefetchRecord(t.arena, at)
		held = append(held, at)
		return true
	})
	*budget -= 1 + len(held)/recordsAVisit
	flipped := held[:0]
	for _, at := range held {
		if r := arena.View[index.Record](t.arena, at); r.Version <= 1 {
			index.PrefetchEntry(t.arena, r.Entry)
			flipped = append(flipped, at)
		}
	}
	for _, at := range flipped {
		r := arena.View[index.Record](t.arena, at)
		key := arena.View[index.Entry](t.arena, r.Entry).Key()
		b.add(r, key)
		*budget -= len(key) / keyBytesAVisit
		if *budget <= 0 {
			b.next = r.Seq + 1
			return
		}
	}
}

func (b *block) add(r *index.Record, key []byte) {
	f := flip{keyFrom: uint32(len(b.keys)), keyTo: uint32(len(b.keys) + len(key)), offset: uint16(r.Seq % blockChanges), gain: 1}
	if r.Deleted() {
		f.gain = -1
	}
	b.keys = append(b.keys, key...)
	b.flips = append(b.flips, f)
}

// count takes c as far as a position that the block has read.
func (b *block) count(c *Count, first, end uint64, budget *int) {
	if whole := end-c.From == blockChanges; whole {
		b.sort(budget)
		c.Gain += int64(b.gainWithin(c.Key, c.End))
		*budget -= visitsASearch
	} else {
		for _, f := range b.flips {
			if position := first + uint64(f.offset); c.From <= position && position < end && c.covers(b.key(f)) {
				c.Gain += int64(f.gain)
			}
		}
		*budget -= 1 + len(b.flips)/flipsAVisit
	}
	c.From = end
}

// sort is for a block that has read all of its changes.
func (b *block) sort(budget *int) {
	if b.sorted {
		return
	}
	slices.SortFunc(b.flips, func(x, y flip) int { return bytes.Compare(b.key(x), b.key(y)) })
	for i := range b.flips {
		b.flips[i].gainBefore = b.gain
		b.gain += b.flips[i].gain
	}
	b.sorted = true
	*budget -= len(b.flips)
}

func (b *block) gainWithin(key, end []byte) int16 {
	if index.Unbounded(end) {
		return b.gain - b.gainBefore(key)
	}
	return b.gainBefore(end) - b.gainBefore(key)
}

func (b *block) gainBefore(key []byte) int16 {
	i := sort.Search(len(b.flips), func(i int) bool { return bytes.Compare(b.key(b.flips[i]), key) >= 0 })
	if i == len(b.flips) {
		return b.gain
	}
	return b.flips[i].gainBefore
}

// Forget drops the blocks that end before a position.
func (t *Turnover) Forget(before uint64) {
	for t.dropOldest(before) {
	}
}

func (t *Turnover) dropOldest(before uint64) (dropped bool) {
	first, b, found := t.blocks.Min()
	if !found || first+blockChanges > before {
		return false
	}
	t.blocks.Delete(first)
	t.bytes -= b.size()
	return true
}

// Bytes is the memory of the blocks, which is on the Go heap.
func (t *Turnover) Bytes() int64 { return t.bytes }
