//go:build linux

// Package volume is a replica's disk, and the ways of ruining it.
package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/harness/lab/shell"
)

// A Volume is a folder, which may be a file system of its own.
type Volume struct {
	// Data is the replica's data directory.
	Data string

	dir, image string
}

// NewFolder makes a volume that is an ordinary folder. It cannot lose power or fill up.
func NewFolder(dir string) (*Volume, error) {
	return &Volume{Data: filepath.Join(dir, "data"), dir: dir}, os.Mkdir(dir, 0o700)
}

// NewFileSystem makes a volume that is a real ext4, on a sparse image beside dir. It needs
// root, and should be in a private mount namespace, so that it goes when the process does.
func NewFileSystem(dir string, bytes int64) (*Volume, error) {
	v, err := NewFolder(dir)
	if err != nil {
		return nil, err
	}
	v.image = dir + ".img"
	if err := errors.Join(os.WriteFile(v.image, nil, 0o600), os.Truncate(v.image, bytes)); err != nil {
		return nil, err
	}
	if err := shell.Run("", "mkfs.ext4", "-q", "-m0", "-b4096", "-N16384", "-Elazy_journal_init=1,nodiscard", v.image); err != nil {
		return nil, err
	}
	return v, v.mount()
}

func (v *Volume) mount() error {
	return shell.Run("", "mount", "-t", "ext4", "-o", "loop,discard,noatime,noinit_itable", v.image, v.dir)
}

// Close unmounts a file system.
func (v *Volume) Close() {
	if v.image != "" {
		_ = unix.Unmount(v.dir, unix.MNT_DETACH) // failing that, it goes with the namespace
	}
}

// LosePower drops all that has not reached the device, and mounts what is left, with the
// journal replay that follows a real power cut. No process may be using the volume.
func (v *Volume) LosePower() error {
	const shutdown, withoutFlushingAnything = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	if v.image == "" {
		return errors.New("an ordinary folder cannot lose power") // and its file system must not be shut down
	}
	var mounted, parent unix.Stat_t
	if unix.Stat(v.dir, &mounted) != nil || unix.Stat(filepath.Dir(v.dir), &parent) != nil || mounted.Dev == parent.Dev {
		return fmt.Errorf("%s is not mounted", v.dir)
	}
	fd, err := unix.Open(v.dir, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = errors.Join(unix.IoctlSetPointerInt(fd, shutdown, withoutFlushingAnything), unix.Close(fd))
	if err != nil {
		return fmt.Errorf("shutting down %s: %w", v.dir, err)
	}
	if err := unmount(v.dir); err != nil {
		return fmt.Errorf("unmounting %s: %w", v.dir, err)
	}
	return v.mount()
}

// unmount outwaits a child that was forked while the volume was open, and has yet to exec.
func unmount(dir string) error {
	err := unix.Unmount(dir, 0)
	for tries := 0; errors.Is(err, unix.EBUSY) && tries < 500; tries++ {
		time.Sleep(10 * time.Millisecond)
		err = unix.Unmount(dir, 0)
	}
	return err
}

func (v *Volume) filler() string { return filepath.Join(v.dir, "filler") }

// Fill takes all the free space of a file system. Calling it again takes what was freed since.
func (v *Volume) Fill() error {
	if v.image == "" {
		return errors.New("an ordinary folder must not be filled")
	}
	file, err := os.OpenFile(v.filler(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for step := int64(1 << 30); step >= 4096; {
		info, err := file.Stat()
		if err == nil {
			err = unix.Fallocate(int(file.Fd()), 0, info.Size(), step)
		}
		if errors.Is(err, unix.ENOSPC) {
			step /= 8
		} else if err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return nil
}

// Free undoes Fill, for good: a power loss must not bring the filler back.
func (v *Volume) Free() error { return v.settle(os.RemoveAll(v.filler())) }

// settle makes the lab's own changes durable, so that a later power loss does not undo half of them.
func (v *Volume) settle(err error) error {
	if err != nil || v.image == "" {
		return err
	}
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.Syncfs(int(dir.Fd()))
}

// Wipe removes the data.
func (v *Volume) Wipe() error { return v.settle(os.RemoveAll(v.Data)) }

// Save copies the data, which nobody may be writing, for Restore.
func (v *Volume) Save() error {
	if _, err := os.Stat(v.Data); errors.Is(err, fs.ErrNotExist) {
		return os.Mkdir(v.dir+".saved", 0o700)
	}
	return shell.Run("", "cp", "-a", v.Data, v.dir+".saved")
}

// Restore replaces the data by the copy that Save made.
func (v *Volume) Restore() error {
	if err := os.RemoveAll(v.Data); err != nil {
		return err
	}
	return v.settle(shell.Run("", "mv", v.dir+".saved", v.Data))
}

// files lists the data files that are not empty, and the space that they take.
func (v *Volume) files() (paths []string, bytes int64) {
	_ = filepath.WalkDir(v.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // files come and go under a running replica
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return paths, bytes
}

// Used is the space that the data takes.
func (v *Volume) Used() int64 {
	_, bytes := v.files()
	return bytes
}

// FlipBits flips n bits, each in a file drawn at random, and says where.
func (v *Volume) FlipBits(n int, rng *rand.Rand) (places []string, err error) {
	paths, _ := v.files()
	for ; n > 0 && len(paths) > 0; n-- {
		path := paths[rng.IntN(len(paths))]
		offset, err := flipBit(path, rng)
		if err != nil {
			return places, err
		}
		places = append(places, fmt.Sprintf("%s@%d", filepath.Base(path), offset))
	}
	return places, v.settle(nil)
}

// flipBit prefers a byte that is not zero, since preallocated files are mostly padding.
func flipBit(path string, rng *rand.Rand) (offset int64, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	var b [1]byte
	for tries := 0; b[0] == 0 && tries < 10000; tries++ {
		offset = rng.Int64N(info.Size())
		if _, err := file.ReadAt(b[:], offset); err != nil {
			return 0, err
		}
	}
	b[0] ^= 1 << rng.IntN(8)
	_, err = file.WriteAt(b[:], offset)
	return offset, err
}
