package routing

import (
	"cmp"
	"math"
	"time"
)

// A waitingRoom holds the calls that a Window keeps out, and chooses which goes next. Each is a blocked caller, which is
// what bounds it. It ends no call, since a caller that was told sooner would only ask again.
//
// Calls go in order, since that fails the fewest. But then the queue that an overload has built delays every later
// call, long after its cause: 5 s at 1.5 times the capacity take 8 s to drain at 0.7 times. So a queue that is stale is
// set aside as a backlog, in two cases. Either it is shrinking, and so the overload has ended. Or it is hopeless: calls
// are running out of time in it, and no order can save them all. Fresh calls then go first, and the backlog is paced so
// that their latency stays normal: see backlogRate.
//
// If marks go on all the same, the overload has not ended, or there is no capacity to spare. Order is then restored,
// unless the queue is hopeless. So a fixed number of callers that each wait for an answer all take turns.
type waitingRoom[T any] struct {
	again, fresh, backlog turns[T] // in the order in which they are served; the first were refused
	calls                 int      // in all three
	peak                  int      // of those and the calls in flight, since order was last restored
	setAside              bool     // there has been a backlog since the room was last empty

	latency                 time.Duration // of the latest answer
	firstMarkAt, lastMarkAt time.Duration // refusals too; zero if there has been none since the room was empty
	hopelessUntil           time.Duration

	pace       pace
	newestAt   time.Duration // when the newest call began
	setAsideAt time.Duration // the backlog
}

// join adds a call to one of the lists.
func (r *waitingRoom[T]) join(list *turns[T], t *Turn[T]) {
	if r.calls == 0 {
		*r = waitingRoom[T]{hopelessUntil: r.hopelessUntil}
	}
	list.push(t)
	t.state, r.newestAt = waiting, max(r.newestAt, t.began)
	r.calls++
}

func (r *waitingRoom[T]) remove(t *Turn[T]) {
	t.unlink()
	r.calls--
}

// leave removes a call that has had no turn.
func (r *waitingRoom[T]) leave(t *Turn[T], now time.Duration) {
	r.remove(t)
	if t.isStale(now) && !r.inTime(t, now) && r.overloaded() {
		// Once answers are prompt again, the next call runs out of time only at its deadline.
		r.hopelessUntil = max(now+paceTime, t.deadline+staleAfter)
	}
}

func (r *waitingRoom[T]) inTime(t *Turn[T], now time.Duration) bool {
	return t.deadline-now > min(reserveFactor*r.latency, (t.deadline-t.began)/reserveFactor)
}

// isStale reports whether a call has waited for staleAfter, or the queue has yet to drain since one did.
func (r *waitingRoom[T]) isStale(now time.Duration) bool {
	return r.setAside && r.calls > 0 || r.fresh.first().isStale(now)
}

// isStale is false for nil.
func (t *Turn[T]) isStale(now time.Duration) bool { return t != nil && now-t.began >= staleAfter }

// answered is told of each answer that comes while calls wait. One that took longer than calm is late.
func (r *waitingRoom[T]) answered(took time.Duration, congested bool, calm, now time.Duration) {
	if r.latency = took; congested {
		r.marked(now)
		calm = 0
	}
	r.pace.answered(took, calm, now)
}

func (r *waitingRoom[T]) marked(now time.Duration) {
	if now-r.lastMarkAt >= staleAfter { // The pace has found the capacity. That is not an overload which goes on.
		r.setAsideAt = now
	}
	r.firstMarkAt, r.lastMarkAt, r.pace.untroubled = cmp.Or(r.firstMarkAt, now), now, 0
}

// overloaded reports whether marks have gone on for too long to be the end of a stall. What a stall leaves
// drains in order, as fast as the window opens.
func (r *waitingRoom[T]) overloaded() bool { return r.lastMarkAt-r.firstMarkAt >= staleAfter }

// take removes and returns the call to send now. It returns nil if there is only a backlog, which must wait for its pace.
func (r *waitingRoom[T]) take(inFlight int, now time.Duration) *Turn[T] {
	r.passOver(&r.backlog, now)
	r.passOver(&r.fresh, now)
	r.reorder(r.calls+inFlight, now)
	t := r.again.first()
	if t == nil {
		t = r.fresh.first()
	}
	if r.backlog.first() != nil {
		r.pace.earn(r.backlogRate(now), now)
		if t == nil && r.backlogDueAt() <= now {
			r.pace.spend()
			t = r.backlog.first()
		}
	}
	if t != nil {
		r.remove(t)
	}
	return t
}

