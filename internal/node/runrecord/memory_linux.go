package runrecord

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func checkInMemory(dir string) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if kind := uint32(stat.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not in memory (tmpfs), so it could go back with the disk", dir)
	}
	return nil
}
