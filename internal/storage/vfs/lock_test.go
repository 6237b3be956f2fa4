package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Over NFS, the lock of the file is all that another host's process has, and all that it sees.
func TestAFolderIsLockedThroughAFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, lockName)
	remote, err := lockFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := OS(dir); !errors.Is(err, ErrLocked) {
		t.Fatalf("beside another host's lock: got %v", err)
	}
	remote.release()

	folder, err := OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := lockFile(path); !errors.Is(err, ErrLocked) {
		t.Errorf("another host got %v", err)
	}
	listed, _ := folder.List()
	folder.Close()
	if left, _ := os.ReadDir(dir); len(listed)+len(left) > 0 {
		t.Errorf("%v was listed, and %v left", listed, left)
	}
}

func TestRootLeavesNoLockThatTheFoldersOwnerCannotOpen(t *testing.T) {
	const nobody = 65534
	dir, owner := t.TempDir(), os.Geteuid()
	if os.Chown(dir, nobody, nobody) == nil {
		owner = nobody
	}
	folder, err := OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	var lock syscall.Stat_t
	if err := syscall.Stat(filepath.Join(dir, lockName), &lock); err != nil || int(lock.Uid) != owner {
		t.Errorf("the lock is user %d's: %v", lock.Uid, err)
	}
}

func TestAReadOnlyFolderOpensNoFileForWriting(t *testing.T) {
	dir := t.TempDir()
	folder, err := ReadOnlyOS(dir)
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "log"), nil, 0o400)); err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	file, err := folder.Open("log")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte{1}, 0); err == nil {
		t.Error("it can be written")
	}
}
