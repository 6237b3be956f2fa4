package store

import (
	"slices"
	"sort"

	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

const (
	blockCells = 256
	// A block with no more records than this is merged with a neighbour that has room.
	sparseBlock = 96
)

// A seqIndex lists the records in the order written. Each overwrite removes one from a
// random place, which in a tree costs several cache misses; here a record knows its cell,
// and clearing that is one store that nothing waits for.
type seqIndex struct {
	arena  *arena.Arena
	blocks []block // by number
	order  []blockStart
	spare  []uint32 // numbers of unused blocks
}

type block struct {
	cells      ref
	first      uint64 // no cell in it is earlier, and none in the block before is as late
	used, live int32
}

type blockStart struct {
	first  uint64
	number uint32
}

type cell struct {
	seq    uint64
	record ref // 0 once removed
}

func (x *seqIndex) cells(b *block) *[blockCells]cell {
	return arena.View[[blockCells]cell](x.arena, b.cells)
}

// add lists a record that is newer than all the others.
func (x *seqIndex) add(at ref) {
	seq := arena.View[record](x.arena, at).seq
	if len(x.order) == 0 || x.blocks[x.order[len(x.order)-1].number].used == blockCells {
		x.addBlock(len(x.order), seq)
	}
	x.place(x.order[len(x.order)-1].number, cell{seq, at})
}

// insert lists a record whose number was reserved. An earlier record must be listed.
func (x *seqIndex) insert(at ref) {
	seq := arena.View[record](x.arena, at).seq
	i := x.search(seq)
	number := x.order[i].number
	b := &x.blocks[number]
	cells := x.cells(b)[:b.used]
	if cells[len(cells)-1].seq > seq { // the later records move to a block of their own
		split := sort.Search(len(cells), func(j int) bool { return cells[j].seq > seq })
		later := x.addBlock(i+1, cells[split].seq)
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
	x.place(number, cell{seq, at})
}

// addBlock puts an empty block at a place in the order.
func (x *seqIndex) addBlock(i int, first uint64) (number uint32) {
	if len(x.spare) == 0 {
		x.spare, x.blocks = append(x.spare, uint32(len(x.blocks))), append(x.blocks, block{})
	}
	number = x.spare[len(x.spare)-1]
	x.spare = x.spare[:len(x.spare)-1]
	x.blocks[number] = block{cells: arena.Allocate[[blockCells]cell](x.arena, arena.CellsSlot, 0), first: first}
	x.order = slices.Insert(x.order, i, blockStart{first, number})
	return number
}

func (x *seqIndex) place(number uint32, c cell) {
	b := &x.blocks[number]
	x.cells(b)[b.used] = c
	arena.View[record](x.arena, c.record).cell = number*blockCells + uint32(b.used)
	b.used++
	b.live++
}

func (x *seqIndex) remove(r *record) {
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
func (x *seqIndex) merge(i int) {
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

func (x *seqIndex) drop(i int) {
	number := x.order[i].number
	x.arena.Free(x.blocks[number].cells)
	x.spare, x.order = append(x.spare, number), slices.Delete(x.order, i, i+1)
}

// search returns the place in the order of the block that would hold seq.
func (x *seqIndex) search(seq uint64) int {
	return max(sort.Search(len(x.order), func(i int) bool { return x.order[i].first > seq })-1, 0)
}

// ascend visits the records from seq on. Visit must not add or remove any.
func (x *seqIndex) ascend(seq uint64, visit func(seq uint64, at ref) bool) {
	for _, start := range x.order[x.search(seq):] {
		b := &x.blocks[start.number]
		cells := x.cells(b)[:b.used]
		if seq > b.first {
			if guess := seq - b.first; guess < uint64(len(cells)) && cells[guess].seq == seq {
				cells = cells[guess:] // recent blocks have no holes
			} else {
				cells = cells[sort.Search(len(cells), func(i int) bool { return cells[i].seq >= seq }):]
			}
		}
		for _, c := range cells {
			if c.record != 0 && !visit(c.seq, c.record) {
				return
			}
		}
	}
}

func (x *seqIndex) get(seq uint64) (at ref, ok bool) {
	x.ascend(seq, func(found uint64, r ref) bool {
		at, ok = r, found == seq
		return false
	})
	return at, ok
}
