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
