package vfs

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

func (f osFile) Sync() error {
	return f.folder.synced(f.call("fdatasync", unix.Fdatasync))
}

// Flush is one write to the disk. For a file that grows, ext4's journal makes a Sync six, and cloud disks ration those too.
func (f osFile) Flush() error {
	err := f.call("sync_file_range", func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.Sync()
	}
	return err
}

// StartWriting has the disk begin on what has been written to a file, and does not wait. The disk then gets a
// writer's bytes at the writer's pace, and not all at once at its next sync. It is only a hint.
func StartWriting(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}

func (f osFile) DropCache() error {
	return f.call("fadvise", func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}

// Cache does not read the file, since the kernel would then cache it in large pieces, which some file systems write whole.
func (o *osFS) Cache(name string, from, to int64) {
	const stepBytes = 128 << 10 // The kernel may ignore the rest of a longer request.
	f, err := os.Open(o.path(name))
	if err != nil {
		return
	}
	defer f.Close()
	for ; from < to; from += stepBytes {
		_ = unix.Fadvise(int(f.Fd()), from, min(stepBytes, to-from), unix.FADV_WILLNEED)
	}
}

func (f osFile) reserve(from, to int64) error {
	return f.call("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, from, to-from) })
}

// call runs a system call on the file, again if a signal interrupts it.
func (f osFile) call(name string, do func(fd int) error) error {
	for {
		switch err := do(int(f.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: name, Path: f.Name(), Err: err}
		}
	}
}

// isRoot is false for the root of a user namespace, who is somebody else to the file system.
func isRoot() bool {
	users, _ := os.ReadFile("/proc/self/uid_map")
	return os.Geteuid() == 0 && (len(users) == 0 || strings.HasPrefix(strings.Join(strings.Fields(string(users)), " "), "0 0 "))
}

// usableBlocks counts those that ext4 reserves for root, but not the few that it keeps for
// itself, which are 2% of the device and at most 4,096.
func (o *osFS) usableBlocks(s *syscall.Statfs_t) uint64 {
	if !o.root || s.Type != unix.EXT4_SUPER_MAGIC {
		return s.Bavail
	}
	return max(s.Bavail, s.Bfree-min(s.Bfree, s.Blocks/32, 4096))
}
