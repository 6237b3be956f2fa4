package store

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// This file keeps the arena's resident size within its limit, whatever was freed in whatever order.
//
// Below the limit nothing is done, since touching memory again costs more than keeping it. Above it,
// a pass goes through the pages: it returns what is unused to the system, and moves the contents of
// sparse pages elsewhere so that those can be returned too. None of this can be seen in any result.

const (
	// maxMovedVersions bounds the work of moving one entry, to which each of its records refers. A key
	// with more versions stays where it is. The history is too small to hold many such keys.
	maxMovedVersions = 16 << 10
	// moveCost and releaseCost express work in records, as does one for each bytesPerVisit copied.
	moveCost    = 2
	releaseCost = 128
)

// MemoryLimits bound one replica's memory. They change no command's result. Zero is no limit, or for
// HeldBytes the greater of 64 MiB and twice the history's.
type MemoryLimits struct {
	// ArenaBytes is the resident size beyond which free memory is returned to the system.
	ArenaBytes int64
	// SlackBytes is how far the arena may pass that: by regions that are mapped ahead, by free space
	// that is not worth a pass, and by copies of what has been moved.
	SlackBytes int64
	// HeldBytes is how much compacted history is kept for slow readings and watchers.
	HeldBytes int64
}

// LimitMemory sets the limits, which outlast a Reset.
func (s *Store) LimitMemory(l MemoryLimits) {
	s.limits = l
	s.table.arena.LimitRegions(int(l.SlackBytes / 4))
}

// OverflowTo keeps what the store has beyond so many bytes elsewhere. Tidy brings it back when all fits.
func (s *Store) OverflowTo(to arena.Overflow, beyondBytes int64) {
	s.table.arena.OverflowTo(to, int(beyondBytes))
}

// ResidentBytes is the most memory that the store can have resident outside the Go heap.
func (s *Store) ResidentBytes() int64 {
	return int64(s.table.arena.Resident() + s.table.arena.Ahead())
}

// A defragmenter is the state of a pass.
type defragmenter struct {
	of *Store
	*table

	page      uint32 // the one being looked at; pages are taken from the last, and 0 ends the pass
	offset    uint32 // in it, of the next slot to move
	freedThen int64  // arena.Freed() when the last pass began

	// A reading holds refs from one step to the next. So the slots that were moved stay as they are
	// until the readings that were under way have ended.
	stale      []ref
	staleBytes int64
	drained    []uint32 // the pages that they are in
	readers    []*Reading
	freeing    bool
}

// step does about budget records' worth of a pass, and reports whether there is more to do now.
func (d *defragmenter) step(budget int) (more bool) {
	a := &d.arena
	if d.page == 0 && len(d.drained) == 0 && !d.beginPass() {
		return false
	}
	for budget > 0 {
		inPage := d.page != 0 && a.Page(d.page).Draining
		copiedEnough := d.page == 0 || len(d.of.readings) == 0 || d.staleBytes > d.of.limits.SlackBytes/4
		switch {
		case inPage:
			budget -= d.drainPage(budget)
		case len(d.drained) > 0 && (d.freeing || copiedEnough):
			d.freeing = true
			d.readers = slices.DeleteFunc(d.readers, func(r *Reading) bool { return r.done })
			if len(d.readers) > 0 {
				return false
			}
			budget -= d.freeStale(budget)
		case d.page == 0:
			return false
		case a.ReleaseEmpty():
			budget -= releaseCost
		default:
			budget -= d.visitPage()
		}
	}
	return true
}

func (d *defragmenter) wastedBytes() int64 {
	return int64(d.arena.Resident() - d.arena.Used())
}

// beginPass starts a pass if one is needed. Some memory must have been freed since the last, or one
// that could move nothing would be repeated for ever.
func (d *defragmenter) beginPass() bool {
	a, l := &d.arena, &d.of.limits
	if l.ArenaBytes == 0 || int64(a.Resident()) <= l.ArenaBytes || d.wastedBytes() <= l.SlackBytes/4 {
		return false
	}
	if a.Freed()-d.freedThen < l.SlackBytes/16 {
		return false
	}
	d.page, d.freedThen = uint32(a.Pages()-1), a.Freed()
	return true
}

