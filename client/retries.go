package client

import (
	"slices"
	"time"
)

// retries keeps the calls that have no copy out, and must wait for a budget before they get another. Each is nudged when it may.
type retries struct {
	scheduler *scheduler
	lanes     [laneCount]lane
}

func newRetries(m *scheduler) retries {
	q := retries{scheduler: m}
	for i := range q.lanes {
		q.lanes[i].budget.burst = retryBurst
	}
	return q
}

// Renewals have a lane of their own, so that other commands cannot use up their retries.
const (
	commonLane = iota
	renewalLane
	laneCount
)

// A lane is a retry budget and the calls that wait for it, oldest first. Each of those is a
// blocked caller, which is what bounds the queue.
type lane struct {
	budget  retryBudget
	waiting []*call
}

func (c *call) lane() int {
	if c.class == renewal {
		return renewalLane
	}
	return commonLane
}

func (l *lane) leave(c *call) {
	if c.queued {
		i := slices.Index(l.waiting, c)
		l.waiting, c.queued = slices.Delete(l.waiting, i, i+1), false
	}
}

func (q *retries) laneOf(c *call) *lane { return &q.lanes[c.lane()] }

// release lets as many calls retry as the budget allows.
func (q *retries) release(l *lane, now time.Time) {
	for len(l.waiting) > 0 && l.budget.allow(now) {
		c := l.waiting[0]
		l.leave(c)
		c.paid = true
		q.scheduler.nudge(c)
	}
}

// succeeded is told that the cluster has given a command's outcome.
func (q *retries) succeeded(now time.Time) {
	for i := range q.lanes {
		q.lanes[i].budget.succeeded(now)
		q.release(&q.lanes[i], now)
	}
}

// releaseAll returns when the next probe is due, or zero.
func (q *retries) releaseAll(now time.Time) (next time.Time) {
	for i := range q.lanes {
		l := &q.lanes[i]
		if q.release(l, now); len(l.waiting) > 0 {
			next = earlier(next, l.budget.nextProbe())
		}
	}
	return next
}

// began is told of each new call, which earns part of a retry.
func (q *retries) began(c *call, now time.Time) {
	l := q.laneOf(c)
	l.budget.earn(1)
	q.release(l, now)
}

// join has c paid for, now or later. It reports whether a probe must be scheduled.
func (q *retries) join(c *call, now time.Time) (first bool) {
	if c.queued {
		return false
	}
	l := q.laneOf(c)
	l.waiting, c.queued = append(l.waiting, c), true
	q.release(l, now)
	return len(l.waiting) == 1
}

func (q *retries) leave(c *call) { q.laneOf(c).leave(c) }

func (q *retries) failed(c *call, now time.Time) { q.laneOf(c).budget.failed(now) }
