// Package pace decides when costly commands get their turn, so that they take a bounded share of a
// replica's time however many are sent. It reads no clock and takes no lock.
//
// Cost is a debt that time pays off, as in a leaky bucket. There is one for the cluster, one for each
// tenant and one for each client, and a command waits until all three of its own are low enough. Each
// pays faster than the next smaller, and may owe more than that can cause. So one client cannot keep
// others of its tenant waiting, nor one tenant the others.
package pace

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// These say how long it takes to pay off one unit of cost. The cluster's is about four times as
	// long as the work takes.
	clusterPace = 2 * time.Nanosecond
	tenantPace  = 3 * time.Nanosecond
	clientPace  = 4 * time.Nanosecond
	// A command is expected to cost what its client's last did, but at least one part in leastPart of the most.
	leastPart = 32
	// A postponed client waits for leastDelay, or delayAClient for each that waits, so that asking again costs little.
	leastDelay, delayAClient = 2 * time.Millisecond, 500 * time.Microsecond
	// forgetAfter is how long the record of an idle client is kept.
	forgetAfter = 10 * time.Second
)

// A Queue holds commands of type T until their turn. It has no limit of its own, so they must be
// counted against one elsewhere.
type Queue[T any] struct {
	most    int64 // that one command is expected to cost
	cluster debt
	tenants map[share.Tenant]debt
	clients map[share.Holder]*client[T]
	waiting []*client[T] // those with items
}

type client[T any] struct {
	holder   share.Holder
	debt     debt
	expected int64
	items    []T
}

// A debt is the time at which it will have been paid.
type debt time.Duration

// plus adds a cost that is paid at some pace. A negative one is a refund, which may leave the time in the past.
func (d debt) plus(cost int64, pace, now time.Duration) debt {
	if cost > 0 {
		d = max(d, debt(now))
	}
	return d + debt(time.Duration(cost)*pace)
}

// downTo is when no more than some cost will be left to pay.
func (d debt) downTo(cost int64, pace time.Duration) time.Duration {
	return time.Duration(d) - time.Duration(cost)*pace
}

// A Turn records what was charged in advance for a command, until its real cost is known.
// The zero Turn is for a command that did not wait here.
type Turn struct {
	holder  share.Holder
	advance int64
}

// Granted reports whether the turn came from Pop.
func (t Turn) Granted() bool { return t.advance > 0 }

// New returns a queue for commands that cost at most so much, which must be positive.
func New[T any](most int64) *Queue[T] {
	return &Queue[T]{most: most, tenants: map[share.Tenant]debt{}, clients: map[share.Holder]*client[T]{}}
}

// Idle reports whether so little has been spent lately that moderately costly commands need not wait.
func (q *Queue[T]) Idle(now time.Duration) bool {
	return q.cluster.downTo(q.most/4, clusterPace) <= now
}

// Push adds a command to its client's queue.
func (q *Queue[T]) Push(h share.Holder, item T) {
	c := q.clients[h]
	if c == nil {
		c = &client[T]{holder: h, expected: q.most}
		q.clients[h] = c
	}
	if len(c.items) == 0 {
		q.waiting = append(q.waiting, c)
	}
	c.items = append(c.items, item)
}

// Next returns when Pop may next be called, unless nothing waits.
func (q *Queue[T]) Next(now time.Duration) (_ time.Duration, waiting bool) {
	if len(q.waiting) == 0 {
		return 0, false
	}
	if at := q.cluster.downTo(2*q.most, clusterPace); at > now {
		return at, true
	}
	_, at := q.first()
	return at, true
}

// first returns the waiting client whose turn comes first. Of those that wait only for their tenant,
// that is the one which has been out of debt for longest.
func (q *Queue[T]) first() (index int, at time.Duration) {
	for i, c := range q.waiting {
		own := max(time.Duration(c.debt), q.tenants[c.holder.Tenant].downTo(q.most, tenantPace))
		if i == 0 || own < at || own == at && c.debt < q.waiting[index].debt {
			index, at = i, own
		}
	}
	return index, at
}

// Peek returns the command that Pop would.
func (q *Queue[T]) Peek() T {
	i, _ := q.first()
	return q.waiting[i].items[0]
}

// Postpone makes that command, and the rest of its client's, wait a little longer.
func (q *Queue[T]) Postpone(now time.Duration) {
	i, _ := q.first()
	q.waiting[i].debt = debt(now + max(leastDelay, time.Duration(len(q.waiting))*delayAClient))
}

// Pop removes the command whose turn has come, and charges what it is expected to cost.
func (q *Queue[T]) Pop(now time.Duration) (T, Turn) { return q.PopAtMost(q.most, now) }

// PopAtMost is Pop for a command that cannot cost more than some positive amount.
func (q *Queue[T]) PopAtMost(cost int64, now time.Duration) (T, Turn) {
	i, _ := q.first()
	c := q.waiting[i]
	item := c.items[0]
	clear(c.items[:1])
	c.items = c.items[1:]
	if len(c.items) == 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	advance := min(c.expected, cost)
	q.charge(c, advance, now)
	return item, Turn{holder: c.holder, advance: advance}
}

// Bill charges a tenant for a command that ran without a turn.
func (q *Queue[T]) Bill(p share.Tenant, cost int64, now time.Duration) {
	q.tenants[p] = q.tenants[p].plus(cost, tenantPace, now)
}

// InDebt reports whether a holder's tenant has lately spent more than its share, or the holder has commands waiting.
func (q *Queue[T]) InDebt(h share.Holder, now time.Duration) bool {
	c := q.clients[h]
	return c != nil && len(c.items) > 0 || q.tenants[h.Tenant].downTo(q.most/2, tenantPace) > now
}

func (q *Queue[T]) charge(c *client[T], cost int64, now time.Duration) {
	q.cluster = q.cluster.plus(cost, clusterPace, now)
	q.tenants[c.holder.Tenant] = q.tenants[c.holder.Tenant].plus(cost, tenantPace, now)
	c.debt = c.debt.plus(cost, clientPace, now)
}

// Spent records what a command really cost, whichever replica it came through.
func (q *Queue[T]) Spent(t Turn, cost int64, now time.Duration) {
	cost = min(cost, q.most)
	c := q.clients[t.holder]
	if !t.Granted() || c == nil {
		q.cluster = q.cluster.plus(cost, clusterPace, now)
		return
	}
	c.expected = max(cost, q.most/leastPart, 1)
	q.charge(c, cost-t.advance, now)
}

// Sweep removes the commands for which unwanted returns true, and forgets clients that have long been idle.
func (q *Queue[T]) Sweep(now time.Duration, unwanted func(T) bool) {
	q.waiting = slices.DeleteFunc(q.waiting, func(c *client[T]) bool {
		c.items = slices.DeleteFunc(c.items, unwanted)
		return len(c.items) == 0
	})
	for h, c := range q.clients {
		if len(c.items) == 0 && time.Duration(c.debt)+forgetAfter < now {
			delete(q.clients, h)
		}
	}
	for p, d := range q.tenants {
		if time.Duration(d)+forgetAfter < now {
			delete(q.tenants, p)
		}
	}
}
