// Package uplink works out how much a replica's network link can send, from what its connections to
// its peers deliver. It does no I/O and reads no clock.
//
// A rate alone says only how much was asked of the link. It is the link's capacity if data was waiting
// to leave the machine all the while. That also tells a full link from a long path, where nothing waits.
package uplink

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

const (
	// rateWindow is long enough that a burst of acknowledgements does not pass for capacity.
	rateWindow = 100 * time.Millisecond
	// rateWindows is how many of those count as recent. They must outlast what a full link was accused of.
	rateWindows = 10
	// Below SlowRate, in bytes a second, a few acknowledgements more or less would halve or double what linkowner.FullWindow measures.
	SlowRate = 8e6
)

// A Sample is a look at all the connections to peers.
type Sample struct {
	At time.Duration
	// Delivered counts the bytes that peers have acknowledged. It never falls.
	Delivered uint64
	// Waiting is how many of the Peers had data that was written before the previous sample, and has
	// yet to leave this machine.
	Waiting, Peers int
	linkowner.Load
}

// Figures are in bytes a second. Zero means unknown.
type Figures struct {
	// Recent is the most that the link has delivered in the last second, and Best the most ever.
	Recent, Best int64
	// Full is what it delivers now, if it is full. Limit is the most that it ever has while full, since
	// at times clients take much of the link.
	Full, Limit int64
	// Queues says that data has lately waited for the link, if only for a moment.
	Queues bool
	// Load is of all the replica's traffic, clients' included.
	linkowner.Load
}

// A Meter turns samples into Figures. The zero value is ready for use.
type Meter struct {
	figures     Figures
	last        Sample
	rateFrom    Sample
	fullFrom    Sample
	rates       [rateWindows]int64 // a ring of the most in each window
	next        int
	queuesUntil time.Duration
}

func rate(from, to Sample) int64 {
	return int64(float64(to.Delivered-from.Delivered) / (to.At - from.At).Seconds())
}

// Observe takes a sample, unless it is no later than the last one.
func (m *Meter) Observe(s Sample) {
	if s.At <= m.last.At {
		return
	}
	f := &m.figures
	if s.At-m.rateFrom.At >= rateWindow {
		whole := rate(m.rateFrom, s)
		f.Best = max(f.Best, whole)
		m.rates[m.next] = max(m.rates[m.next], whole)
		m.next = (m.next + 1) % rateWindows
		m.rates[m.next] = 0
		m.rateFrom = s
	}
	window := linkowner.FullWindow
	if f.Recent < SlowRate && rate(m.fullFrom, s) < SlowRate {
		window = rateWindow
	}
	// Data that waits for a minority shows only that they are slow. A gap between samples may be a pause
	// of this machine, in which it sent nothing.
	if 2*s.Waiting <= s.Peers || s.At-m.last.At > window/2 {
		m.fullFrom = s
		f.Full = 0
	} else if s.At-m.fullFrom.At >= window {
		f.Full = rate(m.fullFrom, s)
		f.Limit = max(f.Limit, f.Full)
		m.rates[m.next] = max(m.rates[m.next], f.Full)
		m.fullFrom = s
	}
	if m.fullFrom != s || f.Full > 0 {
		m.queuesUntil = s.At + rateWindows*rateWindow
	}
	f.Queues = s.At < m.queuesUntil
	f.Load = s.Load
	m.last = s
	f.Recent = slices.Max(m.rates[:])
}

// Figures returns what is known so far.
func (m *Meter) Figures() Figures { return m.figures }
