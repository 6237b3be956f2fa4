package vfs

import (
	"errors"
	"os"
	"path/filepath"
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
