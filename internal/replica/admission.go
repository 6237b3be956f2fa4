package replica

import "time"

const (
	// A queue stands when no call has been answered within tolerableWait, plus a few times
	// what a quorum's disks and network take, for all of standingAfter.
	tolerableWait = 25 * time.Millisecond
	standingAfter = 300 * time.Millisecond
	// On starved machines an answer takes several tolerable waits with no queue at all, and holding
	// fewer calls would only answer fewer. So until the door holds swampFactor times its capacity,
	// it refuses no modest client, which is one with no more than that fraction of it.
	swampFactor = 8
	// overloadLingers keeps the limit on while it is the limit that keeps the queue short.
	overloadLingers = 500 * time.Millisecond
	rateWindow      = 100 * time.Millisecond
	// Under overload batches are a sixteenth of an answer's time apart, up to maxSpacing. That
	// costs clients little, and a batch's fixed cost is most of what a replica can save.
	spacingsAWait = 16
	maxSpacing    = 5 * time.Millisecond
	// A refused client is asked to stay away for refusalRest, or leaderRest from a leader that
	// is being spared. That one holds about leaderBytes of calls.
	refusalRest = 100 * time.Millisecond
	leaderRest  = 500 * time.Millisecond
	leaderBytes = 64 << 10
)

// admission refuses calls when the cluster answers, but more slowly than they come. A burst
// drains by itself and a stall answers nothing, so neither counts: refusing would only turn
// late answers into errors. Once a queue stands, a greedy client is held to what can be answered
// in tolerable time. Once it swamps the door, all clients are, and share that equally.
type admission struct {
	byClient map[uint64]int // bytes unanswered

	lateSince    time.Duration // of the present run of late answers, or zero
	until        time.Duration // the overload's end
	sparedUntil  time.Duration
	swampedUntil time.Duration
	wait         time.Duration // tolerable, as last worked out

	answered, answeredBefore int           // bytes, in this window and the last
	longest, longestBefore   time.Duration // that a write waited, likewise
	windowEnd                time.Duration
}

func (a *admission) overloaded(now time.Duration) bool { return now < a.until }

// capacity is the bytes that are answered in a tolerable wait.
func (a *admission) capacity() int {
	return int(float64(max(a.answered, a.answeredBefore)) * float64(a.wait) / float64(rateWindow))
}

// spacing returns the time to leave between batches, which is least unless there is an overload.
func (a *admission) spacing(least, now time.Duration) time.Duration {
	if !a.overloaded(now) {
		return least
	}
	return max(least, min(max(a.longest, a.longestBefore)/spacingsAWait, maxSpacing))
}

// allows reports whether a client may add to the total bytes unanswered.
func (a *admission) allows(client uint64, total int, now time.Duration) bool {
	if !a.overloaded(now) {
		return true
	}
	if now < a.sparedUntil {
		return total <= 2*leaderBytes && a.byClient[client] <= leaderBytes/max(len(a.byClient), 1)
	}
	limit := a.capacity()
	if total > swampFactor*limit {
		a.swampedUntil = now + overloadLingers
	}
	held := a.byClient[client]
	if total <= limit || held <= limit/max(len(a.byClient), 1) || now >= a.swampedUntil && held <= limit/swampFactor {
		return true
	}
	if now < a.windowEnd { // answers are still coming
		a.until = now + overloadLingers
	}
	return false
}

func (a *admission) took(client uint64, bytes int) { a.byClient[client] += bytes }

func (a *admission) released(client uint64, bytes int) {
	if a.byClient[client] -= bytes; a.byClient[client] == 0 {
		delete(a.byClient, client)
	}
}

// count records an answer.
func (a *admission) count(bytes int, now time.Duration) {
	if now >= a.windowEnd {
		if a.answeredBefore = a.answered; now >= a.windowEnd+rateWindow {
			a.answeredBefore, a.lateSince = 0, 0 // that was a stall
		}
		a.answered, a.windowEnd = 0, now+rateWindow
		a.longest, a.longestBefore = 0, a.longest
	}
	a.answered += bytes
}

// served records a write that got its result after so long. Reads take a shorter way, and
// would hide a queue of writes.
func (a *admission) served(bytes int, waited, now time.Duration) {
	a.count(bytes, now)
	a.longest = max(a.longest, waited)
	switch {
	case waited <= a.wait:
		a.lateSince = 0
	case a.lateSince == 0:
		a.lateSince = now
	case now-a.lateSince >= standingAfter:
		a.until = now + overloadLingers
	}
}

// queuedInSurge records how long the oldest write has waited to be forwarded, while demand is
// far above the usual. That is neither a stall nor worth waiting out.
func (a *admission) queuedInSurge(waited, now time.Duration) {
	if waited > a.wait {
		a.until = now + overloadLingers
	}
}

// spareLeader is told that this replica leads, and that the other doors are overloaded. Its own
// answers soonest, and so would draw every client to the processor on which all depend.
func (a *admission) spareLeader(now time.Duration) {
	a.until, a.sparedUntil = now+overloadLingers, now+overloadLingers
}

// rest is how long a refused client should stay away.
func (a *admission) rest(now time.Duration) time.Duration {
	if now < a.sparedUntil {
		return leaderRest
	}
	return refusalRest
}

// calibrate allows for what an answer takes when there is no queue. What a surge adds to that
// is itself a queue.
func (a *admission) calibrate(usualDisk, usualReply time.Duration, surging bool) {
	if wait := tolerableWait + 4*min(usualDisk, time.Second) + 4*min(usualReply, 100*time.Millisecond); !surging || wait < a.wait {
		a.wait = wait
	}
}
