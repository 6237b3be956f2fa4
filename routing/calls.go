package routing

import (
	"slices"
	"time"
)

const (
	// A call is late after lateFactor times the median latency of its kind. The lower limit is above what
	// scheduling alone adds on a healthy machine.
	lateFactor    = 2.5
	minHedgeDelay = 8 * time.Millisecond
	maxHedgeDelay = time.Second
	// delayPerByte allows for a large request's own transfer, at 50 MB/s.
	delayPerByte = 20 * time.Nanosecond
	// A request of bulkyBytes may need seconds to cross the links between replicas, and each copy would cross them too.
	// It is hedged only when a ping has had no reply for pingTimeout. So is any call for which an overloaded client cannot pay.
	bulkyBytes  = 256 << 10
	pingTimeout = 100 * time.Millisecond

	// Each call earns hedgeShare of a hedge. A client can save what it earns in a second, or minBurst, so
	// however busy it is, it can hedge all that is caught in a change of leader.
	hedgeShare = 0.05
	minBurst   = 4
	// In an overload a hedge only takes another call's place. Calls then earn enough to find a replica that has stopped.
	overloadShare = 0.01
	// A declined hedge is refunded once calls are answered in good time again, by refundShare for each. So a stall
	// gets no more hedges than were saved before it, and frequent short ones leave some for a replica that stops.
	refundShare = 0.25
	// maxCopies is enough to get past two slow replicas.
	maxCopies = 3
	// An endpoint goes on getting calls until it has runFactor times as many unanswered as another would have.
	runFactor = 4
)

// A Kind is a class of calls with about the same latency.
type Kind uint8

// The kinds.
const (
	Read Kind = iota
	Write
	// A Costly call is not hedged for being late. It is sent again only if its replica is lost or found slow; see also Repeatable.
	Costly
)

// A Call is the routing state of one call. Its owner keeps it, and must not copy it after Begin.
type Call[T any] struct {
	id          uint64
	kind        Kind
	delay       time.Duration
	bulky       bool
	follows     bool          // see Follow
	earned      bool          // see shareOf
	queued      bool          // see Queued
	undelivered bool          // see NoteUpload
	retained    bool          // see Retain
	repeatable  bool          // see Repeatable
	copies      []sentCopy[T] // unanswered, oldest first, at most one to an endpoint
	refusedBy   *Endpoint[T]
	pingedAt    time.Duration // when it last asked whether its first replica was running
	declined    time.Duration // how long the call had waited when it sent the latest hedge to be declined
	storage     [2]sentCopy[T]
}

type sentCopy[T any] struct {
	to         *Endpoint[T]
	generation int
	at         time.Duration
	paid       bool // from the budget for hedges
}

// Copies returns how many copies of c are unanswered.
func (c *Call[T]) Copies() int { return len(c.copies) }

// Follow has c's next copy go where the last of any call went, if that is as good, so that they can share a packet.
func (c *Call[T]) Follow() { c.follows = true }

// Repeatable lets a Costly call leave an endpoint that answers no ping. Nobody gives a verdict on a relay that has frozen.
func (c *Call[T]) Repeatable() { c.repeatable = true }

// Queued records that c has had to wait in a Window, and so is being sent into an overload.
func (c *Call[T]) Queued() { c.queued = true }

// A Guess describes a hedge whose only ground is that its call is late. The replica that receives it may know
// better, and decline it.
type Guess struct {
	// Waited is how long the call has waited for Member. It is zero if the copy is no guess.
	Waited time.Duration
	Member uint64
}

// Guess describes the copy that Route has just asked for.
func (c *Call[T]) Guess() Guess {
	first, last := c.copies[0], c.copies[len(c.copies)-1]
	if !last.paid {
		return Guess{}
	}
	return Guess{Waited: last.at - first.at, Member: first.to.member}
}

// Awaits reports whether c has an unanswered copy on e's present connection.
func (c *Call[T]) Awaits(e *Endpoint[T]) bool { return c.copyOn(e) >= 0 }

// Awaited reports whether c had one on the connection to e that has just been closed. It must come before Prune.
func (c *Call[T]) Awaited(e *Endpoint[T]) bool {
	return slices.ContainsFunc(c.copies, func(s sentCopy[T]) bool { return s.to == e && s.generation == e.generation-1 })
}

// Prune forgets the copies whose connections have closed, and reports whether there were any. They may have run.
func (c *Call[T]) Prune() bool {
	before := len(c.copies)
	c.copies = slices.DeleteFunc(c.copies, func(s sentCopy[T]) bool { return s.generation != s.to.generation })
	return len(c.copies) < before
}

