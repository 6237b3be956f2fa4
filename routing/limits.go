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
	// A call is not sent with less than reserveFactor times the latest answer's time left, or one part in that many of its own.
	// It would probably time out in the cluster, with an unknown outcome, and take the place of a call that would not.
	reserveFactor = 4

	// A backlog's calls should be sent within drainWithin of their beginning, or sooner if their deadlines call for it.
	// That leaves a call of the usual 5 s time for a few late answers to slow the pace.
	drainWithin = 6 * staleAfter
	// While answers are late, a backlog has leastShare of the capacity. A run of paceRun prompt answers, which takes at least
	// paceTime, adds the whole of it. See journal/backlog-pace.md.
	// A hopeless backlog has one part in paceRun, and the cube of the run over paceRun. Saving a few more calls is not
	// worth delaying the fresh ones. So it stays well under a limit that is still there, and soon leaves one that has gone.
	leastShare = 0.125
	paceRun    = 32
	// A backlog that has overrun the cluster keeps to overrunShare of its top rate. A ration hides the excess for a while, so half is too much.
	overrunShare = 0.4
	// paceTime is how long a client remembers its rate of answers, that its queue is hopeless, and that fresh calls come.
	paceTime = 2 * staleAfter
)
