package snapshot

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// A Folder is where backups go, on a disk that may be unmounted or replaced.
type Folder struct {
	Dir string

	beneath []uint64 // the devices that the folder's own was mounted on, when it was last there
}

// Check makes the folder if it is missing, as on a new disk. But it fails if the folder's disk has been
// unmounted since the last check, since backups would then fill the one beneath, which may be the log's.
func (f *Folder) Check() error {
	dir, err := filepath.Abs(f.Dir)
	if err != nil {
		return err
	}
	devices := devicesAlong(dir)
	if len(devices) > 0 && slices.Contains(f.beneath, devices[0]) {
		return fmt.Errorf("the disk of %s is no longer mounted; mount it, or restart the replica to use the disk beneath", dir)
	}
	f.beneath = slices.DeleteFunc(slices.Clone(devices), func(d uint64) bool { return d == devices[0] })
	return os.MkdirAll(dir, 0o700)
}

// devicesAlong returns the devices of a folder and of those above it, as far as they exist.
func devicesAlong(dir string) (devices []uint64) {
	for below := ""; dir != below; below, dir = dir, filepath.Dir(dir) {
		if info, err := os.Stat(dir + "/."); err == nil { // The dot wakes an automounter.
			devices = append(devices, uint64(info.Sys().(*syscall.Stat_t).Dev)) //nolint:unconvert // Its type depends on the system.
		}
	}
	return devices
}
