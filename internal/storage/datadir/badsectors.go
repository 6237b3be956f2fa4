package datadir

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A forgivingFS reads zeros where the disk cannot be read, so that recovery treats a bad sector as any other
// damage. Zeros could pass for a torn write, so it also remembers the files.
type forgivingFS struct {
	vfs.FS

	mu  sync.Mutex
	bad map[string]int64 // a place in each
}

type forgivingFile struct {
	vfs.File
	fs   *forgivingFS
	name string
}

func forgive(fs vfs.FS) *forgivingFS { return &forgivingFS{FS: fs, bad: map[string]int64{}} }

func (f *forgivingFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return forgivingFile{file, f, name}, nil
}

// Rename gives the log a fresh file in place of a bad one that it would use again.
func (f *forgivingFS) Rename(from, to string) error {
	f.mu.Lock()
	_, bad := f.bad[from]
	f.mu.Unlock()
	if !bad || !wal.Owns(to) {
		return f.FS.Rename(from, to)
	}
	size, err := vfs.SizeOf(f.FS, from)
	if err != nil {
		return err
	}
	fresh, err := f.Create(to)
	if err != nil {
		return err
	}
	if err := errors.Join(fresh.Allocate(size), fresh.Close()); err != nil {
		return errors.Join(err, f.Remove(to))
	}
	return f.Remove(from)
}

// damage describes what could not be read.
func (f *forgivingFS) damage() (sentences []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(f.bad)) {
		sentences = append(sentences, fmt.Sprintf("The disk cannot read the file %s at byte %d.", name, f.bad[name]))
	}
	return sentences
}

func (f forgivingFile) ReadAt(p []byte, offset int64) (read int, err error) {
	if read, err = f.File.ReadAt(p, offset); !errors.Is(err, syscall.EIO) {
		return read, err
	}
	size, err := f.Size()
	for read = 0; read < len(p) && err == nil; {
		at := offset + int64(read)
		page := p[read:min(read+int(vfs.PageBytes-at%vfs.PageBytes), len(p))]
		var n int
		if n, err = f.File.ReadAt(page, at); errors.Is(err, syscall.EIO) && at < size {
			f.fs.mu.Lock()
			f.fs.bad[f.name] = at
			f.fs.mu.Unlock()
			clear(page)
			n, err = int(min(int64(len(page)), size-at)), nil
		}
		read += n
	}
	return read, err
}
