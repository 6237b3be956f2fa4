package heap

import "golang.org/x/sys/unix"

func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate changes no byte, so the memory may be in use.
func populate(address uintptr, bytes int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(bytes), unix.MADV_POPULATE_WRITE)
}
