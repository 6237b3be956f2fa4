// Package arena holds the store's keys, values and indexes outside the Go heap.
//
// Invariants:
//   - A slot holds no Go pointer, and stays where it is until it is freed.
//   - A page holds slots of one size and one Kind. It is open exactly when it has both a used
//     and a free slot, and is not draining.
//   - Where a slot lies differs between replicas, and no answer depends on it.
package arena

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// A Ref locates a slot in the arena: the number of its page, then its own number there. Zero is nil.
// Because it is not a pointer, the collector never scans the indexes that hold refs.
// A key is in about eight refs, so they are kept short by counting slots and not bytes.
type Ref uint32

const (
	slotBits  = 13
	pageSlots = 1 << slotBits // the most that a page has
	maxPages  = 1 << (32 - slotBits)
	// Beyond maxSmallPages, which make 64 GiB, every new page is large, so that the other numbers last for two billion slots.
	maxSmallPages = maxPages / 2
)

func (r Ref) page() uint32 { return uint32(r >> slotBits) }
func (r Ref) slot() uint32 { return uint32(r % pageSlots) }

const (
	largestSmallSlot = 16 << 10
	smallPageBytes   = 256 << 10
	largePageBytes   = 8 << 20
	// A giant page holds a slot for the largest value that any request can carry. Only what is used of it is resident.
	giantPageBytes = 36 << 20

	firstRegionBytes   = 1 << 20
	largestRegionBytes = 64 << 20
	hugeRegionBytes    = 8 << 20 // below this, huge pages would only inflate a small store
)

// An Arena allocates slots outside the Go heap. A page holds slots of one size class until
// it is wholly empty, and is then free for any class with the same page size. Memory goes
// back to the system only when the defragmenter asks, since touching it again is costly.
type Arena struct {
	spans   List[span] // by page number; apart from pages so that it stays in the cache
	pages   List[page]
	open    []uint32 // by class: the first page with a free slot
	pools   [len(pageSizes)]pool
	regions [][]byte
	mapped  int

	resident, used int   // bytes of pages that may be in memory, and of slots
	freed          int64 // bytes of all slots ever freed
	regionLimit    int   // lowers largestRegionBytes, unless it is 0

	ahead   func(region []byte) // see MapAhead
	reserve []byte              // the region last given to ahead

	overflow overflow
}

// A span is what it takes to find a page's slots.
type span struct {
	memory     []byte
	slotBytes  uint32
	overflowed bool
}

type page struct {
	class, slotBytes uint32
	used             uint32 // slots
	fresh            uint32 // offset of the first slot never used
	freed            uint32 // 1 + offset of a freed slot, which holds the next such number
	prev, next       uint32 // among its class's open pages
	resident         uint32 // how many of its first bytes may be in memory
	kind             Kind
	draining         bool // its slots are being moved, so it is not open, and is not retired when empty
}

// A Kind says what a page's slots hold, so that they can be moved.
type Kind uint8

// These are the kinds of slot.
const (
	FixedSlot Kind = iota // never moved
	RecordSlot
	EntrySlot
	CellsSlot
	LeafSlot
	slotKinds
)

var pageSizes = [...]int{smallPageBytes, largePageBytes, giantPageBytes}

type pool struct {
	empty    []uint32
	released []uint32 // empty, and returned to the system
	spare    []byte   // the rest of the newest region
}

// sizeClass rounds n up by at most 15 bytes or 1/32, or by 1/8 for large slots.
func sizeClass(n int) (class, slotBytes uint32) {
	last := uint32(n - 1)
	power := uint32(bits.Len32(last)) - 1
	switch {
	case n <= 512:
		return last >> 4, last | 15 + 1
	case n <= largestSmallSlot:
		shift := power - 5
		return (power-9)*32 + last>>shift, (last>>shift + 1) << shift
	default:
		shift := power - 3
		return 184 + (power-14)*8 + last>>shift, (last>>shift + 1) << shift
	}
}

// At returns the memory from a slot to the end of its page.
func (a *Arena) At(r Ref) []byte {
	s := a.spans.At(r.page())
	return s.memory[r.slot()*s.slotBytes:]
}

// RefAt locates the slot at an offset in a page.
func (a *Arena) RefAt(page, offset uint32) Ref {
	return Ref(page<<slotBits | offset/a.spans.At(page).slotBytes)
}

// View returns the T in a slot. T must hold no pointers.
func View[T any](a *Arena, r Ref) *T {
	s := a.spans.At(r.page())
	return (*T)(unsafe.Pointer(&s.memory[r.slot()*s.slotBytes]))
}

// Allocate returns a slot for a T followed by extra bytes.
func Allocate[T any](a *Arena, kind Kind, extra int) Ref {
	var sample *T
	return a.alloc(kind, int(unsafe.Sizeof(*sample))+extra)
}

