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

// holds reports whether Postponed work must go on waiting.
//
// Invariants:
//   - That waits only while the shard is swamped.
//   - Each piece waits for longestPostponement at most, and then for its turn. Later ones are not let go with it.
func holds(waited time.Duration, swamped bool) bool { return swamped && waited < longestPostponement }

// Swamped reports whether the shard is behind with a crowd, or is about to be, so that newcomers' work that can wait should be Postponed.
func (f *Flusher[C]) CPUOverloaded() bool {
	return f.behind.Load() || f.poller.Load().isBehind() || f.handshakes.count(time.Since(f.epoch)) >= arrivingSockets
}

// BeginHandshake is told when a client is greeted that will make no call before it has replied.
func (f *Flusher[C]) BeginHandshake(at time.Time) { f.handshakes.begin(at.Sub(f.epoch)) }

// EndHandshake is told, once, that such a client has replied or gone.
func (f *Flusher[C]) EndHandshake(began time.Time) { f.handshakes.end(began.Sub(f.epoch)) }