func (c *Call[T]) copyOn(e *Endpoint[T]) int {
	return slices.IndexFunc(c.copies, func(s sentCopy[T]) bool { return s.to == e && s.generation == e.generation })
}

// hedging is the part of a router that times and pays for hedges.
type hedging struct {
	latency [Costly]median
	backoff backoff
	tokens  float64
	owed    float64 // tokens that went on declined hedges, and have yet to be refunded
	// promptSentAt is when the latest copy to be answered in good time was sent. The cluster was working then.
	promptSentAt time.Duration
}

// Begin starts a call. Every copy of it is sent under id, which no other call has and which is not zero.
func (r *Router[T]) Begin(c *Call[T], id uint64, kind Kind, requestBytes int) {
	*c = Call[T]{id: id, kind: kind}
	c.copies = c.storage[:0]
	c.delay = r.hedgeDelay(min(kind, Write)) + time.Duration(requestBytes)*delayPerByte
	c.bulky = requestBytes >= bulkyBytes
	r.begun++
}

func (h *hedging) hedgeDelay(kind Kind) time.Duration {
	return min(max(scale(h.latency[kind].value, lateFactor), minHedgeDelay), maxHedgeDelay)
}

// Calm returns the longest that a call of a kind takes when the cluster has capacity to spare.
func (r *Router[T]) Calm(kind Kind) time.Duration { return r.latency[kind].calmLimit() }

func (h *hedging) overloaded(kind Kind) bool { return h.latency[min(kind, Write)].overloaded() }

func (r *Router[T]) burst() float64 { return max(minBurst, r.rate*hedgeShare) }

func (r *Router[T]) earn(tokens float64) { r.tokens = min(r.tokens+tokens, r.burst()) }

// oweFor records that a copy was declined.
func (r *Router[T]) oweFor(s sentCopy[T]) {
	if s.paid {
		r.owed = min(r.owed+1, r.burst())
	}
}

// refundDeclined is told that a call was answered in good time.
func (r *Router[T]) refundDeclined() {
	refund := min(r.owed, refundShare)
	r.owed -= refund
	r.earn(refund)
}

// A Filter reports whether an endpoint can take a call, as far as the owner's own limits go.
type Filter[T any] func(*Endpoint[T]) bool

// Route returns the endpoint to which the owner must now send a copy of c, or nil, and when to ask again.
// The owner asks sooner if a plan says so. A call with no copy out gets one if any replica can take it:
// pacing retries is the owner's job. Endpoints that allowed rejects are passed over; it may be nil.
func (r *Router[T]) Route(c *Call[T], now time.Duration, allowed Filter[T]) (*Endpoint[T], time.Duration) {
	c.Prune()
	if !r.NeedsCopy(c) {
		return r.hedge(c, now, allowed)
	}
	r.Await()
	to := r.pick(c, r.Best(), allowed)
	if to == nil {
		return nil, Never
	}
	if !c.earned {
		c.earned = true
		r.earn(r.shareOf(c))
	}
	return to, r.send(c, sentCopy[T]{to: to, at: now})
}

// shareOf returns the part of a hedge that c earns. It does so once it is sent, or a backlog would pay for hedges.
func (r *Router[T]) shareOf(c *Call[T]) float64 {
	if c.queued || r.overloaded(c.kind) {
		return overloadShare
	}
	return hedgeShare
}

// NeedsCopy reports whether c has no copy on any of the best endpoints. Its next copy is then not a hedge, and
// an owner that makes calls wait their turn should give it one.
func (r *Router[T]) NeedsCopy(c *Call[T]) bool {
	best := r.Best()
	return !slices.ContainsFunc(c.copies, func(s sentCopy[T]) bool { return s.to.state <= best })
}

// Await records that a call is waiting, so that dials are not put off if no replica is healthy. Route does so
// itself; this is for a call that the owner cannot send yet.
func (r *Router[T]) Await() {
	if r.Best() != Healthy && !r.urgent {
		r.urgent, r.due = true, 0
	}
}

