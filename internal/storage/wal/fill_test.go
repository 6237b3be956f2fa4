package wal

import (
	"sync"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestOnlyNewSpaceIsFilled(t *testing.T) {
	const segmentBytes = 32 << 10
	w := newWriter(t, vfs.NewMem(), segmentBytes, 700)
	pagesOfNext := func() (pages int) {
		must(t, w.Prepare())
		for ; w.Unfilled(); pages++ {
			must(t, w.Fill(vfs.PageBytes))
		}
		for number := w.active.number; w.active.number == number; {
			w.commit(t, 1)
		}
		return pages
	}
	for range 3 {
		if got, want := pagesOfNext(), segmentBytes/vfs.PageBytes-1; got != want {
			t.Errorf("%d pages of a new segment were filled, want all %d after its header's", got, want)
		}
	}
	must(t, w.Release(w.index))
	if got := pagesOfNext(); got != 0 {
		t.Errorf("%d pages of a recycled segment were filled", got)
	}
}

func TestFillingNeverOverwritesARecord(t *testing.T) {
	const segmentBytes, entries = 32 << 10, 5000
	fs := vfs.NewMem()
	w := newWriter(t, fs, segmentBytes, 3000)
	var background sync.WaitGroup
	for _, chore := range []func() error{w.Prepare, func() error { return w.Fill(100) }} {
		background.Go(func() {
			for w.Failed() == nil {
				_ = chore() // A failure is the writer's too.
			}
		})
	}
	w.commit(t, entries)
	must(t, w.Close())
	background.Wait()
	if _, last, damage := recoverLog(t, fs, segmentBytes, 0); last != entries || len(damage) > 0 {
		t.Errorf("the log ends at %d of %d, with the damage %q", last, entries, damage)
	}
}

// The kernel reports a failed write only once, and the file's first sync would otherwise succeed.
func TestAFailedFillEndsTheLog(t *testing.T) {
	fs := vfs.NewMem()
	w := newWriter(t, fs, 32<<10, 700)
	must(t, w.Prepare())
	fs.FailNextSync()
	if w.Fill(vfs.PageBytes) == nil || w.write() == nil {
		t.Error("the log goes on")
	}
}
