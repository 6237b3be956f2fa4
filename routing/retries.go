package routing

import "time"

const (
	// A retry budget adds at most one copy for every callsPerRetry calls, after a burst of retryBurst.
	callsPerRetry = 20
	retryBurst    = 5
	// probePeriod is the longest that an empty retry budget goes without allowing a retry.
	probePeriod = 900 * time.Millisecond
	// calmAfter is how long without a failure shows that the trouble is over.
	calmAfter = 500 * time.Millisecond

	firstRetryPause = 5 * time.Millisecond
	maxRetryPause   = 250 * time.Millisecond
)

// RetryPause returns how long a call waits for its next copy after so many failures in a row.
func (r *Router[T]) RetryPause(failures int) time.Duration {
	return r.jitter(min(firstRetryPause<<min(failures-1, 16), maxRetryPause))
}

// A RetryBudget keeps retries to a trickle while calls fail. Once they have stopped failing, each success pays for
// two retries, so a backlog of any size clears in a few round trips. The zero value is full.
type RetryBudget struct {
	spent           int // in calls
	probeAt, calmAt time.Duration
}

// Began is told of each new call, which earns part of a retry.
func (b *RetryBudget) Began() { b.spent = max(b.spent-1, 0) }

// Failed is told of an answer that calls for a retry.
func (b *RetryBudget) Failed(now time.Duration) { b.calmAt = now + calmAfter }

// Succeeded is told that the cluster has given a call's outcome.
func (b *RetryBudget) Succeeded(now time.Duration) {
	if now >= b.calmAt {
		b.spent = max(b.spent-2*callsPerRetry, 0)
	}
}

// Ready reports whether a retry has been earned.
func (b *RetryBudget) Ready() bool { return b.spent <= (retryBurst-1)*callsPerRetry }

// Allow reports whether a retry may be sent now, and if so charges for it.
func (b *RetryBudget) Allow(now time.Duration) bool {
	switch {
	case b.Ready():
		b.spent += callsPerRetry
	case now < b.probeAt:
		return false
	}
	b.probeAt = now + probePeriod
	return true
}

// NextProbe returns when Allow will agree even if nothing has been earned.
func (b *RetryBudget) NextProbe() time.Duration { return b.probeAt }