// alloc returns a slot of at least n bytes, aligned to 16 and not cleared.
func (a *Arena) alloc(kind Kind, n int) Ref {
	class, slotBytes := sizeClass(n)
	class = class*uint32(slotKinds) + uint32(kind)
	for len(a.open) <= int(class) {
		a.open = append(a.open, 0)
	}
	if a.open[class] == 0 {
		number := a.emptyPage(a.pageFor(slotBytes))
		a.place(number, kind)
		a.spans.At(number).slotBytes = slotBytes
		*a.pages.At(number) = page{class: class, slotBytes: slotBytes, kind: kind, resident: a.pages.At(number).resident}
		a.openPage(number)
	}
	number := a.open[class]
	p := a.pages.At(number)
	offset := p.fresh
	if p.freed != 0 {
		offset = p.freed - 1
		p.freed = binary.LittleEndian.Uint32(a.spans.At(number).memory[offset:])
	} else {
		p.fresh += slotBytes
		if p.fresh > p.resident {
			a.setResident(number, p.fresh)
		}
	}
	a.used += int(slotBytes)
	p.used++
	if a.full(number) {
		a.closePage(number)
	}
	return a.RefAt(number, offset)
}

// Free gives a slot back.
func (a *Arena) Free(r Ref) {
	number := r.page()
	p := a.pages.At(number)
	if a.full(number) && !p.draining {
		a.openPage(number)
	}
	a.used -= int(p.slotBytes)
	a.freed += int64(p.slotBytes)
	binary.LittleEndian.PutUint32(a.At(r), p.freed)
	p.freed = r.slot()*p.slotBytes + 1
	p.used--
	if p.used == 0 && !p.draining {
		a.closePage(number)
		a.retire(number)
	}
}

func (a *Arena) full(number uint32) bool {
	p := a.pages.At(number)
	return p.freed == 0 && int(p.fresh+p.slotBytes) > min(len(a.spans.At(number).memory), pageSlots*int(p.slotBytes))
}

func (a *Arena) openPage(number uint32) {
	p := a.pages.At(number)
	p.prev, p.next = 0, a.open[p.class]
	a.pages.At(p.next).prev = number
	a.open[p.class] = number
}

func (a *Arena) closePage(number uint32) {
	p := a.pages.At(number)
	a.pages.At(p.next).prev = p.prev
	if p.prev == 0 {
		a.open[p.class] = p.next
	} else {
		a.pages.At(p.prev).next = p.next
	}
}

func (a *Arena) pageFor(slotBytes uint32) (pageBytes int) {
	small := a.pool(smallPageBytes)
	hasSmallPage := a.pages.Len() < maxSmallPages || len(small.empty)+len(small.released) > 0
	switch {
	case slotBytes <= largestSmallSlot && hasSmallPage:
		return smallPageBytes
	case slotBytes <= largePageBytes:
		return largePageBytes
	}
	return giantPageBytes
}

func (a *Arena) pool(pageBytes int) *pool { return &a.pools[slices.Index(pageSizes[:], pageBytes)] }

func (a *Arena) retire(number uint32) {
	pool := a.pool(len(a.spans.At(number).memory))
	pool.empty = append(pool.empty, number)
	*a.pages.At(number) = page{resident: a.pages.At(number).resident}
}

func (a *Arena) emptyPage(pageBytes int) uint32 {
	pool := a.pool(pageBytes)
	for _, list := range [...]*[]uint32{&pool.empty, &pool.released} {
		if n := len(*list); n > 0 {
			number := (*list)[n-1]
			*list = (*list)[:n-1]
			return number
		}
	}
	if a.pages.Len() == maxPages {
		panic(fmt.Sprintf("store: out of memory: all %d pages are in use", maxPages))
	}
	if len(pool.spare) < pageBytes {
		pool.spare = a.nextRegion(pageBytes)
	}
	if a.pages.Len() == 0 { // page 0 stands for none
		a.pages.Append(page{})
		a.spans.Append(span{})
	}
	number := a.pages.Append(page{})
	a.spans.Append(span{memory: pool.spare[:pageBytes:pageBytes]})
	pool.spare = pool.spare[pageBytes:]
	if pageBytes == smallPageBytes { // its region may have been populated ahead, or have huge pages
		a.setResident(number, smallPageBytes)
	}
	return number
}

func (a *Arena) nextRegion(pageBytes int) []byte {
	if pageBytes > smallPageBytes || a.ahead == nil {
		return a.mapRegion(pageBytes)
	}
	region := a.reserve
	if region == nil {
		region = a.mapRegion(smallPageBytes)
	}
	a.reserve = a.mapRegion(smallPageBytes)
	a.ahead(a.reserve)
	return region
}

