package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// An uncachedFS counts the pages that a kernel with nothing cached would have to read.
type uncachedFS struct {
	vfs.FS
	reads *int
}

type uncachedFile struct {
	vfs.File
	reads *int
}

func (u uncachedFS) Create(name string) (vfs.File, error) {
	file, err := u.FS.Create(name)
	return uncachedFile{file, u.reads}, err
}

func (u uncachedFS) Open(name string) (vfs.File, error) {
	file, err := u.FS.Open(name)
	return uncachedFile{file, u.reads}, err
}

func (u uncachedFile) WriteAt(p []byte, at int64) (int, error) {
	size, _ := u.Size()
	if end := at + int64(len(p)); at%vfs.PageBytes != 0 || (end%vfs.PageBytes != 0 && end < size) {
		*u.reads++
	}
	return u.File.WriteAt(p, at)
}

func TestACommitNeverReadsTheDisk(t *testing.T) {
	const segmentBytes = 32 << 10
	for _, entryBytes := range []int{1, 700, 4000, 3 * segmentBytes} { // the last stretches its segments
		mem, reads := vfs.NewMem(), 0
		w := newWriter(t, uncachedFS{mem, &reads}, segmentBytes, entryBytes)
		for i := range 150 {
			must(t, w.Prepare())
			for range i % 3 {
				must(t, w.write())
			}
			w.commit(t, 1)
			covered := w.index - 1
			must(t, w.Release(covered))

			crashed := mem.Clone()
			crashed.Crash(rand.New(rand.NewPCG(w.index, 0)))
			if _, last, damage := recoverLog(t, crashed, segmentBytes, covered); last != w.index || damage != nil {
				t.Fatalf("entries of %d bytes: last %d, want %d; damage %q", entryBytes, last, w.index, damage)
			}
		}
		if reads > 0 {
			t.Errorf("entries of %d bytes: %d writes changed part of a page", entryBytes, reads)
		}
	}
}
