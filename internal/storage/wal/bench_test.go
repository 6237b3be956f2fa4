package wal

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkGroupCommit writes and syncs 64 KB at a time in the folder $TMPDIR.
func BenchmarkGroupCommit(b *testing.B) {
	const entryBytes, commitsPerCycle = 64 << 10, 4096
	for _, mode := range []string{"unprepared", "recycled"} {
		b.Run(mode, func(b *testing.B) {
			w := newWriter(b, realFolder(b), 0, entryBytes)
			defer w.Close()
			nudge, stop := keepPrepared(b, w.Log)
			defer stop()
			commit := func() {
				w.commit(b, 1)
				if mode == "recycled" {
					must(b, w.Release(w.index/commitsPerCycle*commitsPerCycle))
					nudge()
				}
			}
			for range 3 * commitsPerCycle {
				commit()
			}
			var took []time.Duration
			b.SetBytes(entryBytes)
			for b.Loop() {
				start := time.Now()
				commit()
				took = append(took, time.Since(start))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkReplay reads 512 MB of log.
func BenchmarkReplay(b *testing.B) {
	const entryBytes, entries = 64 << 10, 8192
	fs := realFolder(b)
	w := newWriter(b, fs, 0, entryBytes)
	w.commit(b, entries)
	must(b, w.Close())
	b.SetBytes(entryBytes * entries)
	for b.Loop() {
		r, err := Inspect(fs, testOwner, 0)
		must(b, err)
		must(b, r.Replay(0, func(Record) error { return nil }))
	}
}
