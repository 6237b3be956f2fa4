package store

import "golang.org/x/sys/unix"

// preferHugePages spares most record lookups a page-table walk. It is only advice.
func preferHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