// backlogDueAt returns when the backlog's next call may go. Once no fresh calls come, none is left to fail for their sake.
func (r *waitingRoom[T]) backlogDueAt() time.Duration {
	return min(r.pace.dueAt(), max(r.newestAt+paceTime, r.backlog.first().sendBy(), r.hopelessUntil))
}

// backlogRate returns how many of its calls the backlog may send in a second. No figure from the overload enters into it,
// since the cause of that may have been a fault which has since ended.
//
// The backlog always has a small part of the capacity, and gets more as the run of prompt answers grows, up to the pace's limit. It asks
// only for the even rate that empties it in time. A hopeless backlog has no such rate, and gets little until that run is long.
func (r *waitingRoom[T]) backlogRate(now time.Duration) float64 {
	guess := r.pace.guess(r.calls)
	capacity, share := max(r.pace.answerRate(), guess), r.pace.run/paceRun
	limit := max(cmp.Or(r.pace.limit, math.Inf(1)), 2*leastShare*guess)
	if now < r.hopelessUntil {
		return capacity/paceRun + min(capacity*share*share*share, limit)
	}
	needed := float64(r.calls) / max(r.backlog.last().sendBy()-now, staleAfter).Seconds()
	needed = max(needed, float64(r.peak)/drainWithin.Seconds()) // Its last calls do not dawdle.
	// A quiet client's own rate would be too small a step, so the step is at least a call in every other round trip.
	step := max(capacity, 1/(2*max(r.latency, minHedgeDelay)).Seconds())
	least := capacity * leastShare
	return max(min(needed, least+step*share, limit), least)
}

// sendBy returns when a call should have left the backlog.
func (t *Turn[T]) sendBy() time.Duration {
	timeout := t.deadline - t.began
	return t.began + min(drainWithin, timeout-timeout/reserveFactor)
}

// passOver removes the oldest calls that have too little time left. The last is sent all the same, unless the queue is hopeless.
func (r *waitingRoom[T]) passOver(list *turns[T], now time.Duration) {
	for t := list.first(); t != nil && (r.calls > 1 || now < r.hopelessUntil) && r.overloaded() && !r.inTime(t, now); t = list.first() {
		r.leave(t, now)
		t.state = passedOver
	}
}

// reorder restores the order, or sets a stale queue aside.
func (r *waitingRoom[T]) reorder(unanswered int, now time.Duration) {
	hopeless := now < r.hopelessUntil
	if r.backlog.first() != nil && r.lastMarkAt-r.setAsideAt >= paceTime && !hopeless {
		r.backlog.takeAll(&r.fresh)
		r.fresh.takeAll(&r.backlog)
		r.peak = 0
	}
	r.peak = max(r.peak, unanswered)
	shrinking := r.peak-unanswered >= max(r.peak/shrinkPart, leastShrink)
	if r.fresh.first().isStale(now) && (hopeless || shrinking) && r.overloaded() && (r.setAside || r.pace.run < 1) {
		r.backlog.takeAll(&r.fresh)
		r.setAside, r.setAsideAt = true, now
		r.pace.begin(now)
	}
}

// turns is a ring of waiting calls, oldest first. The zero value is empty.
type turns[T any] struct{ head Turn[T] }

func (l *turns[T]) first() *Turn[T] {
	if l.head.next == &l.head {
		return nil
	}
	return l.head.next
}

// last is for a list that is not empty.
func (l *turns[T]) last() *Turn[T] { return l.head.previous }

func (l *turns[T]) push(t *Turn[T]) { l.append(t, t) }

// append adds a chain of calls.
func (l *turns[T]) append(first, last *Turn[T]) {
	if l.head.next == nil {
		l.head.previous, l.head.next = &l.head, &l.head
	}
	first.previous, last.next = l.head.previous, &l.head
	first.previous.next, l.head.previous = first, last
}

// takeAll moves another list's calls to the end of this one.
func (l *turns[T]) takeAll(other *turns[T]) {
	if first := other.first(); first != nil {
		l.append(first, other.last())
		other.head.previous, other.head.next = nil, nil
	}
}

func (t *Turn[T]) unlink() {
	t.previous.next, t.next.previous = t.next, t.previous
	t.previous, t.next = nil, nil
}
