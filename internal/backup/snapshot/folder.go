package snapshot

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// noteName is a file in the data folder that says where the backups' disk was last mounted.
const noteName = "backup-mount"

// A Folder is where backups go, on a disk that may be unmounted or replaced.
type Folder struct {
	dataDir string
	place   // as it was last seen
	noted   place
}

type place struct {
	Dir, Mount string
	Apart      bool // from the data folder's disk
}

// NewFolder returns the folder dir, which is expected on the disk that the data folder has noted for it. It does not touch dir.
func NewFolder(dir, dataDir string) (*Folder, error) {
	dir, err := filepath.Abs(dir)
	f := &Folder{dataDir: dataDir, place: place{Dir: dir}}
	if note, err := os.ReadFile(f.notePath()); err == nil && json.Unmarshal(note, &f.noted) == nil && f.noted.Dir == dir {
		f.place = f.noted
	}
	return f, err
}

func (f *Folder) notePath() string { return filepath.Join(f.dataDir, noteName) }

// Check makes the folder if it is missing, as on a new disk. But it fails if the folder's disk has been
// unmounted, since backups would then fill the one beneath, which may be the log's.
func (f *Folder) Check() error {
	mount := mountOf(f.Dir)
	own, _ := deviceOf(f.dataDir)
	apart := !isOn(mount, own)
	if below, _ := filepath.Rel(mount, f.Mount); f.Apart && !apart || below != "." && filepath.IsLocal(below) {
		return fmt.Errorf("the disk of %s is no longer mounted at %s: mount it, or, to use the disk beneath, remove %s and restart the replica",
			f.Dir, f.Mount, f.notePath())
	}
	f.Mount, f.Apart = mount, apart
	return vfs.MakeDir(f.Dir)
}

// Note has later runs expect the disk that Check last saw.
func (f *Folder) Note() error {
	seen := f.place
	if !seen.Apart {
		seen = place{} // The two can only be moved together.
	}
	if seen == f.noted {
		return nil
	}
	err := WriteFile(f.notePath(), func(w io.Writer) error { return json.NewEncoder(w).Encode(seen) })
	if err == nil {
		f.noted = seen
	}
	return err
}

// mountOf returns the mount point of the disk that a folder is on, or would be made on.
func mountOf(dir string) string {
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		device, exists := deviceOf(dir)
		if resolved, err := filepath.EvalSymlinks(dir); err == nil {
			dir = resolved
		}
		if exists && !isOn(filepath.Dir(dir), device) {
			break
		}
	}
	return dir
}

func isOn(dir string, device uint64) bool {
	own, exists := deviceOf(dir)
	return exists && own == device
}

func deviceOf(dir string) (device uint64, exists bool) {
	info, err := os.Stat(dir + "/.") // The dot wakes an automounter.
	if err != nil {
		return 0, false
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev), true //nolint:unconvert // Its type depends on the system.
}
