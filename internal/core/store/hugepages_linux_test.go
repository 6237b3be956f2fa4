package store

import (
	"testing"

	"golang.org/x/sys/unix"
)

// forbidHugePages lasts for the rest of the process.
func forbidHugePages(t testing.TB) {
	if err := unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0); err != nil {
		t.Logf("huge pages stay on, and their faults may be taken for findings: %v", err)
	}
}