// visitPage begins to drain the present page if it is at least half as sparse as the average.
func (d *defragmenter) visitPage() (cost int) {
	a := &d.arena
	if d.wastedBytes() <= d.of.limits.SlackBytes/8 {
		d.page = 0
		return 1
	}
	p := a.Page(d.page)
	holes := p.Extent - p.Slots*p.SlotBytes
	if holes > 0 && p.Kind != arena.FixedSlot &&
		float64(holes)/float64(p.Extent) >= float64(d.wastedBytes())/float64(a.Resident())/2 {
		a.BeginDrain(d.page)
		d.offset = 0
		d.drained = append(d.drained, d.page)
		return 1
	}
	cost = 1
	if a.ReleaseTail(d.page) {
		cost = releaseCost
	}
	d.page--
	return cost
}

// drainPage copies some of the present page's slots to other pages.
func (d *defragmenter) drainPage(budget int) (cost int) {
	a := &d.arena
	p := a.Page(d.page)
	free := a.FreeSlots(d.page)
	for ; d.offset < p.Extent && cost < budget; d.offset += p.SlotBytes {
		if free[d.offset/p.SlotBytes] {
			continue
		}
		at := a.RefAt(d.page, d.offset)
		moved, visited := d.move(p.Kind, at)
		cost += moveCost + visited
		if moved {
			cost += int(p.SlotBytes) / bytesPerVisit
			d.stale = append(d.stale, at)
			d.staleBytes += int64(p.SlotBytes)
		}
	}
	d.readers = append(d.readers[:0], d.of.readings...)
	if d.offset >= p.Extent {
		d.page--
	}
	return cost + 1 + len(free)/64
}

// freeStale frees slots that have been moved. After the last, their pages are empty or in use again.
func (d *defragmenter) freeStale(budget int) (cost int) {
	a := &d.arena
	freedBefore := a.Freed()
	for ; len(d.stale) > 0 && cost < budget; cost++ {
		a.Free(d.stale[len(d.stale)-1])
		d.stale = d.stale[:len(d.stale)-1]
	}
	// What a pass frees is no reason for another, or two sparse pages could trade their contents for ever.
	d.freedThen += a.Freed() - freedBefore
	for len(d.stale) == 0 && len(d.drained) > 0 && cost < budget {
		a.EndDrain(d.drained[len(d.drained)-1])
		d.drained = d.drained[:len(d.drained)-1]
		cost++
		if a.ReleaseEmpty() {
			cost += releaseCost
		}
	}
	if len(d.drained) == 0 {
		d.stale, d.staleBytes, d.freeing = nil, 0, false
	}
	return cost
}

// move copies a slot, and makes the table refer to the copy. It returns how many records it visited.
func (d *defragmenter) move(kind arena.Kind, at ref) (moved bool, visited int) {
	switch kind {
	case arena.RecordSlot:
		return d.moveRecord(at), 0
	case arena.EntrySlot:
		return d.moveEntry(at)
	case arena.CellsSlot:
		return d.bySeq.MoveBlock(at), 0
	case arena.LeafSlot:
		return d.byKey.MoveLeaf(at), 0
	default:
		return false, 0
	}
}

// moveRecord moves only a key's newest record. Nothing leads quickly to an older one's successor, and
// it will be freed anyway before more than the history's size has been written.
func (d *defragmenter) moveRecord(at ref) (moved bool) {
	r := d.record(at)
	e := d.entry(r.Entry)
	if e.Head != at {
		return false
	}
	e.Head = d.arena.Clone(at)
	d.bySeq.Replace(r, e.Head)
	if _, listed := d.of.gc.markers.Get(r.Seq); listed {
		d.of.gc.markers.Set(r.Seq, e.Head)
	}
	return true
}

// moveEntry copies an entry, and makes its records and the indexes refer to the copy.
func (t *table) moveEntry(at ref) (moved bool, versions int) {
	e := t.entry(at)
	for r := e.Head; r != 0; r = t.record(r).Prev {
		versions++
		if versions > maxMovedVersions {
			return false, versions
		}
	}
	to := t.arena.Clone(at)
	for r := e.Head; r != 0; r = t.record(r).Prev {
		t.record(r).Entry = to
	}
	t.byHash.Replace(at, to)
	t.byKey.Replace(at, to)
	if lease := t.record(e.Head).Lease; lease != 0 {
		if index := t.largeLeases[lease]; index != nil {
			index.entries.Set(to) // in place of the entry with the same key
		}
		if e.LeaseNext != 0 {
			t.entry(e.LeaseNext).LeasePrev = to
		}
		if e.LeasePrev != 0 {
			t.entry(e.LeasePrev).LeaseNext = to
		} else {
			attached := t.attached.Get(lease)
			attached.first = to
			t.attached.Set(lease, attached)
		}
	}
	return true, 2 * versions
}