// hedge is Route for a call that has a copy on one of the best endpoints.
func (r *Router[T]) hedge(c *Call[T], now time.Duration, allowed Filter[T]) (*Endpoint[T], time.Duration) {
	if c.kind == Costly {
		return r.leaveIfStopped(c, now, allowed)
	}
	if c.bulky && !c.undelivered {
		if until := r.awaitBulky(c, now); now < until {
			return nil, until
		}
	}
	first, last := c.copies[0], c.copies[len(c.copies)-1]
	delay := max(c.delay, r.backoff.delay(now))

	// A replica acknowledges a hedge at once. If none has, waiting for the cluster is pointless.
	unacknowledged := !slices.ContainsFunc(c.copies, func(s sentCopy[T]) bool {
		return s.to.state == Healthy && s.to.heardAt >= last.at
	})
	acknowledgeBy := max(first.at+delay, last.at) + delay/2

	hedgeAt := max(last.at+delay, first.at+2*c.declined)
	if unacknowledged && len(c.copies) > 1 {
		// The first replica has had no reason to speak, so it is asked before both are given up. Otherwise, in a
		// shared stall, every client whose hedge met a busy or faulty replica would dial another.
		if c.pingedAt < last.at {
			if pingAt := last.at + delay/4; now < pingAt {
				return nil, pingAt
			}
			r.ping(first.to, now)
			c.pingedAt = now
		}
		acknowledgeBy = c.pingedAt + delay/4
		hedgeAt = acknowledgeBy
	}
	if now < hedgeAt {
		return nil, hedgeAt
	}

	to := r.pick(c, max(r.Best(), Slow), allowed)
	overloaded := c.queued || r.overloaded(c.kind)
	switch {
	case to == nil || len(c.copies) >= maxCopies:
	case !overloaded && !slices.ContainsFunc(c.copies, r.mayBeAnswered):
		return to, r.send(c, sentCopy[T]{to: to, at: now})
	case r.tokens >= 1:
		r.tokens--
		return to, r.send(c, sentCopy[T]{to: to, at: now, paid: true})
	case (overloaded || r.config.AsksByPing) && r.hasStopped(last.to, to, max(pingTimeout, delay), now):
		// Overloaded replicas fall behind by turns, so there is always lesser evidence against one.
		return to, r.send(c, sentCopy[T]{to: to, at: now})
	}
	if to == nil && unacknowledged {
		if now < acknowledgeBy {
			return nil, acknowledgeBy
		}
		r.considerSpare(last.at)
	}
	// In an outage every call is here, so each asks ever more rarely.
	return nil, now + max(delay, now-first.at)
}

// leaveIfStopped is hedge for a Costly call.
func (r *Router[T]) leaveIfStopped(c *Call[T], now time.Duration, allowed Filter[T]) (*Endpoint[T], time.Duration) {
	if !c.repeatable || len(c.copies) >= maxCopies {
		return nil, Never
	}
	last := c.copies[len(c.copies)-1]
	if now < last.at+pingTimeout {
		return nil, last.at + pingTimeout
	}
	to := r.pick(c, max(r.Best(), Slow), allowed)
	if to != nil && r.hasStopped(last.to, to, pingTimeout, now) {
		return to, r.send(c, sentCopy[T]{to: to, at: now})
	}
	return nil, now + pingTimeout
}

// awaitBulky keeps asking whether the replica with c's latest copy is running, and returns until when to believe so.
func (r *Router[T]) awaitBulky(c *Call[T], now time.Duration) time.Duration {
	last := c.copies[len(c.copies)-1]
	timeout := max(pingTimeout, c.delay)
	asked := c.pingedAt > last.at
	replied := last.to.heardAt >= c.pingedAt
	if !asked || replied && now >= c.pingedAt+timeout {
		r.ping(last.to, now)
		c.pingedAt = now
	}
	return c.pingedAt + timeout
}

// hasStopped reports whether e has left a ping unanswered for timeout, while other has been heard. It sends the pings
// that will tell, at most one for each such time of silence.
func (r *Router[T]) hasStopped(e, other *Endpoint[T], timeout, now time.Duration) bool {
	if now < e.heardAt+timeout {
		return false
	}
	r.ping(e, now)
	if other.heardAt < e.pingedAt {
		r.ping(other, now)
		return false
	}
	return now >= e.pingedAt+timeout
}

// mayBeAnswered reports whether nothing shows a copy's replica to be the cause of its delay. If something does,
// a hedge is not speculation, and needs no budget.
func (r *Router[T]) mayBeAnswered(s sentCopy[T]) bool {
	overtaken := max(s.at, s.to.heardAt) < r.promptSentAt
	return !overtaken && !s.to.suspect
}

// pick returns the best endpoint that has no copy of c and whose state is no worse than worst.
func (r *Router[T]) pick(c *Call[T], worst State, allowed Filter[T]) *Endpoint[T] {
	var best *Endpoint[T]
	for _, e := range r.connected {
		if e.state > worst || e.state >= Silent || e.surplus || c.Awaits(e) {
			continue
		}
		if (best == nil || r.prefers(c, e, best)) && (allowed == nil || allowed(e)) {
			best = e
		}
	}
	return best
}

