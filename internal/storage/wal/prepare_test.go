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
	defer func(usual int64) { kernelPageBytes = usual }(kernelPageBytes)
	for _, c := range []struct{ kernelPage, want int64 }{{vfs.PageBytes, 0}, {64 << 10, segmentBytes}} { // B1536
		kernelPageBytes = c.kernelPage
		if got := cachedOfNext(); got != c.want {
			t.Errorf("with pages of %d bytes, %d bytes of a recycled segment were cached", c.kernelPage, got)
		}
	}
}
