package routing

import "time"

// These are of the waiting room. See journal/backlogs.md.
const (
	// staleAfter is the longest wait that is left to drain in order. With a third of the capacity to spare, that takes
	// three times as long, which is within the 2 s in which an overload's effects must end.
	staleAfter = 500 * time.Millisecond
	// A queue is shrinking once it has lost one part in shrinkPart of its peak, and at least leastShrink calls.
	// A window's own swings move it by less.
	shrinkPart  = 16
	leastShrink = 3
	// A backlog is starved if it has had less than one turn for every starvedPart fresh calls, for paceTime.
	starvedPart = 8
	// A call is not sent with less than reserveFactor times the latest answer's time left, or one part in that many of its own.
	// It would probably time out in the cluster, with an unknown outcome, and take the place of a call that would not.
	reserveFactor = 4

	// After a late answer, a client with a backlog sends at paceShare of the rate at which it was answered in the overload.
	// At 0.85, the p99 of simulated replicas that were short of processors stayed at five times its healthy value.
	paceShare = 0.7
	// The share is hopelessShare while calls are running out of time. Saving a few more is not worth delaying the fresh ones.
	hopelessShare = 0.1
	// After a run of n prompt answers, the share is greater by the square of n/paceRun. So it stays near a limit
	// that is still there, and soon leaves one that has gone.
	paceRun = 32
	// paceTime is how long a client remembers its rate of answers, and that its queue is hopeless.
	paceTime = 2 * staleAfter
)
