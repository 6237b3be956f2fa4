package index

import (
	"sort"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

const (
	blockCells = 256
	// A block with no more records than this is merged with a neighbour that has room.
	sparseBlock = 96
)

// A BySeq lists the records in the order written. Each overwrite removes one from a
// random place, which in a tree costs several cache misses; here a record knows its cell,
// and clearing that is one store that nothing waits for.
type BySeq struct {
	arena  *arena.Arena
	blocks arena.List[block]         // by number; block 0 has no cells, and closes the ring of those in use
	starts btree.Map[uint64, uint32] // their numbers, by first
	spare  uint32                    // an unused block, whose next is another, or 0
}

// NewBySeq returns an empty index.
func NewBySeq(a *arena.Arena) BySeq {
	x := BySeq{arena: a}
	x.blocks.Append(block{})
	return x
}

type block struct {
	first      uint64 // no cell in it is earlier, and none in the block before is as late
	cells      arena.Ref
	prev, next uint32
	used, live int16
}

type cell struct {
	seqLow, seqHigh uint32    // in halves, or it would be padded
	record          arena.Ref // 0 once removed
}

func newCell(seq uint64, record arena.Ref) cell { return cell{uint32(seq), uint32(seq >> 32), record} }

func (c cell) seq() uint64 { return uint64(c.seqHigh)<<32 | uint64(c.seqLow) }

func (x *BySeq) cells(b *block) *[blockCells]cell {
	return arena.View[[blockCells]cell](x.arena, b.cells)
}

// Add lists a record that is newer than all the others.
func (x *BySeq) Add(at arena.Ref) {
	seq := arena.View[Record](x.arena, at).Seq
	last := x.blocks.At(0).prev
	if last == 0 || x.blocks.At(last).used == blockCells {
		last = x.addBlock(last, seq)
	}
	x.place(last, newCell(seq, at))
}

// Insert lists a record whose number was reserved. An earlier record must be listed.
func (x *BySeq) Insert(at arena.Ref) {
	seq := arena.View[Record](x.arena, at).Seq
	number := x.search(seq)
	b := x.blocks.At(number)
	cells := x.cells(b)[:b.used]
	if cells[len(cells)-1].seq() > seq { // the later records move to a block of their own
		split := sort.Search(len(cells), func(j int) bool { return cells[j].seq() > seq })
		later := x.addBlock(number, cells[split].seq())
		x.blocks.At(number).used = int16(split)
		for _, c := range cells[split:] {
			if c.record != 0 {
				x.place(later, c)
				x.blocks.At(number).live--
			}
		}
	} else if len(cells) == blockCells {
		number = x.addBlock(number, seq)
	}
	x.place(number, newCell(seq, at))
}

// addBlock puts an empty block after another.
func (x *BySeq) addBlock(prev uint32, first uint64) (number uint32) {
	if x.spare == 0 {
		x.spare = x.blocks.Append(block{})
	}
	number, x.spare = x.spare, x.blocks.At(x.spare).next
	next := x.blocks.At(prev).next
	cells := arena.Allocate[[blockCells]cell](x.arena, arena.CellsSlot, 0)
	*x.blocks.At(number) = block{cells: cells, first: first, prev: prev, next: next}
	x.blocks.At(prev).next, x.blocks.At(next).prev = number, number
	x.starts.Set(first, number)
	return number
}

func (x *BySeq) place(number uint32, c cell) {
	b := x.blocks.At(number)
	x.cells(b)[b.used] = c
	arena.View[Record](x.arena, c.record).cell = number*blockCells + uint32(b.used)
	b.used++
	b.live++
}

// Remove forgets a record that is listed.
func (x *BySeq) Remove(r *Record) {
	number := r.cell / blockCells
	b := x.blocks.At(number)
	x.cells(b)[r.cell%blockCells].record = 0
	if b.live--; b.live > sparseBlock || b.live%16 != 0 {
		return
	}
	switch {
	case b.live == 0:
		x.drop(number)
	case x.hasRoomForNext(b.prev):
		x.mergeNext(b.prev)
	case x.hasRoomForNext(number):
		x.mergeNext(number)
	}
}

// hasRoomForNext leaves the last block alone, since it is still filling.
func (x *BySeq) hasRoomForNext(number uint32) bool {
	b := x.blocks.At(number)
	next := x.blocks.At(b.next)
	return number != 0 && b.next != 0 && next.next != 0 && b.live+next.live <= blockCells
}

// mergeNext packs a block and the next into the first.
func (x *BySeq) mergeNext(into uint32) {
	next := x.blocks.At(into).next
	sources := [2]block{*x.blocks.At(into), *x.blocks.At(next)}
	x.blocks.At(into).used, x.blocks.At(into).live = 0, 0
	for _, b := range sources {
		for _, c := range x.cells(&b)[:b.used] {
			if c.record != 0 {
				x.place(into, c)
			}
		}
	}
	x.drop(next)
}

func (x *BySeq) drop(number uint32) {
	b := x.blocks.At(number)
	x.arena.Free(b.cells)
	x.starts.Delete(b.first)
	x.blocks.At(b.prev).next, x.blocks.At(b.next).prev = b.next, b.prev
	b.next, x.spare = x.spare, number
}

// search returns the block that would hold seq, or 0 if there are none.
func (x *BySeq) search(seq uint64) (number uint32) {
	ends := x.blocks.At(0)
	if seq >= x.blocks.At(ends.prev).first {
		return ends.prev
	}
	number = ends.next
	x.starts.Descend(seq, func(_ uint64, found uint32) bool {
		number = found
		return false
	})
	return number
}

// Ascend visits the records from seq on. Visit must not add or remove any.
func (x *BySeq) Ascend(seq uint64, visit func(seq uint64, at arena.Ref) bool) {
	for number := x.search(seq); number != 0; number = x.blocks.At(number).next {
		b := x.blocks.At(number)
		cells := x.cells(b)[:b.used]
		if seq > b.first {
			if guess := seq - b.first; guess < uint64(len(cells)) && cells[guess].seq() == seq {
				cells = cells[guess:] // recent blocks have no holes
			} else {
				cells = cells[sort.Search(len(cells), func(i int) bool { return cells[i].seq() >= seq }):]
			}
		}
		for _, c := range cells {
			if c.record != 0 && !visit(c.seq(), c.record) {
				return
			}
		}
	}
}

// Get finds a record by its number.
func (x *BySeq) Get(seq uint64) (at arena.Ref, ok bool) {
	x.Ascend(seq, func(found uint64, r arena.Ref) bool {
		at, ok = r, found == seq
		return false
	})
	return at, ok
}

// MoveBlock copies a slot of kind CellsSlot, and uses the copy from now on.
func (x *BySeq) MoveBlock(at arena.Ref) (moved bool) {
	first := arena.View[[blockCells]cell](x.arena, at)[0].seq()
	b := x.blocks.At(x.search(first))
	b.cells = x.arena.Clone(at)
	return true
}

// Replace lists a copy of a record in its place.
func (x *BySeq) Replace(r *Record, with arena.Ref) {
	x.cellOf(r).record = with
}

// PrefetchBlock asks for what Remove reads.
func (x *BySeq) PrefetchBlock(r *Record) { prefetch.Value(x.blocks.At(r.cell / blockCells)) }

// PrefetchCell asks for what Remove writes. It reads what PrefetchBlock asked for.
func (x *BySeq) PrefetchCell(r *Record) { prefetch.Value(x.cellOf(r)) }

func (x *BySeq) cellOf(r *Record) *cell {
	return &x.cells(x.blocks.At(r.cell / blockCells))[r.cell%blockCells]
}

// Slots is how many of the arena's slots the index itself has.
func (x *BySeq) Slots() int { return x.starts.Len() }
