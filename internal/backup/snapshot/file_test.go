package snapshot

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// withFullDisk runs do while no file of this process can grow beyond a size.
func withFullDisk(t *testing.T, size int, do func()) {
	var usual syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual)
	err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(size), Max: usual.Max}))
	do()
	if err := errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual)); err != nil {
		t.Fatal(err)
	}
}

func TestAFailedWriteReplacesNoFileThoughItsErrorIsDropped(t *testing.T) {
	const piece, pieces = "abc", 3
	path := filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(path, []byte("sound"), 0o600); err != nil {
		t.Fatal(err)
	}
	for fullAt := range pieces * len(piece) {
		err := WriteFile(path, func(file io.Writer) error {
			write := func() { _, _ = io.WriteString(file, piece) }
			for i := range pieces {
				if i == fullAt/len(piece) {
					withFullDisk(t, fullAt, write)
				} else {
					write()
				}
			}
			return nil
		})
		if kept, _ := os.ReadFile(path); !errors.Is(err, syscall.EFBIG) || string(kept) != "sound" {
			t.Fatalf("with the disk full for a moment at byte %d, the file has %q, and the error is %v", fullAt, kept, err)
		}
	}
}
