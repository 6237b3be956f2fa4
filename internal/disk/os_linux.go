package disk

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func (f osFile) Sync() error {
	return f.call("fdatasync", unix.Fdatasync)
}

func (f osFile) DropCache() error {
	return f.call("fadvise", func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}

func (f osFile) reserve(from, to int64) error {
	return f.call("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, from, to-from) })
}

// call runs a system call on the file, again if a signal interrupts it.
func (f osFile) call(name string, syscall func(fd int) error) error {
	for {
		switch err := syscall(int(f.Fd())); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: name, Path: f.Name(), Err: err}
		}
	}
}
