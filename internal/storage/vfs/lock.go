package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// lockName is a file that List leaves out.
const lockName = "lock"

// A fileLock keeps out the processes of other hosts. NFS passes the lock of a file to its server, but not that of a folder.
type fileLock struct {
	file    *os.File // nil on a disk that can take no new file, where only the folder is locked
	created bool
}

func flock(file *os.File) error {
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

func lockFile(path string) (fileLock, error) {
	_, absent := os.Stat(path)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if errors.Is(classify(err), ErrFull) || errors.Is(err, syscall.EROFS) {
		return fileLock{}, nil
	}
	if err != nil {
		return fileLock{}, err
	}
	err = flock(file)
	if err == nil && !isAt(file, path) { // its last holder has just removed it
		err = ErrLocked
	}
	if err != nil {
		file.Close()
		return fileLock{}, err
	}
	created := errors.Is(absent, fs.ErrNotExist)
	if folder := new(syscall.Stat_t); created && syscall.Stat(filepath.Dir(path), folder) == nil {
		_ = file.Chown(int(folder.Uid), int(folder.Gid)) // Only root can, whose file would otherwise keep the owner out after a kill.
	}
	return fileLock{file: file, created: created}, nil
}

func isAt(file *os.File, path string) bool {
	opened, err := file.Stat()
	if err != nil {
		return false
	}
	named, err := os.Stat(path)
	return err == nil && os.SameFile(opened, named)
}

// release leaves the folder as it was found.
func (l fileLock) release() {
	if l.file == nil {
		return
	}
	if l.created && isAt(l.file, l.file.Name()) {
		_ = os.Remove(l.file.Name()) // One that stays does no harm.
	}
	l.file.Close()
}
