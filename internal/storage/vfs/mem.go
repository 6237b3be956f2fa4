package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

var (
	// ErrCrashed is what a Mem returns from the operation chosen by CrashAt
	// onwards, and what files opened before a Crash or Kill return for ever.
	ErrCrashed = errors.New("simulated crash")
	// ErrSyncFailed is the failure that FailNextSync arranges.
	ErrSyncFailed = errors.New("simulated sync failure")
)

// Mem is an FS in memory that is as unkind as the contract allows. The same
// calls with the same random numbers always give the same bytes.
type Mem struct {
	mu       sync.Mutex
	names    map[string]*inode // what the running program sees
	durable  map[string]*inode // as of the last SyncDir
	pending  []link            // folder operations since then
	capacity int64
	salts    uint64
	boot     int // files opened under an earlier value are dead
	syncs    int
	failSync bool
	crashIn  int // operations until the crash; 0 when none is planned
	crashed  bool
	lastUsed int64 // what Free last found, or zero if anything may have changed since
}

// A link gives a file a new name in place of any other. Without a name it removes the file.
type link struct {
	name string
	node *inode
}

func (l link) applyTo(names map[string]*inode) {
	maps.DeleteFunc(names, func(_ string, n *inode) bool { return n == l.node })
	if l.name != "" {
		names[l.name] = l.node
	}
}

// NewMem returns an empty folder of unlimited capacity.
func NewMem() *Mem {
	return &Mem{names: map[string]*inode{}, durable: map[string]*inode{}}
}

// Crash cuts the power: each unsynced sector and folder operation is kept or
// lost on its own. Open files die, and the folder is ready for use again.
func (m *Mem) Crash(rng *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	odds := []float64{0, 0.5, 0.9, 1}[rng.IntN(4)]
	for _, l := range m.pending {
		if rng.Float64() < odds {
			l.applyTo(m.durable)
		}
	}
	m.names, m.pending = maps.Clone(m.durable), nil
	for _, name := range m.sortedNames() {
		m.names[name].crash(rng, odds)
	}
	m.reboot()
}

// Kill ends the program but not the machine: open files die, while unsynced
// writes stay readable and at the mercy of a later Crash.
func (m *Mem) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reboot()
}

func (m *Mem) reboot() {
	m.boot++
	m.lastUsed = 0
	m.crashIn, m.crashed = 0, false
}

// CrashAt makes the nth operation from now, and all later ones, do nothing and
// return ErrCrashed, until Crash or Kill. Only operations that change something
// count. Zero cancels a crash that has not happened yet.
func (m *Mem) CrashAt(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crashIn = n
}

// Crashed reports whether the operation chosen by CrashAt has been reached.
func (m *Mem) Crashed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.crashed
}

// FailNextSync makes the next Sync or SyncDir fail. As on Linux, a file's failed
// writes stay readable until a crash or DropCache, but are never written.
func (m *Mem) FailNextSync() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failSync = true
}

// SetCapacity makes any growth beyond a total of bytes fail with ErrFull. Zero
// lifts the limit.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Free implements FS.
func (m *Mem) Free() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.capacity == 0 {
		return math.MaxInt64
	}
	if m.lastUsed == 0 { // A simulated replica asks many times in each step.
		m.lastUsed = m.used()
	}
	return max(m.capacity-m.lastUsed, 0)
}

// Used returns the total size of the files.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

func (m *Mem) used() (total int64) {
	for _, n := range m.names {
		total += int64(len(n.data))
	}
	return total
}

// Syncs returns the number of Sync and SyncDir calls so far.
func (m *Mem) Syncs() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.syncs
}

// FlipBit corrupts one bit of one file, before any trailing zeros, and returns
// the file's name. It returns "" if there is nothing to corrupt.
func (m *Mem) FlipBit(rng *rand.Rand) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	written := func(name string) int { return len(bytes.TrimRight(m.names[name].data, "\x00")) }
	names := slices.DeleteFunc(m.sortedNames(), func(name string) bool { return written(name) == 0 })
	if len(names) == 0 {
		return ""
	}
	name := names[rng.IntN(len(names))]
	m.names[name].flip(rng.IntN(written(name)), 1<<rng.IntN(8))
	return name
}

// Clone returns an independent copy, with the same writes unsynced but with no
// open files, capacity limit or planned faults.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*inode]*inode{}
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = n.clone()
		}
		return copies[n]
	}
	c := NewMem()
	c.salts = m.salts
	for name, n := range m.names {
		c.names[name] = copyOf(n)
	}
	for name, n := range m.durable {
		c.durable[name] = copyOf(n)
	}
	for _, l := range m.pending {
		c.pending = append(c.pending, link{l.name, copyOf(l.node)})
	}
	return c
}

func (m *Mem) sortedNames() []string { return slices.Sorted(maps.Keys(m.names)) }

// step counts one changing operation, and says whether it may go ahead.
func (m *Mem) step() error {
	m.lastUsed = 0
	if m.crashIn > 0 {
		m.crashIn--
		m.crashed = m.crashIn == 0
	}
	if m.crashed {
		return ErrCrashed
	}
	return nil
}

func (m *Mem) syncFails() bool {
	fails := m.failSync
	m.failSync = false
	m.syncs++
	return fails
}

func (m *Mem) find(name string) (*inode, error) {
	if m.crashed {
		return nil, ErrCrashed
	}
	if n := m.names[name]; n != nil {
		return n, nil
	}
	return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
}

func (m *Mem) relink(l link) error {
	if err := m.step(); err != nil {
		return err
	}
	l.applyTo(m.names)
	m.pending = append(m.pending, l)
	return nil
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := &inode{}
	if err := m.relink(link{name, n}); err != nil {
		return nil, err
	}
	return &memFile{m, n, m.boot}, nil
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(name)
	if err != nil {
		return nil, err
	}
	return &memFile{m, n, m.boot}, nil
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(from)
	if err != nil {
		return err
	}
	return m.relink(link{to, n})
}

// Remove implements FS.
func (m *Mem) Remove(name string) error { return m.Rename(name, "") }

// List implements FS.
func (m *Mem) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.crashed {
		return nil, ErrCrashed
	}
	return m.sortedNames(), nil
}

// SyncDir implements FS.
func (m *Mem) SyncDir() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.step(); err != nil {
		return err
	}
	if m.syncFails() {
		return ErrSyncFailed
	}
	m.durable, m.pending = maps.Clone(m.names), nil
	return nil
}

// Salt implements FS. Its values are distinct but, unlike a real folder's, predictable.
func (m *Mem) Salt() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.salts++
	return m.salts * 0x9e3779b97f4a7c15
}

// Close does nothing: a Mem outlives the programs that use it.
func (m *Mem) Close() error { return nil }

// Cache does nothing.
func (m *Mem) Cache(name string, from, to int64) {}
