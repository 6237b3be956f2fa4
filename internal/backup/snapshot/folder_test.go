package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// twoDisks returns folders on two file systems.
func twoDisks(t *testing.T) (root, other string) {
	root = t.TempDir()
	other, err := os.MkdirTemp("/dev/shm", "steadyhand") //nolint:usetesting // It must be on another file system.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(other) })
	if device, _ := deviceOf(root); isOn(other, device) {
		t.Skip("there is only one file system")
	}
	return root, other
}

// Seen from its parent, a link or a bound folder is a mount whichever disk it leads to.
func TestAFolderThatHasFallenOnTheDataFoldersDiskIsNotUsed(t *testing.T) {
	data, other := twoDisks(t)
	dir := filepath.Join(other, "backups")
	f, err := NewFolder(dir, data)
	if err := errors.Join(err, f.Check(), f.Note(), os.Remove(dir), os.Symlink(data, dir)); err != nil {
		t.Fatal(err)
	}
	if restarted, _ := NewFolder(dir, data); f.Check() == nil || restarted.Check() == nil {
		t.Error("the data folder's disk is used")
	}
}

// A link to another file system stands in for a mount.
func TestAnUnmountedFolderIsNotMadeOnTheDiskBeneath(t *testing.T) {
	root, other := twoDisks(t)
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
