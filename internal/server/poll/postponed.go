package poll

import "time"

const (
	// A shard is swamped while it has so many sockets to read at once, or to write to apart from a broadcast.
	swampedSockets = 128
	// longestPostponement leaves a fleet that reconnects time to renew its leases.
	longestPostponement = 3 * time.Second
	// postponementReview is how often a flusher with nothing else to do looks whether it is over.
	postponementReview = 2 * time.Millisecond
)

// A postponement says when a shard does its Postponed work.
//
// Invariants:
//   - That waits only while the shard is swamped.
//   - Once some has been waiting for longestPostponement, none waits until it is all done.
type postponement struct {
	ends time.Time // zero while there is no such work
}

// holds is told how things stand before each turn, and reports whether the work must go on waiting.
func (p *postponement) holds(now time.Time, swamped bool) bool {
	if p.ends.IsZero() {
		p.ends = now.Add(longestPostponement)
	}
	return swamped && now.Before(p.ends)
}

// done is told that none is left.
func (p *postponement) done() { p.ends = time.Time{} }
