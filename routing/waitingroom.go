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
// are running out of time in it, and no order can save them all. Fresh calls then go first, and the backlog gets what
// they leave of a pace that keeps latency normal.
//
// If fresh calls leave next to nothing, there is no capacity to spare after all. Order is then restored, unless the
// queue is hopeless. So a fixed number of callers that each wait for an answer all take turns, however long the queue.
type waitingRoom[T any] struct {
	again, fresh, backlog turns[T] // in the order in which they are served; the first were refused
	calls                 int      // in all three
	peak                  int      // of those and the calls in flight, since order was last restored
	setAside              bool     // there has been a backlog since the room was last empty

	latency                 time.Duration // of the latest answer
	firstMarkAt, lastMarkAt time.Duration // refusals too; zero if there has been none since the room was empty
	hopelessUntil           time.Duration

	pace      pace
	freshAt   time.Duration // when a fresh call last went ahead of the backlog
	overtaken int           // fresh calls that have gone beyond their part; see starvedPart
	fedAt     time.Duration // when that was last zero
}

// join adds a call to one of the lists.
func (r *waitingRoom[T]) join(list *turns[T], t *Turn[T]) {
	if r.calls == 0 {
		*r = waitingRoom[T]{hopelessUntil: r.hopelessUntil}
	}
	list.push(t)
	t.state = waiting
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
		r.hopelessUntil = now + paceTime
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

// answered is told of each answer that comes while calls wait.
func (r *waitingRoom[T]) answered(took time.Duration, congested, late bool, now time.Duration) {
	r.latency = took
	if congested {
		r.marked(now)
	}
	r.pace.answered(congested || late, now)
}

func (r *waitingRoom[T]) marked(now time.Duration) {
	r.firstMarkAt, r.lastMarkAt = cmp.Or(r.firstMarkAt, now), now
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
		t = r.paceBacklog(t, now)
	}
	if t != nil {
		r.remove(t)
	}
	return t
}

// paceBacklog charges for a fresh call, or else returns the backlog's oldest if the pace allows it.
func (r *waitingRoom[T]) paceBacklog(fresh *Turn[T], now time.Duration) *Turn[T] {
	oldest, hopeless := r.backlog.first(), now < r.hopelessUntil
	r.pace.earn(hopeless, now)
	if fresh != nil {
		r.freshAt = now
	}
	// While fresh calls are late anyway, or there are none, no call is left to fail for their sake.
	if now-min(r.pace.promptAt, r.freshAt) >= paceTime && !hopeless && oldest.deadline-now < (oldest.deadline-oldest.began)/(reserveFactor-1) {
		return oldest
	}
	if fresh != nil {
		r.pace.spend()
		r.overtaken++
		return fresh
	}
	if r.pace.dueAt() > now {
		return nil
	}
	r.pace.spend()
	if r.overtaken -= starvedPart; r.overtaken <= 0 {
		r.overtaken, r.fedAt = 0, now
	}
	return oldest
}

// passOver removes the oldest calls that have too little time left, unless nothing else waits.
func (r *waitingRoom[T]) passOver(list *turns[T], now time.Duration) {
	for t := list.first(); t != nil && r.calls > 1 && r.overloaded() && !r.inTime(t, now); t = list.first() {
		r.leave(t, now)
		t.state = passedOver
	}
}

// reorder restores the order, or sets a stale queue aside.
func (r *waitingRoom[T]) reorder(unanswered int, now time.Duration) {
	hopeless := now < r.hopelessUntil
	starved := r.overtaken >= 2*starvedPart && now-r.fedAt >= paceTime
	if r.backlog.first() != nil && starved && !hopeless {
		r.backlog.takeAll(&r.fresh)
		r.fresh.takeAll(&r.backlog)
		r.peak = 0
	}
	r.peak = max(r.peak, unanswered)
	shrinking := r.peak-unanswered >= max(r.peak/shrinkPart, leastShrink)
	if r.fresh.first().isStale(now) && (hopeless || shrinking) && r.overloaded() && (r.setAside || r.pace.run == 0) {
		r.backlog.takeAll(&r.fresh)
		r.overtaken, r.fedAt, r.freshAt, r.setAside = 0, now, now, true
		r.pace.measure(now)
	}
}

// A pace is a token bucket for all of a client's calls, of which only a backlog's wait for it. Its measure of the
// cluster's capacity is the rate at which this client was being answered when the backlog was set aside.
type pace struct {
	answers, span        float64 // a count, and the seconds in which it was made; both decay over paceTime
	answeredAt, promptAt time.Duration
	capacity             float64 // calls a second
	run                  float64 // prompt answers in a row

	rate, tokens float64
	earnedAt     time.Duration
}

func (p *pace) answered(late bool, now time.Duration) {
	elapsed := now - cmp.Or(p.answeredAt, now)
	decay := math.Exp(-elapsed.Seconds() / paceTime.Seconds())
	p.answers, p.span, p.answeredAt = p.answers*decay+1, p.span*decay+(1-decay)*paceTime.Seconds(), now
	if late {
		p.run = 0
	} else {
		p.promptAt = now
		p.run += min(elapsed.Seconds()/paceTime.Seconds()*paceRun, 1) // A busy client's many answers count no faster than time passes.
	}
}

// measure takes the present rate of answers as the capacity, and empties the bucket.
func (p *pace) measure(now time.Duration) {
	p.capacity = max(p.answers, 1) / max(p.span, staleAfter.Seconds())
	p.tokens, p.earnedAt = 0, now
}

// earn adds the tokens for the time that has passed. The bucket holds enough for a timer that is a little late.
func (p *pace) earn(hopeless bool, now time.Duration) {
	share := paceShare
	if hopeless {
		share = hopelessShare
	}
	p.rate = p.capacity * (share + p.run*p.run/(paceRun*paceRun))
	p.tokens = min(p.tokens+p.rate*(now-p.earnedAt).Seconds(), 1+p.rate*(minHedgeDelay/unitsPerDelay).Seconds())
	p.earnedAt = now
}

// spend lets fresh calls overdraw the bucket by a few calls, which are paid for within staleAfter.
func (p *pace) spend() { p.tokens = max(p.tokens-1, -starvedPart, -p.rate*staleAfter.Seconds()) }

// dueAt returns when there will be a token.
func (p *pace) dueAt() time.Duration {
	return p.earnedAt + time.Duration(math.Ceil(max(1-p.tokens, 0)/p.rate*float64(time.Second)))
}

// turns is a ring of waiting calls, oldest first. The zero value is empty.
type turns[T any] struct{ head Turn[T] }

func (l *turns[T]) first() *Turn[T] {
	if l.head.next == &l.head {
		return nil
	}
	return l.head.next
}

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
		l.append(first, other.head.previous)
		other.head.previous, other.head.next = nil, nil
	}
}

func (t *Turn[T]) unlink() {
	t.previous.next, t.next.previous = t.next, t.previous
	t.previous, t.next = nil, nil
}
