package wal

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A hintedFS counts the bytes of each file that it was asked to cache.
type hintedFS struct {
	vfs.FS
	cached map[string]int64
}

func (h hintedFS) Cache(name string, from, to int64) { h.cached[name] += to - from }

// Caching a recycled segment would read it from the disk.
func TestOnlyNewSpaceIsCachedAheadOfTheWriter(t *testing.T) {
	const segmentBytes = 32 << 10
	fs := hintedFS{vfs.NewMem(), map[string]int64{}}
	w := newWriter(t, fs, segmentBytes, 700)
	cachedOfNext := func() int64 {
		for number := w.active.number; w.active.number == number; {
			must(t, w.Prepare())
			w.commit(t, 1)
		}
		return fs.cached[segmentName(w.active.number)]
	}
	for range 3 {
		if got := cachedOfNext(); got != segmentBytes {
			t.Errorf("%d bytes of a new segment were cached, want %d", got, segmentBytes)
		}
	}
	must(t, w.Release(w.index))
	if got := cachedOfNext(); got != 0 {
		t.Errorf("%d bytes of a recycled segment were cached", got)
	}
}
