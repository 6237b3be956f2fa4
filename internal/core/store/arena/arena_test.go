package arena

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestSizeClassesFitAndStayApart(t *testing.T) {
	const headerBytes = 1024 // more than a record's
	sizes := map[uint32]uint32{}
	for n := 1; n <= service.DefaultRequestBytes+headerBytes; n++ {
		class, size := sizeClass(n)
		if known := sizes[class]; int(size) < n || int(size) > n+max(15, n/8) || size%16 != 0 || known != 0 && known != size {
			t.Fatalf("%d bytes get class %d of size %d, which had size %d", n, class, size, known)
		}
		sizes[class] = size
	}
}

func TestSlotsStayApartInSmallPagesAndBeyondThem(t *testing.T) {
	for _, pagesBefore := range []int{1, maxSmallPages - 1} {
		var a Arena
		for range pagesBefore {
			a.pages.Append(page{})
			a.spans.Append(span{})
		}
		var refs []Ref
		for i := range 6 * pageSlots {
			a.Free(Allocate[int](&a, RecordSlot, i%2*1000))
			refs = append(refs, Allocate[int](&a, RecordSlot, i%2*1000))
			*View[int](&a, refs[i]) = i
		}
		for i, r := range refs {
			if got := *View[int](&a, r); got != i {
				t.Fatalf("after %d pages, slot %d holds %d", pagesBefore, i, got)
			}
			a.Free(r)
		}
		if a.Used() != 0 || a.Pages() > maxSmallPages+6 {
			t.Errorf("after %d pages, it came to %d, with %d bytes left in use", pagesBefore, a.Pages(), a.Used())
		}
		a.Close()
	}
}

// BenchmarkFirstTouch times the page faults of a growing store, by the 2 MiB.
func BenchmarkFirstTouch(b *testing.B) {
	var a Arena
	defer a.Close()
	var times []time.Duration
	for b.Loop() {
		for a.Close(); a.mapped < 1<<30; {
			for piece := range slices.Chunk(a.mapRegion(smallPageBytes), 2<<20) {
				start := time.Now()
				for i := 0; i < len(piece); i += 4096 {
					piece[i] = 1
				}
				times = append(times, time.Since(start))
			}
		}
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
}
