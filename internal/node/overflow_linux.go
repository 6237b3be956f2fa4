package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

// An overflowFile is a nameless file for the store's pages that the memory cannot hold. Only the log may shrink
// the state, so a replica with less memory than it had, or than its leader has, must first hold it somehow.
type overflowFile struct {
	dir string
	log *slog.Logger

	file    *os.File // nil until it is needed
	length  int64
	failing bool
}

// overflowToDisk lets the store outgrow the memory. Call closeFile after the store's last use.
func (n *node) overflowToDisk(st *store.Store) (closeFile func()) {
	f := &overflowFile{dir: n.cfg.DataDir, log: n.log}
	if !inMemory(f.dir) {
		n.canOverflow = func() bool { return !f.failing }
	}
	st.OverflowTo(f, n.cfg.Budget.MostStoreBytes()+n.cfg.Budget.SpareBytes)
	return func() { _ = f.file.Close() } // It holds nothing that is needed, and may be nil.
}

// inMemory reports whether a folder's files may take as much memory as they save.
func inMemory(dir string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(dir, &disk) != nil || disk.Type == unix.TMPFS_MAGIC || uint32(disk.Type) == unix.RAMFS_MAGIC
}

func (f *overflowFile) Push(page []byte, keptBytes int) bool {
	err := f.extend(int64(len(page)))
	if err == nil {
		_, err = f.file.WriteAt(page[:keptBytes], f.length)
	}
	if err != nil {
		if !f.failing {
			f.log.Error("the state fits neither the memory nor the disk, so this replica may be killed: give it more of either", "error", err)
		}
		f.failing = true
		return false
	}
	if f.length == 0 {
		f.log.Warn("the state does not fit the memory, so the rest goes to the disk, which is slow: lower the leader's --memory-budget to this replica's, or delete keys")
	}
	remap(page, int(f.file.Fd()), f.length, unix.MAP_SHARED)
	_ = unix.Madvise(page, unix.MADV_RANDOM) // Reading ahead would only displace what is in use.
	f.length += int64(len(page))
	f.failing = false
	return true
}

// extend reserves the blocks, so that no write to a page can find the disk full. It leaves half of the room to the log.
func (f *overflowFile) extend(by int64) (err error) {
	if f.file == nil {
		if f.file, err = namelessFile(f.dir, "overflow-"); err != nil {
			return err
		}
	}
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(f.file.Fd()), &disk); err != nil {
		return err
	}
	if free := int64(disk.Bavail) * disk.Bsize; f.length+by > free-by {
		return unix.ENOSPC
	}
	return unix.Fallocate(int(f.file.Fd()), 0, f.length, by)
}

func (f *overflowFile) Pop(page []byte, keptBytes int) {
	_ = unix.Madvise(page[:keptBytes], unix.MADV_WILLNEED) // One read is quicker than a fault for each part.
	kept := bytes.Clone(page[:keptBytes])
	remap(page, -1, 0, unix.MAP_ANON|unix.MAP_PRIVATE)
	_ = unix.Madvise(page, unix.MADV_NOHUGEPAGE) // Its neighbours may be unused.
	copy(page, kept)
	f.length -= int64(len(page))
	if f.length == 0 {
		_ = f.file.Close() // as above
		f.file = nil
		f.log.Info("the state fits the memory again")
	}
}

func remap(page []byte, fd int, offset int64, flags int) {
	_, err := unix.MmapPtr(fd, offset, unsafe.Pointer(&page[0]), uintptr(len(page)), unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_FIXED)
	if err != nil { // The page may now have no memory at all.
		panic(fmt.Sprintf("store: out of memory: mapping %d bytes again: %v", len(page), err))
	}
}
