package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A ref locates a slot in the arena: its page number, then its offset. Zero is nil.
// Because it is not a pointer, the collector never scans the indexes that hold refs.
type ref uint64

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

// An arena allocates slots outside the Go heap. A page holds slots of one size class until
// it is wholly empty, and is then free for any class with the same page size. Memory goes
// back to the system only when the defragmenter asks, since touching it again is costly.
type arena struct {
	memory  [][]byte // by page number; apart from pages so that it stays in the cache
	pages   []page
	open    []uint32 // by class: the first page with a free slot
	pools   [len(pageSizes)]pool
	regions [][]byte
	mapped  int

	resident, used int   // bytes of pages that may be in memory, and of slots
	freed          int64 // bytes of all slots ever freed
	regionLimit    int   // lowers largestRegionBytes, unless it is 0

	ahead   func(region []byte) // see Store.MapAhead
	reserve []byte              // the region last given to ahead
}

type page struct {
	class, slotBytes uint32
	used             uint32 // slots
	fresh            uint32 // offset of the first slot never used
	freed            uint32 // 1 + offset of a freed slot, which holds the next such number
	prev, next       uint32 // among its class's open pages
	resident         uint32 // how many of its first bytes may be in memory
	kind             slotKind
	draining         bool // its slots are being moved, so it is not open, and is not retired when empty
}

// A slotKind says what a page's slots hold, so that they can be moved.
type slotKind uint8

