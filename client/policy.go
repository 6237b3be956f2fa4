package client

import "time"

// The types in this file read no clock and do no I/O.

// A latencyFloor is about the least latency of the last few hundred calls of a kind.
type latencyFloor struct{ value time.Duration }

func (f *latencyFloor) observe(latency time.Duration) {
	if f.value == 0 || latency < f.value {
		f.value = latency
	}
	f.value += min(latency-f.value, f.value) / 256
}

// A retry budget adds at most one copy for every commandsPerToken commands, after a burst.
const (
	commandsPerToken = 20
	retryBurst       = 5
)

// A bucket holds up to burst tokens. It starts full.
type bucket struct {
	burst int
	spent int // in commands
}

func (b *bucket) earn(commands int) { b.spent = max(0, b.spent-commands) }

func (b *bucket) ready() bool { return b.spent+commandsPerToken <= b.burst*commandsPerToken }

func (b *bucket) take() bool {
	if !b.ready() {
		return false
	}
	b.spent += commandsPerToken
	return true
}

const (
	// probePeriod is the longest that an empty retry budget goes without allowing a retry.
	probePeriod = 900 * time.Millisecond
	// calmAfter is how long without a failure shows that the trouble is over.
	calmAfter = 500 * time.Millisecond
)

// A retryBudget keeps retries to a trickle while commands fail. Once they have stopped failing,
// each success pays for two retries, so a backlog of any size clears in a few round trips.
type retryBudget struct {
	bucket
	lastRetry, lastFailure time.Time
}

func (b *retryBudget) failed(now time.Time) { b.lastFailure = now }

func (b *retryBudget) succeeded(now time.Time) {
	if b.spent > 0 && now.Sub(b.lastFailure) >= calmAfter {
		b.earn(2 * commandsPerToken)
	}
}

func (b *retryBudget) allow(now time.Time) bool {
	if !b.take() && now.Before(b.nextProbe()) {
		return false
	}
	b.lastRetry = now
	return true
}

func (b *retryBudget) nextProbe() time.Time { return b.lastRetry.Add(probePeriod) }

// backoff is the longest wait after some number of failures in a row: first, doubling up to limit.
func backoff(first, limit time.Duration, failures int) time.Duration {
	return min(first<<min(failures-1, 16), limit)
}
