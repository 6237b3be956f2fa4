package latency

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestQuantilesAreWithinABucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h Histogram
		h.Add(time.Hour)
		earlier := h
		all := rapid.SliceOfN(rapid.Int64Range(100e3+1, 10e9), 1, 99).Draw(t, "durations")
		for _, d := range all {
			h.Add(time.Duration(d))
		}
		// Of fewer than a hundred, the p99 is the longest.
		got, want := float64(h.Since(earlier).Quantile(0.99)), float64(slices.Max(all))
		if got > want*1.15 || want > got*1.15 {
			t.Fatalf("p99 = %v, want about %v", got, want)
		}
	})
}

func TestEdges(t *testing.T) {
	var h Histogram
	if h.Quantile(0.99) != 0 {
		t.Error("an empty histogram has a p99")
	}
	h.Add(25 * time.Millisecond)
	if i := slices.Index(h.Counts[:], 1); Bound(i) != 25*time.Millisecond {
		t.Errorf("25 ms fell under %v", Bound(i))
	}
	h.Merge(slices.Repeat([]uint64{1}, 2*Buckets))
	if h.Count() != Buckets+1 || h.Quantile(1) != 10*time.Second {
		t.Errorf("count %d, longest %v", h.Count(), h.Quantile(1))
	}
	if n := testing.AllocsPerRun(100, func() { h.Add(time.Millisecond) }); n != 0 {
		t.Errorf("Add allocates %v times", n)
	}
}

func BenchmarkAdd(b *testing.B) {
	var h Histogram
	for i := uint32(0); b.Loop(); i++ {
		h.Add(time.Duration(2e6 + i*2654435761>>10))
	}
}