const (
	fixedSlot slotKind = iota // never moved
	recordSlot
	entrySlot
	cellsSlot
	leafSlot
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

func (a *arena) at(r ref) []byte { return a.memory[r>>32][uint32(r):] }

// view returns the T in a slot. T must hold no pointers.
func view[T any](a *arena, r ref) *T { return (*T)(unsafe.Pointer(&a.memory[r>>32][uint32(r)])) }

// allocate returns a slot for a T followed by extra bytes.
func allocate[T any](a *arena, kind slotKind, extra int) ref {
	var sample *T
	return a.alloc(kind, int(unsafe.Sizeof(*sample))+extra)
}

// alloc returns a slot of at least n bytes, aligned to 16 and not cleared.
func (a *arena) alloc(kind slotKind, n int) ref {
	class, slotBytes := sizeClass(n)
	class = class*uint32(slotKinds) + uint32(kind)
	for len(a.open) <= int(class) {
		a.open = append(a.open, 0)
	}
	if a.open[class] == 0 {
		number := a.emptyPage(pageFor(slotBytes))
		a.pages[number] = page{class: class, slotBytes: slotBytes, kind: kind, resident: a.pages[number].resident}
		a.openPage(number)
	}
	number := a.open[class]
	p := &a.pages[number]
	offset := p.fresh
	if p.freed != 0 {
		offset = p.freed - 1
		p.freed = binary.LittleEndian.Uint32(a.memory[number][offset:])
	} else {
		p.fresh += slotBytes
		a.setResident(p, max(p.resident, p.fresh))
	}
	a.used += int(slotBytes)
	p.used++
	if a.full(number) {
		a.closePage(number)
	}
	return ref(number)<<32 | ref(offset)
}

func (a *arena) free(r ref) {
	number := uint32(r >> 32)
	p := &a.pages[number]
	if a.full(number) && !p.draining {
		a.openPage(number)
	}
	a.used -= int(p.slotBytes)
	a.freed += int64(p.slotBytes)
	binary.LittleEndian.PutUint32(a.at(r), p.freed)
	p.freed = uint32(r) + 1
	p.used--
	if p.used == 0 && !p.draining {
		a.closePage(number)
		a.retire(number)
	}
}

func (a *arena) full(number uint32) bool {
	p := &a.pages[number]
	return p.freed == 0 && int(p.fresh+p.slotBytes) > len(a.memory[number])
}

func (a *arena) openPage(number uint32) {
	p := &a.pages[number]
	p.prev, p.next = 0, a.open[p.class]
	a.pages[p.next].prev = number
	a.open[p.class] = number
}

func (a *arena) closePage(number uint32) {
	p := &a.pages[number]
	a.pages[p.next].prev = p.prev
	if p.prev == 0 {
		a.open[p.class] = p.next
	} else {
		a.pages[p.prev].next = p.next
	}
}

func pageFor(slotBytes uint32) (pageBytes int) {
	switch {
	case slotBytes <= largestSmallSlot:
		return smallPageBytes
	case slotBytes <= largePageBytes:
		return largePageBytes
	}
	return giantPageBytes
}

func (a *arena) pool(pageBytes int) *pool { return &a.pools[slices.Index(pageSizes[:], pageBytes)] }

func (a *arena) retire(number uint32) {
	pool := a.pool(len(a.memory[number]))
	pool.empty = append(pool.empty, number)
	a.pages[number] = page{resident: a.pages[number].resident}
}

func (a *arena) emptyPage(pageBytes int) uint32 {
	pool := a.pool(pageBytes)
	for _, list := range [...]*[]uint32{&pool.empty, &pool.released} {
		if n := len(*list); n > 0 {
			number := (*list)[n-1]
			*list = (*list)[:n-1]
			return number
		}
	}
	if len(pool.spare) < pageBytes {
		pool.spare = a.nextRegion(pageBytes)
	}
	if len(a.pages) == 0 { // page 0 stands for none
		a.pages, a.memory = append(a.pages, page{}), append(a.memory, nil)
	}
	a.pages, a.memory = append(a.pages, page{}), append(a.memory, pool.spare[:pageBytes:pageBytes])
	pool.spare = pool.spare[pageBytes:]
	if pageBytes == smallPageBytes { // its region may have been populated ahead, or have huge pages
		a.setResident(&a.pages[len(a.pages)-1], smallPageBytes)
	}
	return uint32(len(a.pages) - 1)
}

func (a *arena) nextRegion(pageBytes int) []byte {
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

func (a *arena) mapRegion(pageBytes int) []byte {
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

// reset frees every slot.
func (a *arena) reset() {
	clear(a.open)
	a.freed += int64(a.used)
	a.used = 0
	for i := range a.pools {
		a.pools[i].empty, a.pools[i].released = nil, nil
	}
	for number := len(a.pages) - 1; number > 0; number-- {
		a.retire(uint32(number))
	}
}

func (a *arena) close() {
	for _, region := range a.regions {
		_ = unix.Munmap(region) // fails only for a region that Mmap did not return
	}
	*a = arena{ahead: a.ahead, regionLimit: a.regionLimit}
}

func (a *arena) setResident(p *page, bytes uint32) {
	a.resident += int(bytes) - int(p.resident)
	p.resident = bytes
}

// clone returns a copy of a slot whose page is draining.
func (a *arena) clone(r ref) ref {
	p := a.pages[r>>32]
	to := a.alloc(p.kind, int(p.slotBytes))
	copy(a.at(to), a.at(r)[:p.slotBytes])
	return to
}

// beginDrain stops allocation from a page that has a free slot.
func (a *arena) beginDrain(number uint32) {
	a.closePage(number)
	a.pages[number].draining = true
}

func (a *arena) endDrain(number uint32) {
	a.pages[number].draining = false
	if a.pages[number].used == 0 {
		a.retire(number)
	} else {
		a.openPage(number)
	}
}

// freeSlots says, of each slot of a page that has ever been used, whether it is free.
func (a *arena) freeSlots(number uint32) []bool {
	p := &a.pages[number]
	free := make([]bool, p.fresh/p.slotBytes)
	for next := p.freed; next != 0; next = binary.LittleEndian.Uint32(a.memory[number][next-1:]) {
		free[(next-1)/p.slotBytes] = true
	}
	return free
}

// releaseEmpty returns one empty page to the system, and reports whether there was one.
func (a *arena) releaseEmpty() bool {
	for i := range a.pools {
		pool := &a.pools[i]
		if n := len(pool.empty); n > 0 {
			a.releaseTail(pool.empty[n-1])
			pool.released = append(pool.released, pool.empty[n-1])
			pool.empty = pool.empty[:n-1]
			return true
		}
	}
	return false
}

// releaseTail returns the part of a page beyond its slots, and reports whether any was resident.
func (a *arena) releaseTail(number uint32) bool {
	p, memory := &a.pages[number], a.memory[number]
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
	a.setResident(p, keep)
	return true
}
