package lab

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
)

// A Size compares what the replicas took with what they held. Each figure is the highest of any replica.
type Size struct {
	StateBytes int64 `json:"state_bytes"` // of the values that were stored beforehand
	// StoredMiB is the resident memory once they were, before the load had made any history.
	StoredMiB int `json:"stored_memory_mib"`
	MemoryMiB int `json:"peak_memory_mib"`
	DiskMiB   int `json:"peak_disk_mib"`
}

func (s *Size) print(w io.Writer) {
	fmt.Fprintf(w, "%s of values took %d MiB of memory, or %.2f times as much; under load, at most %d MiB, and %d MiB of disk\n",
		humanize.Bytes(uint64(s.StateBytes)), s.StoredMiB, ratio(float64(s.StoredMiB<<20), float64(s.StateBytes)), s.MemoryMiB, s.DiskMiB)
}

// A Backup was saved under load, and restored after the run.
type Backup struct {
	Bytes   int64   `json:"bytes"`
	Save    float64 `json:"save"`
	Restore float64 `json:"restore"`
}

func (b Backup) print(w io.Writer) {
	fmt.Fprintf(w, "a backup of %s was saved in %.1f s, and restored in %.1f s\n", humanize.Bytes(uint64(b.Bytes)), b.Save/1000, b.Restore/1000)
}

// An Archive was kept throughout the load, and restored after the run.
type Archive struct {
	Bytes   int64   `json:"bytes"`
	Oldest  float64 `json:"oldest"` // that its newest restorable moment ever was
	Gaps    int     `json:"gaps"`
	Restore float64 `json:"restore"`
	Read    float64 `json:"read"` // all its bytes, and nothing more
}

func (a *Archive) print(w io.Writer) {
	fmt.Fprintf(w, "an archive of %s was at most %.1f s behind, with %d gaps; restoring it took %.1f s, and reading it %.1f s\n",
		humanize.Bytes(uint64(a.Bytes)), a.Oldest/1000, a.Gaps, a.Restore/1000, a.Read/1000)
}
