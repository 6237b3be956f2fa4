package store

import (
	"encoding/binary"
	"fmt"
	"math/bits"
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

	firstRegionBytes   = 1 << 20
	largestRegionBytes = 64 << 20
	hugeRegionBytes    = 8 << 20 // below this, huge pages would only inflate a small store
)

// An arena allocates slots outside the Go heap. A page holds slots of one size class until
// it is wholly empty, and is then free for any class with the same page size. Memory goes
// back to the system only on close: touching it again would cost more than keeping it.
type arena struct {
	memory  [][]byte // by page number; apart from pages so that it stays in the cache
	pages   []page
	open    []uint32 // by class: the first page with a free slot
	pools   [2]pool  // small and large pages
	regions [][]byte
	mapped  int

	ahead   func(region []byte) // see Store.MapAhead
	reserve []byte              // the region last given to ahead
}

type page struct {
	class, slotBytes uint32
	used             uint32 // slots
	fresh            uint32 // offset of the first slot never used
	freed            uint32 // 1 + offset of a freed slot, which holds the next such number
	prev, next       uint32 // among its class's open pages
}

type pool struct {
	empty []uint32
	spare []byte // the rest of the newest region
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
func allocate[T any](a *arena, extra int) ref {
	var sample *T
	return a.alloc(int(unsafe.Sizeof(*sample)) + extra)
}

// alloc returns a slot of at least n bytes, aligned to 16 and not cleared.
func (a *arena) alloc(n int) ref {
	class, slotBytes := sizeClass(n)
	for len(a.open) <= int(class) {
		a.open = append(a.open, 0)
	}
	if a.open[class] == 0 {
		number := a.emptyPage(slotBytes > largestSmallSlot)
		a.pages[number] = page{class: class, slotBytes: slotBytes}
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
	}
	p.used++
	if a.full(number) {
		a.closePage(number)
	}
	return ref(number)<<32 | ref(offset)
}

func (a *arena) free(r ref) {
	number := uint32(r >> 32)
	if a.full(number) {
		a.openPage(number)
	}
	p := &a.pages[number]
	binary.LittleEndian.PutUint32(a.at(r), p.freed)
	p.freed = uint32(r) + 1
	if p.used--; p.used == 0 {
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

func (a *arena) pool(large bool) (_ *pool, pageBytes int) {
	if large {
		return &a.pools[1], largePageBytes
	}
	return &a.pools[0], smallPageBytes
}

func (a *arena) retire(number uint32) {
	pool, _ := a.pool(len(a.memory[number]) == largePageBytes)
	pool.empty = append(pool.empty, number)
}

func (a *arena) emptyPage(large bool) uint32 {
	pool, pageBytes := a.pool(large)
	if n := len(pool.empty); n > 0 {
		number := pool.empty[n-1]
		pool.empty = pool.empty[:n-1]
		return number
	}
	if len(pool.spare) < pageBytes {
		pool.spare = a.nextRegion(large)
	}
	if len(a.pages) == 0 { // page 0 stands for none
		a.pages, a.memory = append(a.pages, page{}), append(a.memory, nil)
	}
	a.pages, a.memory = append(a.pages, page{}), append(a.memory, pool.spare[:pageBytes:pageBytes])
	pool.spare = pool.spare[pageBytes:]
	return uint32(len(a.pages) - 1)
}

func (a *arena) nextRegion(large bool) []byte {
	if large || a.ahead == nil {
		return a.mapRegion(large)
	}
	region := a.reserve
	if region == nil {
		region = a.mapRegion(false)
	}
	a.reserve = a.mapRegion(false)
	a.ahead(a.reserve)
	return region
}

func (a *arena) mapRegion(large bool) []byte {
	_, pageBytes := a.pool(large)
	size := min(max(a.mapped, firstRegionBytes), largestRegionBytes)
	size = max(size/pageBytes, 1) * pageBytes
	region, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("store: out of memory: mapping %d bytes beside %d: %v", size, a.mapped, err))
	}
	if !large && size >= hugeRegionBytes {
		preferHugePages(region)
	}
	a.regions, a.mapped = append(a.regions, region), a.mapped+size
	return region
}

// reset frees every slot.
func (a *arena) reset() {
	clear(a.open)
	clear(a.pages)
	a.pools[0].empty, a.pools[1].empty = nil, nil
	for number := len(a.pages) - 1; number > 0; number-- {
		a.retire(uint32(number))
	}
}

func (a *arena) close() {
	for _, region := range a.regions {
		_ = unix.Munmap(region) // fails only for a region that Mmap did not return
	}
	*a = arena{ahead: a.ahead}
}
