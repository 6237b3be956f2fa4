package arena

import (
	"slices"

	"golang.org/x/sys/unix"
)

// preferHugePages spares most record lookups a page-table walk. It is only advice.
func preferHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// avoidHugePages keeps untouched memory from becoming resident. Huge pages already made stay.
func avoidHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_NOHUGEPAGE) }

// Populate takes the page faults of a region from MapAhead, where the system can. It changes no
// byte, so any goroutine may call it while the store is in use, until Close.
func Populate(region []byte) {
	// Each call can hold up the process's other mappings, so none is long.
	for piece := range slices.Chunk(region, 2<<20) {
		if unix.Madvise(piece, unix.MADV_POPULATE_WRITE) != nil {
			return
		}
	}
}
