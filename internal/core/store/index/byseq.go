package index

import (
	"slices"
	"sort"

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
	blocks []block // by number
	order  []blockStart
	spare  []uint32 // numbers of unused blocks
}

// NewBySeq returns an empty index.
func NewBySeq(a *arena.Arena) BySeq { return BySeq{arena: a} }

type block struct {
	cells      arena.Ref
	first      uint64 // no cell in it is earlier, and none in the block before is as late
	used, live int32
}

type blockStart struct {
	first  uint64
	number uint32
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
	if len(x.order) == 0 || x.blocks[x.order[len(x.order)-1].number].used == blockCells {
		x.addBlock(len(x.order), seq)
	}
	x.place(x.order[len(x.order)-1].number, newCell(seq, at))
}

// Insert lists a record whose number was reserved. An earlier record must be listed.
func (x *BySeq) Insert(at arena.Ref) {
	seq := arena.View[Record](x.arena, at).Seq
	i := x.search(seq)
	number := x.order[i].number
	b := &x.blocks[number]
	cells := x.cells(b)[:b.used]
	if cells[len(cells)-1].seq() > seq { // the later records move to a block of their own
		split := sort.Search(len(cells), func(j int) bool { return cells[j].seq() > seq })
		later := x.addBlock(i+1, cells[split].seq())
		x.blocks[number].used = int32(split)
		for _, c := range cells[split:] {
			if c.record != 0 {
				x.place(later, c)
				x.blocks[number].live--
			}
		}
	} else if len(cells) == blockCells {
		number = x.addBlock(i+1, seq)
	}
	x.place(number, newCell(seq, at))
}

// addBlock puts an empty block at a place in the order.
func (x *BySeq) addBlock(i int, first uint64) (number uint32) {
	if len(x.spare) == 0 {
		x.spare, x.blocks = append(x.spare, uint32(len(x.blocks))), append(x.blocks, block{})
	}
	number = x.spare[len(x.spare)-1]
	x.spare = x.spare[:len(x.spare)-1]
	x.blocks[number] = block{cells: arena.Allocate[[blockCells]cell](x.arena, arena.CellsSlot, 0), first: first}
	x.order = slices.Insert(x.order, i, blockStart{first, number})
	return number
}

func (x *BySeq) place(number uint32, c cell) {
	b := &x.blocks[number]
	x.cells(b)[b.used] = c
	arena.View[Record](x.arena, c.record).cell = number*blockCells + uint32(b.used)
	b.used++
	b.live++
}

// Remove forgets a record that is listed.
func (x *BySeq) Remove(r *Record) {
	b := &x.blocks[r.cell/blockCells]
	x.cells(b)[r.cell%blockCells].record = 0
	if b.live--; b.live > sparseBlock || b.live%16 != 0 {
		return
	}
	i := x.search(b.first)
	fits := func(j int) bool { // the last block is left alone, since it is still filling
		return j >= 0 && max(i, j) < len(x.order)-1 && b.live+x.blocks[x.order[j].number].live <= blockCells
	}
	switch {
	case b.live == 0:
		x.drop(i)
	case fits(i - 1):
		x.merge(i - 1)
	case fits(i + 1):
		x.merge(i)
	}
}

// merge packs the blocks at i and i+1 in the order into the first.
func (x *BySeq) merge(i int) {
	into := x.order[i].number
	sources := [2]block{x.blocks[into], x.blocks[x.order[i+1].number]}
	x.blocks[into].used, x.blocks[into].live = 0, 0
	for _, b := range sources {
		for _, c := range x.cells(&b)[:b.used] {
			if c.record != 0 {
				x.place(into, c)
			}
		}
	}
	x.drop(i + 1)
}

func (x *BySeq) drop(i int) {
	number := x.order[i].number
	x.arena.Free(x.blocks[number].cells)
	x.spare, x.order = append(x.spare, number), slices.Delete(x.order, i, i+1)
}

// search returns the place in the order of the block that would hold seq.
func (x *BySeq) search(seq uint64) int {
	return max(sort.Search(len(x.order), func(i int) bool { return x.order[i].first > seq })-1, 0)
}

// Ascend visits the records from seq on. Visit must not add or remove any.
func (x *BySeq) Ascend(seq uint64, visit func(seq uint64, at arena.Ref) bool) {
	for _, start := range x.order[x.search(seq):] {
		b := &x.blocks[start.number]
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
	b := &x.blocks[x.order[x.search(first)].number]
	b.cells = x.arena.Clone(at)
	return true
}

// Replace lists a copy of a record in its place.
func (x *BySeq) Replace(r *Record, with arena.Ref) {
	x.cellOf(r).record = with
}

// PrefetchBlock asks for what Remove reads.
func (x *BySeq) PrefetchBlock(r *Record) { prefetch.Value(&x.blocks[r.cell/blockCells]) }

// PrefetchCell asks for what Remove writes. It reads what PrefetchBlock asked for.
func (x *BySeq) PrefetchCell(r *Record) { prefetch.Value(x.cellOf(r)) }

func (x *BySeq) cellOf(r *Record) *cell {
	return &x.cells(&x.blocks[r.cell/blockCells])[r.cell%blockCells]
}

// Slots is how many of the arena's slots the index itself has.
func (x *BySeq) Slots() int { return len(x.order) }
