// Package netpath estimates the round trip and the rate of the path to one other machine. Windows and
// timeouts follow from the estimate, so that they need no setting for near, far, wide or narrow links.
//
// Queues only lengthen a round trip, and an idle sender only lowers a rate. So the estimate is the least
// recent round trip, and the greatest recent rate.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package netpath

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A round trip is remembered for between one and two epochs.
	epoch = 500 * time.Millisecond
	// turnaround allows for the time that the two ends take to act on what they receive.
	turnaround = 10 * time.Millisecond
	// rounds is how many measurements of the rate are remembered.
	rounds = 8
	// Timeout is leastTimeout, which outlasts a busy machine's pauses, and patientRoundTrips, in which
	// a request and the first bytes of its answer can each be lost once.
	leastTimeout      = 100 * time.Millisecond
	patientRoundTrips = 4
)

// An Estimate is what is known of one path. The zero value knows nothing, and is ready for use.
type Estimate struct {
	distance        time.Duration
	least, previous time.Duration // round trips, in this epoch and the one before
	epochEnds       time.Duration

	rates      [rounds]float64 // a ring, in bytes a second
	measured   int
	roundBegan time.Duration
	roundBytes int
}

// Timed records a round trip. It is loaded if the caller's own window may have filled a queue on the way. Such
// a one can only lower the estimate, or else the window and the queue would make each other grow.
func (e *Estimate) Timed(roundTrip time.Duration, loaded bool, now time.Duration) {
	if !loaded && now >= e.epochEnds {
		e.previous = e.least
		e.least = roundTrip
		e.epochEnds = now + epoch
	}
	e.least = min(cmp.Or(e.least, roundTrip), roundTrip)
	e.distance = min(cmp.Or(e.distance, roundTrip), roundTrip)
}

// Distance is the least round trip ever, which no queue can raise however long it stands.
func (e *Estimate) Distance() time.Duration { return e.distance }

// RoundTrip is the least of the recent ones.
func (e *Estimate) RoundTrip() time.Duration { return min(e.least, cmp.Or(e.previous, e.least)) }

// round is the time over which the rate is measured.
func (e *Estimate) round() time.Duration { return e.RoundTrip() + turnaround }

// Resume says that bytes are wanted again, so that the time in which none were does not lower the rate.
func (e *Estimate) Resume(now time.Duration) {
	e.roundBegan = now
	e.roundBytes = 0
}

// Carried records that bytes have crossed the path.
func (e *Estimate) Carried(bytes int, now time.Duration) {
	e.roundBytes += bytes
	elapsed := now - e.roundBegan
	rate := &e.rates[e.measured%rounds]
	*rate = max(*rate, float64(e.roundBytes)/max(elapsed, e.round()).Seconds())
	if elapsed >= e.round() {
		e.measured++
		e.rates[e.measured%rounds] = 0
		e.Resume(now)
	}
}

// Rate is the most that the path has lately carried, in bytes a second. It may be able to carry more.
func (e *Estimate) Rate() float64 { return slices.Max(e.rates[:]) }

// Window is how many bytes to have outstanding. It doubles in each round until the path is full, and then
// keeps about a round's worth queued. The caller sets its least, which must let something cross, and its most.
func (e *Estimate) Window() int { return int(2 * e.Rate() * e.round().Seconds()) }

// Timeout is how long to wait for the next byte. It is never the time for a whole message, which may be any length.
func (e *Estimate) Timeout() time.Duration { return leastTimeout + patientRoundTrips*e.RoundTrip() }
