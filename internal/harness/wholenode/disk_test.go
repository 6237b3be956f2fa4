package wholenode

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A disk is a vfs.Mem whose syncs take time.
type disk struct {
	mem      *vfs.Mem
	syncTime time.Duration // when it is healthy: each takes one to two times this

	// logSyncs counts the syncs of the log's files, and firstWrites those that followed a write to a part that had had none.
	logSyncs, firstWrites atomic.Int64

	mu       sync.Mutex
	slowness time.Duration // added to each sync
	changed  chan struct{} // closed when that does
}

func newDisk(syncTime time.Duration) *disk {
	return &disk{mem: vfs.NewMem(), syncTime: syncTime, changed: make(chan struct{})}
}

// slow adds to the time of every sync, including those under way, until mend is called.
func (d *disk) slow(by time.Duration) (mend func()) {
	add := func(by time.Duration) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.slowness += by
		close(d.changed)
		d.changed = make(chan struct{})
	}
	add(by)
	return func() { add(-by) }
}

// A mount is one process's use of a disk. A killed process takes a while to notice, and must change nothing meanwhile.
type mount struct {
	vfs.FS
	disk     *disk
	killed   atomic.Bool
	failSync atomic.Bool // the next of a file
}

func (m *mount) awaitSync() {
	d := m.disk
	healthyEnd := time.Now().Add(d.syncTime + rand.N(d.syncTime))
	for !m.killed.Load() {
		d.mu.Lock()
		left, changed := time.Until(healthyEnd)+d.slowness, d.changed
		d.mu.Unlock()
		select {
		case <-time.After(left):
			return
		case <-changed:
		}
	}
}

// kill must be followed by Kill or Crash of the disk's Mem, which ends the open files.
func (m *mount) kill() {
	m.killed.Store(true)
	m.disk.slow(0) // It wakes the syncs.
}

func (m *mount) unlessKilled(operation func() error) error {
	if m.killed.Load() {
		return vfs.ErrCrashed
	}
	return operation()
}

func (m *mount) open(open func(string) (vfs.File, error), name string) (vfs.File, error) {
	if m.killed.Load() {
		return nil, vfs.ErrCrashed
	}
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return &mountedFile{File: f, mount: m, isLog: wal.Owns(name)}, nil
}

func (m *mount) Create(name string) (vfs.File, error) { return m.open(m.FS.Create, name) }
func (m *mount) Open(name string) (vfs.File, error)   { return m.open(m.FS.Open, name) }

func (m *mount) Rename(from, to string) error {
	return m.unlessKilled(func() error { return m.FS.Rename(from, to) })
}

func (m *mount) Remove(name string) error {
	return m.unlessKilled(func() error { return m.FS.Remove(name) })
}

func (m *mount) SyncDir() error {
	m.awaitSync()
	return m.unlessKilled(m.FS.SyncDir)
}

type mountedFile struct {
	vfs.File
	mount *mount
	isLog bool

	writtenTo, syncedTo int64
}

func (f *mountedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.writtenTo = max(f.writtenTo, offset+int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f *mountedFile) Sync() error {
	if f.isLog {
		f.mount.disk.logSyncs.Add(1)
		if f.writtenTo > f.syncedTo {
			f.mount.disk.firstWrites.Add(1)
		}
		f.syncedTo = f.writtenTo
	}
	f.mount.awaitSync()
	if !f.mount.killed.Load() && f.mount.failSync.Swap(false) {
		f.mount.disk.mem.FailNextSync()
	}
	return f.File.Sync()
}

func (f *mountedFile) Flush() error {
	f.mount.awaitSync()
	return f.File.Flush()
}
