// Package score turns the latencies of an open-loop load into the figures by which a run is judged.
// A command counts in the window in which it was due, and one that failed counts as endlessly slow.
package score

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
)

const (
	// Window is the grain of every figure.
	Window = 100 * time.Millisecond
	// Late is the p99 above which a window is stalled.
	Late = 25 * time.Millisecond
	// Endless is the p99 of a span in which more than one command in a hundred failed.
	Endless = 10 * time.Second
)

// A Sheet records one run. The zero value is empty. Times are from the start of the load.
type Sheet struct{ windows []window }

type window struct {
	due      latency.Histogram
	failed   int
	answered int // in this window, whenever they were due
}

func (s *Sheet) at(t time.Duration) *window {
	for len(s.windows) <= int(t/Window) {
		s.windows = append(s.windows, window{})
	}
	return &s.windows[t/Window]
}

// Answered records a command that succeeded.
func (s *Sheet) Answered(due, now time.Duration) {
	s.at(due).due.Add(now - due)
	s.at(now).answered++
}

// Failed records a command that did not.
func (s *Sheet) Failed(due time.Duration) {
	w := s.at(due)
	w.due.Add(2 * Endless)
	w.failed++
}

func (s *Sheet) span(from, to time.Duration) []window {
	s.at(max(from, to))
	return s.windows[from/Window : max(from, to)/Window]
}

// Quantile is the latency that the share q of the commands due in a span were within.
func (s *Sheet) Quantile(q float64, from, to time.Duration) time.Duration {
	var all latency.Histogram
	windows := s.span(from, to)
	for i := range windows {
		all.Merge(windows[i].due.Counts[:])
	}
	return all.Quantile(q)
}

// P99 is the 99th percentile of a span.
func (s *Sheet) P99(from, to time.Duration) time.Duration { return s.Quantile(0.99, from, to) }

// Failures counts the commands due in a span that failed.
func (s *Sheet) Failures(from, to time.Duration) (n int) {
	for _, w := range s.span(from, to) {
		n += w.failed
	}
	return n
}

// Goodput is the commands a second that were answered during a span.
func (s *Sheet) Goodput(from, to time.Duration) float64 {
	n := 0
	for _, w := range s.span(from, to) {
		n += w.answered
	}
	return float64(n) / (to - from).Seconds()
}

// Stalled is the total length of the windows in a span whose p99 is over Late.
func (s *Sheet) Stalled(from, to time.Duration) (total time.Duration) {
	for _, w := range s.span(from, to) {
		if w.due.Quantile(0.99) > Late {
			total += Window
		}
	}
	return total
}

// Recovery is the time from the start of a span until p99 is within the limit, both over the next
// second and over the rest of the span. It is Endless if that never happens with a second left.
func (s *Sheet) Recovery(limit, from, to time.Duration) time.Duration {
	for at := from; at+time.Second <= to; at += Window {
		if s.P99(at, at+time.Second) <= limit && s.P99(at, to) <= limit {
			return at - from
		}
	}
	return Endless
}
