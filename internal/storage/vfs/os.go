package vfs

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/singleflight"
)

// ErrLocked means that another process is using the folder.
var ErrLocked = errors.New("locked by another process")

// OS opens the folder dir, creating it durably if need be, and locks it against
// other processes until Close.
func OS(dir string) (FS, error) { return openOS(dir, os.O_RDWR) }

// ReadOnlyOS is OS for a folder whose files will only be read, and which may be on a read-only mount.
func ReadOnlyOS(dir string) (FS, error) { return openOS(dir, os.O_RDONLY) }

func openOS(dir string, access int) (FS, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := MakeDir(dir); err != nil {
		return nil, fmt.Errorf("create data folder %s: %w", dir, classify(err))
	}
	// Locking the folder itself needs no space and leaves nothing behind.
	handle, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	folder := &osFS{dir: dir, access: access, handle: handle, root: isRoot()}
	if err = flock(handle); err == nil {
		folder.lock, err = lockFile(folder.path(lockName))
	}
	if err != nil {
		handle.Close()
		if errors.Is(err, ErrLocked) {
			return nil, fmt.Errorf("data folder %s is %w: is this replica already running?", dir, err)
		}
		return nil, fmt.Errorf("lock data folder %s: %w", dir, err)
	}
	return folder, nil
}

// MakeDir is os.MkdirAll that also syncs the parent of each folder it makes.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(dir string) error {
	handle, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer handle.Close()
	return handle.Sync()
}

// classify marks a lack of space as ErrFull.
func classify(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

type osFS struct {
	dir    string
	access int      // with which files are opened
	root   bool     // it may use the blocks that are reserved for root
	handle *os.File // holds the folder's own lock
	lock   fileLock

	commits       singleflight.Group    // by dir
	commitFailure atomic.Pointer[error] // the first; see osFile.Truncate
}

func (o *osFS) path(name string) string { return filepath.Join(o.dir, name) }

func (o *osFS) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(o.path(name), o.access|flags, 0o600)
	if err != nil {
		return nil, classify(err)
	}
	return osFile{f, o}, nil
}

func (o *osFS) Create(name string) (File, error) { return o.open(name, os.O_CREATE|os.O_TRUNC) }
func (o *osFS) Open(name string) (File, error)   { return o.open(name, 0) }
func (o *osFS) Rename(from, to string) error     { return classify(os.Rename(o.path(from), o.path(to))) }
func (o *osFS) Remove(name string) error         { return classify(os.Remove(o.path(name))) }
func (o *osFS) SyncDir() error                   { return o.synced(o.handle.Sync()) }

// synced is given the result of any sync in the folder. It returns a failure if that, or a sync that nobody waited for, has failed.
func (o *osFS) synced(err error) error {
	if failure := o.commitFailure.Load(); err == nil && failure != nil {
		return *failure
	}
	return err
}

func (o *osFS) Close() error {
	<-o.commits.DoChan(o.dir, func() (any, error) { return nil, nil }) // One that is under way has the folder open.
	o.lock.release()
	return o.handle.Close()
}

func (o *osFS) List() ([]string, error) {
	entries, err := os.ReadDir(o.dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == lockName }), err
}

func (o *osFS) Free() int64 {
	var s syscall.Statfs_t
	if syscall.Statfs(o.dir, &s) != nil || s.Blocks == 0 { // some file systems have no size
		return math.MaxInt64
	}
	return int64(min(float64(o.usableBlocks(&s))*float64(s.Bsize), 1<<62))
}

// OutOfInodes reports whether the file system of a folder can make no more files, whatever space it has.
func OutOfInodes(dir string) bool {
	var s syscall.Statfs_t
	return syscall.Statfs(dir, &s) == nil && s.Files > 0 && s.Ffree == 0 // some file systems do not count them
}

func (o *osFS) Salt() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	return binary.LittleEndian.Uint64(b[:])
}

type osFile struct {
	*os.File
	folder *osFS
}

func (f osFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	return n, classify(err)
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) Allocate(size int64) error {
	old, err := f.Size()
	if err != nil || size <= old {
		return err
	}
	err = f.reserve(old, size)
	if errors.Is(err, errors.ErrUnsupported) {
		err = WriteZeros(f.File, old, size)
	}
	if err != nil {
		_ = f.File.Truncate(old) // give back a partial reservation, if possible
	}
	return classify(err)
}

// Truncate also starts a commit of the file system's journal, unless one is under way, and does not wait for it.
// If that fails, so does every later sync in the folder.
//
// Freed space is discarded only at a commit, and syncs of a recycled segment make none. Seconds' worth of Shrink's
// steps would otherwise reach the disk at once, and stop the log for a tenth of a second. See journal/gate.md.
func (f osFile) Truncate(size int64) error {
	err := f.File.Truncate(size)
	f.folder.commits.DoChan(f.folder.dir, func() (any, error) {
		if err := f.folder.handle.Sync(); err != nil {
			f.folder.commitFailure.CompareAndSwap(nil, &err)
		}
		return nil, nil
	})
	return err
}

var zeros [256 << 10]byte

// WriteZeros fills f with zeros from offset from up to offset to.
func WriteZeros(f io.WriterAt, from, to int64) error {
	for ; from < to; from += int64(len(zeros)) {
		if _, err := f.WriteAt(zeros[:min(to-from, int64(len(zeros)))], from); err != nil {
			return err
		}
	}
	return nil
}
