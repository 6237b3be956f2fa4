package replica

import "time"

const (
	// A queue stands when no call has been answered within tolerableWait, plus a few times
	// what a quorum's disks and network take, for all of standingAfter.
	tolerableWait = 25 * time.Millisecond
	standingAfter = 300 * time.Millisecond
	// overloadLingers keeps the limit on while it is the limit that keeps the queue short.
	overloadLingers = 500 * time.Millisecond
	rateWindow      = 100 * time.Millisecond
)

// admission refuses calls when the cluster answers, but more slowly than they come. A burst
// drains by itself and a stall answers nothing, so neither counts: refusing would only turn
// late answers into errors. Once a queue stands, the door holds no more than can be answered
// in tolerable time, shared equally among the clients that want it.
type admission struct {
	byClient map[uint64]int // bytes unanswered

	lateSince time.Duration // of the present run of late answers, or zero
	until     time.Duration // the overload's end
	wait      time.Duration // tolerable, as last worked out

	answered, answeredBefore int // bytes, in this window and the last
	windowEnd                time.Duration
}

// allows reports whether a client may add to the total bytes unanswered.
func (a *admission) allows(client uint64, total int, now time.Duration) bool {
	if now >= a.until {
		return true
	}
	limit := int(float64(max(a.answered, a.answeredBefore)) * float64(a.wait) / float64(rateWindow))
	if total <= limit || a.byClient[client] <= limit/max(len(a.byClient), 1) {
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
	}
	a.answered += bytes
}

// served records a write that got its result after so long. Reads take a shorter way, and
// would hide a queue of writes.
func (a *admission) served(bytes int, waited, now time.Duration) {
	a.count(bytes, now)
	switch {
	case waited <= a.wait:
		a.lateSince = 0
	case a.lateSince == 0:
		a.lateSince = now
	case now-a.lateSince >= standingAfter:
		a.until = now + overloadLingers
	}
}

// calibrate allows for what an answer takes when there is no queue.
func (a *admission) calibrate(usualDisk, usualReply time.Duration) {
	a.wait = tolerableWait + 4*min(usualDisk, time.Second) + 4*min(usualReply, 100*time.Millisecond)
}
