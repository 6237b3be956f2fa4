package vfs

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRootCountsTheBlocksThatAreReservedForIt(t *testing.T) {
	for name, c := range map[string]struct {
		root bool
		stat syscall.Statfs_t
		want uint64
	}{
		"root":          {true, syscall.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bfree: 50_000}, 50_000 - 4096},
		"another user":  {false, syscall.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bfree: 50_000}, 0},
		"quite full":    {true, syscall.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bfree: 4000}, 0},
		"none reserved": {true, syscall.Statfs_t{Type: unix.EXT4_SUPER_MAGIC, Bfree: 5096, Bavail: 1000}, 1000},
		"not ext4":      {true, syscall.Statfs_t{Type: unix.TMPFS_MAGIC, Bfree: 50_000, Bavail: 7}, 7},
	} {
		c.stat.Blocks = 1 << 20
		if got := (&osFS{root: c.root}).usableBlocks(&c.stat); got != c.want {
			t.Errorf("%s: %d blocks are usable, want %d", name, got, c.want)
		}
	}
}
