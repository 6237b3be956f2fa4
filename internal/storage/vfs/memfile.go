package vfs

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
)

// An inode holds a file as reads see it, and enough to undo what is unsynced.
type inode struct {
	data        []byte
	durableSize int
	unsynced    map[int]history // by sector number
}

// A history is the earlier contents of an unsynced sector, any of which a crash
// may leave behind. The first is the one known to be on the disk.
type history struct {
	versions [][SectorBytes]byte
	failed   bool // a sync failed, so the present contents will never be written
}

func (n *inode) sector(i int) []byte {
	return n.data[min(i*SectorBytes, len(n.data)):min((i+1)*SectorBytes, len(n.data))]
}

// remember must precede any change to data[from:to].
func (n *inode) remember(from, to int) {
	if n.unsynced == nil {
		n.unsynced = map[int]history{}
	}
	for i := from / SectorBytes; i*SectorBytes < to; i++ {
		var old [SectorBytes]byte
		copy(old[:], n.sector(i))
		n.unsynced[i] = history{versions: append(n.unsynced[i].versions, old)}
	}
}

func (n *inode) crash(rng *rand.Rand, keepOdds float64) {
	for _, i := range slices.Sorted(maps.Keys(n.unsynced)) {
		if h := n.unsynced[i]; h.failed {
			copy(n.sector(i), h.versions[0][:])
		} else if rng.Float64() >= keepOdds {
			copy(n.sector(i), h.versions[rng.IntN(len(h.versions))][:])
		}
	}
	if grown := len(n.data) - n.durableSize; grown > 0 && rng.Float64() >= keepOdds {
		n.data = n.data[:n.durableSize+rng.IntN(2)*rng.IntN(grown)]
	}
	n.durableSize, n.unsynced = len(n.data), nil
}

func (n *inode) flip(offset int, bit byte) {
	n.data[offset] ^= bit
	versions := n.unsynced[offset/SectorBytes].versions
	for i := range versions {
		versions[i][offset%SectorBytes] ^= bit
	}
}

func (n *inode) clone() *inode {
	c := &inode{data: slices.Clone(n.data), durableSize: n.durableSize, unsynced: map[int]history{}}
	for i, h := range n.unsynced {
		c.unsynced[i] = history{slices.Clone(h.versions), h.failed}
	}
	return c
}

type memFile struct {
	mem  *Mem
	node *inode
	boot int // -1 once closed
}

// look runs an operation that changes nothing on the disk.
func (f *memFile) look(operation func(*inode) error) error {
	f.mem.mu.Lock()
	defer f.mem.mu.Unlock()
	if f.boot != f.mem.boot || f.mem.crashed {
		return ErrCrashed
	}
	return operation(f.node)
}

// change runs an operation that counts towards CrashAt.
func (f *memFile) change(operation func(*inode) error) error {
	return f.look(func(n *inode) error {
		if err := f.mem.step(); err != nil {
			return err
		}
		return operation(n)
	})
}

func (f *memFile) grow(size int64) error {
	extra := size - int64(len(f.node.data))
	if extra <= 0 {
		return nil
	}
	if f.mem.capacity > 0 && f.mem.used()+extra > f.mem.capacity {
		return ErrFull
	}
	f.node.data = append(f.node.data, make([]byte, extra)...)
	return nil
}

func (f *memFile) ReadAt(p []byte, offset int64) (read int, err error) {
	err = f.look(func(n *inode) error {
		if read = copy(p, n.data[min(int(offset), len(n.data)):]); read < len(p) {
			return io.EOF
		}
		return nil
	})
	return read, err
}

func (f *memFile) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.change(func(n *inode) error {
		if err := f.grow(offset + int64(len(p))); err != nil {
			return err
		}
		n.remember(int(offset), int(offset)+len(p))
		written = copy(n.data[offset:], p)
		return nil
	})
	return written, err
}

func (f *memFile) Size() (size int64, err error) {
	err = f.look(func(n *inode) error {
		size = int64(len(n.data))
		return nil
	})
	return size, err
}

func (f *memFile) Allocate(size int64) error {
	return f.change(func(*inode) error { return f.grow(size) })
}

// Truncate is durable at once, which is the outcome that destroys most.
func (f *memFile) Truncate(size int64) error {
	return f.change(func(n *inode) error {
		n.data = n.data[:min(int(size), len(n.data))]
		n.durableSize = min(n.durableSize, len(n.data))
		return nil
	})
}

func (f *memFile) Flush() error { return f.change(f.flush) }

func (f *memFile) flush(n *inode) error {
	if !f.mem.syncFails() {
		return nil
	}
	for i, h := range n.unsynced {
		n.unsynced[i] = history{h.versions[:1], true}
	}
	return ErrSyncFailed
}

func (f *memFile) Sync() error {
	return f.change(func(n *inode) error {
		if err := f.flush(n); err != nil {
			return err
		}
		maps.DeleteFunc(n.unsynced, func(_ int, h history) bool { return !h.failed })
		n.durableSize = len(n.data)
		return nil
	})
}

func (f *memFile) DropCache() error {
	return f.look(func(n *inode) error {
		for i, h := range n.unsynced {
			if h.failed {
				copy(n.sector(i), h.versions[0][:])
				delete(n.unsynced, i)
			}
		}
		return nil
	})
}

func (f *memFile) Close() error {
	f.mem.mu.Lock()
	defer f.mem.mu.Unlock()
	f.boot = -1
	return nil
}
