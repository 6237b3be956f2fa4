// Package latency counts durations in fixed buckets. A Histogram is a plain value without
// pointers: its owner adds to it with no lock or allocation, and publishes it by copying it.
package latency

import (
	"fmt"
	"math"
	"time"
)

// Buckets is the number of counts in a Histogram. The last is for all beyond the highest bound.
const Buckets = 102

// bounds runs from 0.1 ms to 10 s in twenty round steps a decade, and so includes 25 ms.
var bounds = func() (b [Buckets - 1]time.Duration) {
	steps := [...]time.Duration{100, 112, 125, 140, 160, 180, 200, 225, 250, 280, 320, 360, 400, 450, 500, 560, 640, 720, 800, 900}
	unit := time.Microsecond
	for i := range b {
		if i > 0 && i%len(steps) == 0 {
			unit *= 10
		}
		b[i] = steps[i%len(steps)] * unit
	}
	return b
}()

// Bound is the longest duration in bucket i, which must not be the last.
func Bound(i int) time.Duration { return bounds[i] }

// A Histogram counts durations. The zero value is empty.
type Histogram struct {
	Counts [Buckets]uint64
	// Seconds is their sum. As a Duration it would overflow within months on a busy replica.
	Seconds float64
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) { h.AddMany(d, 1) }

// AddMany counts a duration n times.
func (h *Histogram) AddMany(d time.Duration, n uint64) {
	h.Counts[BucketOf(d)] += n
	h.Seconds += float64(d) * 1e-9 * float64(int64(n))
}

// BucketOf returns the index in Counts for a duration.
func BucketOf(d time.Duration) int {
	low, high := 0, len(bounds)
	for low < high {
		if middle := (low + high) / 2; d <= bounds[middle] {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// Merge adds counts, as taken from another Histogram, ignoring any that are too many.
func (h *Histogram) Merge(counts []uint64) {
	for i, n := range counts[:min(len(counts), Buckets)] {
		h.Counts[i] += n
	}
}

// Since returns what has been added since earlier was copied from h.
func (h Histogram) Since(earlier Histogram) Histogram {
	for i, n := range earlier.Counts {
		h.Counts[i] -= min(n, h.Counts[i])
	}
	h.Seconds -= earlier.Seconds
	return h
}

// Count is the number of durations.
func (h Histogram) Count() (n uint64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Quantile estimates the duration that the share q is within, or returns zero if h is empty.
// It is off by at most a bucket's width, which is about an eighth.
func (h Histogram) Quantile(q float64) time.Duration {
	rank, lower := q*float64(h.Count()), time.Duration(0)
	if rank == 0 {
		return 0
	}
	for i, upper := range bounds {
		n := float64(h.Counts[i])
		if rank <= n {
			return lower + time.Duration(rank/n*float64(upper-lower))
		}
		rank, lower = rank-n, upper
	}
	return lower
}

// Text writes a duration for people, with no more digits than matter.
func Text(d time.Duration) string {
	switch ms := d.Seconds() * 1000; {
	case ms < 9.95:
		return fmt.Sprintf("%.1f ms", ms)
	case ms < 999.5:
		return fmt.Sprintf("%.0f ms", ms)
	case ms < 9950:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d < 2*time.Minute:
		return fmt.Sprintf("%.0f s", d.Seconds())
	case d < 2*time.Hour:
		return fmt.Sprintf("%.0f min", d.Minutes())
	}
	return fmt.Sprintf("%.0f h", d.Hours())
}

// Never is a time that does not come.
const Never = time.Duration(math.MaxInt64)