// prefers reports whether c should go to a rather than to b, which comes earlier in r.connected.
func (r *Router[T]) prefers(c *Call[T], a, b *Endpoint[T]) bool {
	switch {
	case a.state != b.state || a == c.refusedBy:
		return false
	case b == c.refusedBy:
		return true
	case a.suspect != b.suspect:
		return b.suspect
	case c.follows && (a == r.lastUsed || b == r.lastUsed):
		return a == r.lastUsed
	case c.queued && a.outstanding != b.outstanding:
		return a.outstanding < b.outstanding
	case r.load(a) != r.load(b):
		return r.load(a) < r.load(b)
	}
	// While calls overlap, equals take turns. Otherwise the order of preference decides.
	return r.lastUsed != nil && r.lastUsed.outstanding > 0 && a.usedAt < b.usedAt
}

// load ranks endpoints by their unanswered calls. The last one used is favoured, so that a busy client's calls
// go in runs, which share packets and system calls at both ends.
func (r *Router[T]) load(e *Endpoint[T]) int {
	if e == r.lastUsed && e.outstanding > 0 {
		return e.outstanding * e.weight()
	}
	return (e.outstanding + 1) * runFactor * e.weight()
}

// send records a copy, and returns when to look at the call again.
func (r *Router[T]) send(c *Call[T], s sentCopy[T]) time.Duration {
	s.generation = s.to.generation
	if s.to.outstanding == 0 {
		s.to.reading.busySince = s.at
	}
	if len(c.copies) > 0 {
		s.to.ask(s.at)
	}
	if s.to.outstanding++; c.retained {
		r.changeOwed(s.to, 1)
	}
	r.lastUsed, s.to.usedAt = s.to, s.at
	c.copies = append(c.copies, s)
	c.undelivered, c.follows = false, false
	switch {
	case c.kind == Costly && c.repeatable:
		return s.at + pingTimeout
	case c.kind == Costly:
		return Never
	case len(c.copies) == 1:
		return s.at + c.delay
	}
	return s.at + c.delay/4
}

// An Outcome says what an answer did for its call.
type Outcome uint8

// The outcomes.
const (
	// Final ends the call.
	Final Outcome = iota
	// Retry leaves the call to its other copies, or to a new one. It says nothing of the replica's latency.
	Retry
	// Declined says that a Guess was not run. The call may hedge again once it has waited twice as long.
	Declined
	// Congested ends the call, and says that it had to queue.
	Congested
)

// Ends reports whether the call has its result.
func (o Outcome) Ends() bool { return o == Final || o == Congested }

// Answered records an answer on e's present connection. Every answer must be reported, since the one that loses
// a race is the evidence; c is nil if the call has ended.
func (r *Router[T]) Answered(e *Endpoint[T], id uint64, c *Call[T], outcome Outcome, now time.Duration) {
	congested := outcome == Congested
	if congested {
		outcome = Final
	}
	r.Heard(e, now)
	e.outstanding = max(e.outstanding-1, 0)
	r.release(&e.reading)
	if e.surplus && e.outstanding == 0 {
		r.due = 0
	}
	if e.race.id == id {
		r.finishRace(e, outcome, now)
	}
	if c == nil || !c.Awaits(e) {
		return
	}
	i := c.copyOn(e)
	answered := c.copies[i]
	r.noteRead(&e.reading, answered.at, now)
	if c.copies = slices.Delete(c.copies, i, i+1); c.retained {
		r.changeOwed(e, -1)
	}
	if outcome == Retry {
		c.refusedBy = e
		return
	}
	if outcome == Declined {
		r.oweFor(answered)
		if len(c.copies) > 0 {
			c.declined = answered.at - c.copies[0].at
		}
		return
	}
	if c.kind == Costly {
		return
	}
	r.latency[c.kind].observe(now-answered.at, c.queued, now)
	if !congested && !c.queued {
		r.surveyIfLate(e, c.kind, now-answered.at, now)
	}
	if congested && e.state <= r.Best() {
		r.backoff.begin(now-answered.at, now)
	} else if now-answered.at < c.delay {
		r.promptSentAt = max(r.promptSentAt, answered.at)
		r.backoff.end()
		r.refundDeclined()
		if now-answered.at < earningAnswer {
			r.earnDial(now)
		}
		if answered.paid && !r.overloaded(c.kind) {
			r.earn(1) // A hedge that is answered promptly has met no overload, so it is not charged.
		}
	}
	if !congested { // Or else the loser is only in another queue.
		r.startRaces(c, answered, now)
	}
}

// LargeBytes is the least request or answer whose transfer a Router's owner follows.
const LargeBytes = 64 << 10

// CheckSpacing is the least time between two of an owner's passes over its unanswered calls, so that what they send shares packets.
const CheckSpacing = time.Millisecond
