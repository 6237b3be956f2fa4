package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A link to another file system stands in for a mount.
func TestAnUnmountedFolderIsNotMadeOnTheDiskBeneath(t *testing.T) {
	root := t.TempDir()
	other, err := os.MkdirTemp("/dev/shm", "steadyhand") //nolint:usetesting // It must be on another file system.
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(other)
	if device, _ := deviceOf(root); isOn(other, device) {
		t.Skip("there is only one file system")
	}
	mount := filepath.Join(root, "mount")
	f, err := NewFolder(filepath.Join(mount, "backups"), root)
	if err := errors.Join(err, os.Symlink(other, mount), f.Check(), os.Remove(mount)); err != nil {
		t.Fatal(err)
	}
	if f.Check() == nil {
		t.Fatal("the disk beneath is used")
	}
	if err := errors.Join(os.Remove(filepath.Join(other, "backups")), os.Symlink(other, mount), f.Check()); err != nil {
		t.Errorf("with an empty disk mounted: %v", err)
	}
}
