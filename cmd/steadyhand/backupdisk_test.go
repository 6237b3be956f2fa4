package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// mountedFolder returns a folder on another file system. A link stands in for the mount, and removing it for the unmount.
func mountedFolder(t *testing.T) (mount, dir string) {
	root := t.TempDir()
	disk, err := os.MkdirTemp("/dev/shm", "steadyhand") //nolint:usetesting // It must be on another file system.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(disk) })
	var above, beneath syscall.Stat_t
	must(t, errors.Join(syscall.Stat(disk, &above), syscall.Stat(root, &beneath)))
	if above.Dev == beneath.Dev {
		t.Skip("there is only one file system")
	}
	mount = filepath.Join(root, "mount")
	must(t, os.Symlink(disk, mount))
	return mount, filepath.Join(mount, "backups")
}

func hasBackup(dir string) error {
	if files, _ := filepath.Glob(filepath.Join(dir, "*.snapshot")); len(files) == 0 {
		return errors.New("there is no backup")
	}
	return nil
}

func TestABackupDiskThatFailsAtAStartIsNotReplacedByTheOneBeneath(t *testing.T) {
	mount, dir := mountedFolder(t)
	disk, err := os.Readlink(mount)
	must(t, err)
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=1s")
	c.Kill(0)
	must(t, errors.Join(os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600), c.Restart(0)))
	must(t, c.WaitServing(patient(t), 0))
	must(t, errors.Join(os.Remove(mount), os.Remove(filepath.Join(disk, "backups"))))
	time.Sleep(2500 * time.Millisecond)
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("the folder was made on the disk beneath")
	}
	must(t, os.Symlink(disk, mount))
	eventually(t, func() error { return hasBackup(dir) })
}

func TestAReplicaThatStartsWithoutItsBackupDiskSavesNothingBeneath(t *testing.T) {
	mount, dir := mountedFolder(t)
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=1s")
	eventually(t, func() error { return hasBackup(dir) })
	c.Kill(0)
	must(t, errors.Join(os.Remove(mount), c.Restart(0)))
	must(t, c.WaitServing(patient(t), 0))
	time.Sleep(2500 * time.Millisecond)
	if _, err := os.Stat(mount); err == nil || !strings.Contains(c.Log(0), "no longer mounted") {
		t.Fatalf("the disk beneath is used, or the log does not say why not: %v", err)
	}
	c.Kill(0)
	must(t, errors.Join(os.Remove(filepath.Join(c.DataDir(0), "backup-mount")), c.Restart(0)))
	eventually(t, func() error { return hasBackup(dir) })
}
