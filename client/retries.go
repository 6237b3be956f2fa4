package client

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// retries keeps the calls that have no copy out, and must wait for a budget before they get another. Each is rescheduled when it may.
type retries struct {
	scheduler *scheduler
	lanes     [heldBackLane + 1]lane
}

// Renewals have a lane of their own, so that other commands cannot use up their retries.
const (
	commonLane = iota
	renewalLane
	laneCount
)

// heldBackLane is for puts that have been refused for want of room. A short disk refuses those
// again and again, and nothing else, so they would use up the retries of reads and deletes.
const heldBackLane = laneCount

// A lane is a retry budget and the calls that wait for it, oldest first. Each of those is a
// blocked caller, which is what bounds the queue.
type lane struct {
	budget  routing.RetryBudget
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

func (q *retries) laneOf(c *call) *lane {
	if c.heldBack {
		return &q.lanes[heldBackLane]
	}
	return &q.lanes[c.lane()]
}

// release lets as many calls retry as the budget allows.
func (q *retries) release(l *lane, now time.Duration) {
	for len(l.waiting) > 0 && l.budget.Allow(now) {
		c := l.waiting[0]
		l.leave(c)
		c.paid = true
		q.scheduler.reschedule(c)
	}
}

// succeeded is told that the cluster has given a command's outcome.
func (q *retries) succeeded(now time.Duration) {
	for i := range q.lanes {
		q.lanes[i].budget.Succeeded(now)
		q.release(&q.lanes[i], now)
	}
}

// releaseAll returns when the next probe is due, or routing.Never.
func (q *retries) releaseAll(now time.Duration) time.Duration {
	next := routing.Never
	for i := range q.lanes {
		l := &q.lanes[i]
		if q.release(l, now); len(l.waiting) > 0 {
			next = min(next, l.budget.NextProbe())
		}
	}
	return next
}

// began is told of each new call, which earns part of a retry.
func (q *retries) began(c *call, now time.Duration) {
	l := q.laneOf(c)
	l.budget.Began()
	q.release(l, now)
	if c.class == write {
		l = &q.lanes[heldBackLane]
		l.budget.Began()
		q.release(l, now)
	}
}

// join has c paid for, now or later. It reports whether a probe must be scheduled.
func (q *retries) join(c *call, now time.Duration) (first bool) {
	if c.queued {
		return false
	}
	l := q.laneOf(c)
	l.waiting, c.queued = append(l.waiting, c), true
	q.release(l, now)
	return len(l.waiting) == 1
}

func (q *retries) leave(c *call) { q.laneOf(c).leave(c) }

// failed is told of an answer for which c needs a retry.
func (q *retries) failed(c *call, a *api.Answer, now time.Duration) {
	heldBack := a.Failure.GetCode() == uint32(codes.ResourceExhausted) && (c.heldBack || mayAdd(&c.command))
	if heldBack != c.heldBack {
		q.leave(c)
		c.heldBack = heldBack
	}
	q.laneOf(c).budget.Failed(now)
}

// mayAdd reports whether a command can add to the state.
func mayAdd(c *api.Command) bool {
	if c.Op != api.Op_OP_TXN {
		return c.Op == api.Op_OP_PUT || c.Op == api.Op_OP_LEASE_GRANT
	}
	var txn pb.TxnRequest
	return proto.Unmarshal(c.Body, &txn) == nil && anyOp(&txn, func(op *pb.RequestOp) bool { return op.GetRequestPut() != nil })
}
