// Package vfs is the one way to a replica's data folder. OS is the real
// thing; Mem stands in for it in tests and the simulator, where it can lose
// unsynced writes, fill up, fail a sync and flip bits.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// ErrFull means that an operation needed space and there was none. A failed
// sync is never ErrFull, whatever its cause, because it must not be retried.
var ErrFull = errors.New("the disk is full")

// FS is one flat folder, safe for concurrent use. Until SyncDir returns, a
// crash may undo any subset of the earlier Create, Rename and Remove calls.
type FS interface {
	// Create makes an empty file, replacing any of that name.
	Create(name string) (File, error)
	// Open opens an existing file to read and write, or returns fs.ErrNotExist.
	Open(name string) (File, error)
	// Rename atomically moves a file, replacing any at the new name.
	Rename(from, to string) error
	Remove(name string) error
	// List returns the folder's names, sorted.
	List() ([]string, error)
	SyncDir() error
	// Cache asks for a part of a file to be given its memory now, so that a write there need not wait for that. It is only a hint.
	Cache(name string, from, to int64)
	// Free returns how much the files could still grow, which is math.MaxInt64 if nobody can say.
	Free() int64
	// Salt returns a value that the folder has never held and that clients
	// cannot guess. It lives here so that simulated disks are reproducible.
	Salt() uint64
	Close() error
}

// File is an open file. Until Sync returns, a crash may undo the writes to any
// subset of its 512-byte sectors, and any growth.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Allocate grows the file from its present size to size, reserving the
	// space so that writing there will not find the disk full.
	Allocate(size int64) error
	// Truncate shrinks the file to size.
	Truncate(size int64) error
	// Sync makes the contents durable. After a failure the unsynced writes may
	// stay readable without ever reaching the disk, even if a later Sync succeeds.
	Sync() error
	// Flush waits for the disk to take the writes so far, but makes nothing durable. A failure is as for Sync.
	Flush() error
	// DropCache makes later reads show what the disk really holds, except for
	// writes that no Sync has yet tried to flush.
	DropCache() error
}

// NumberedName returns prefix followed by n, padded so that names sort by number.
func NumberedName(prefix string, n uint64) string {
	return fmt.Sprintf("%s%012d", prefix, n)
}

// Numbers picks from sorted names those that NumberedName made with prefix,
// and returns their numbers.
func Numbers(names []string, prefix string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		n, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
		if err == nil && name == NumberedName(prefix, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// SizeOf returns the size of a file.
func SizeOf(fs FS, name string) (int64, error) {
	file, err := fs.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

// shrinkBytes is how much Shrink frees at once.
const shrinkBytes = 2 << 20

// Shrink takes one small step towards removing a file, and returns the size that is left, which is
// zero once it is gone. A disk that is told to discard much at once does nothing else meanwhile.
func Shrink(fs FS, name string) (left int64, err error) {
	file, err := fs.Open(name)
	if err != nil {
		return 0, err
	}
	size, err := file.Size()
	if err == nil && size > shrinkBytes {
		return size - shrinkBytes, errors.Join(file.Truncate(size-shrinkBytes), file.Close())
	}
	file.Close()
	return 0, fs.Remove(name)
}

// SectorBytes is the unit that a disk writes wholly or not at all. The log's format depends on it.
const SectorBytes = 512

// PageBytes is a file system's block, and on most machines the kernel's page. Files are written, and fail to be read, in such units.
const PageBytes = 4 << 10