func (a *Arena) mapRegion(pageBytes int) []byte {
	size := min(max(a.mapped, firstRegionBytes), largestRegionBytes, cmp.Or(a.regionLimit, largestRegionBytes))
	size = max(size/pageBytes, 1) * pageBytes
	region, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("store: out of memory: mapping %d bytes beside %d: %v", size, a.mapped, err))
	}
	if pageBytes > smallPageBytes {
		avoidHugePages(region)
	} else if size >= hugeRegionBytes {
		preferHugePages(region)
	}
	a.regions, a.mapped = append(a.regions, region), a.mapped+size
	return region
}

// Reset frees every slot.
func (a *Arena) Reset() {
	clear(a.open)
	a.freed += int64(a.used)
	a.used = 0
	for i := range a.pools {
		a.pools[i].empty, a.pools[i].released = nil, nil
	}
	for number := a.pages.Len() - 1; number > 0; number-- {
		a.retire(uint32(number))
	}
}

// Close returns all memory to the system. The arena may be used again.
func (a *Arena) Close() {
	for _, region := range a.regions {
		_ = unix.Munmap(region) // fails only for a region that Mmap did not return
	}
	*a = Arena{ahead: a.ahead, regionLimit: a.regionLimit}
}

func (a *Arena) setResident(number, bytes uint32) {
	p := a.pages.At(number)
	growth := int(bytes) - int(p.resident)
	a.resident += growth
	if a.spans.At(number).overflowed {
		a.overflow.bytes += growth
	}
	p.resident = bytes
}

// Clone returns a copy of a slot whose page is draining.
func (a *Arena) Clone(r Ref) Ref {
	p := a.pages.At(r.page())
	to := a.alloc(p.kind, int(p.slotBytes))
	copy(a.At(to), a.At(r)[:p.slotBytes])
	return to
}

// BeginDrain stops allocation from a page that has a free slot.
func (a *Arena) BeginDrain(number uint32) {
	a.closePage(number)
	a.pages.At(number).draining = true
}

// EndDrain makes a page available again.
func (a *Arena) EndDrain(number uint32) {
	a.pages.At(number).draining = false
	if a.pages.At(number).used == 0 {
		a.retire(number)
	} else {
		a.openPage(number)
	}
}

// FreeSlots says, of each slot of a page that has ever been used, whether it is free.
func (a *Arena) FreeSlots(number uint32) []bool {
	p := a.pages.At(number)
	free := make([]bool, p.fresh/p.slotBytes)
	for next := p.freed; next != 0; next = binary.LittleEndian.Uint32(a.spans.At(number).memory[next-1:]) {
		free[(next-1)/p.slotBytes] = true
	}
	return free
}

// ReleaseEmpty returns one empty page to the system, and reports whether there was one.
func (a *Arena) ReleaseEmpty() bool {
	for i := range a.pools {
		pool := &a.pools[i]
		if n := len(pool.empty); n > 0 {
			a.ReleaseTail(pool.empty[n-1])
			pool.released = append(pool.released, pool.empty[n-1])
			pool.empty = pool.empty[:n-1]
			return true
		}
	}
	return false
}

// ReleaseTail returns the part of a page beyond its slots, and reports whether any was resident.
func (a *Arena) ReleaseTail(number uint32) bool {
	p, memory := a.pages.At(number), a.spans.At(number).memory
	unit := uint32(unix.Getpagesize())
	keep := (p.fresh + unit - 1) / unit * unit
	if keep >= p.resident {
		return false
	}
	// The kernel would otherwise fill the gap again, to make a huge page.
	start := uintptr(unsafe.Pointer(&memory[0]))
	for _, region := range a.regions {
		if start-uintptr(unsafe.Pointer(&region[0])) < uintptr(len(region)) {
			avoidHugePages(region)
		}
	}
	_ = unix.Madvise(memory[keep:], unix.MADV_DONTNEED) // if it fails, the memory merely stays
	a.setResident(number, keep)
	return true
}

// PrefetchNext asks for up to limit bytes of the slot that is likely to be allocated next in the same size class.
func (a *Arena) PrefetchNext(after Ref, limit int) {
	number := a.open[a.pages.At(after.page()).class]
	if number == 0 {
		return
	}
	p := a.pages.At(number)
	offset := p.fresh
	if p.freed != 0 {
		offset = p.freed - 1
	}
	prefetch.Slice(a.spans.At(number).memory[offset:], min(int(p.slotBytes), limit))
}

// PrefetchFree asks for what Free changes, apart from the slot itself.
func (a *Arena) PrefetchFree(r Ref) { prefetch.Value(a.pages.At(r.page())) }
