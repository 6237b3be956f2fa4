// Package admission decides how much of its clients' work one replica lets into the cluster.
//
// A Controller keeps two queues short, and one feeds the other. The first is in the leader's links
// and loops, where nothing can be dropped or overtaken, and where peers' messages wait too. A window
// on the writes in flight keeps that one within targetDelay of the time that a write takes with no
// queue. The rest wait at the replica that took them, which is harmless to the cluster, so that
// second queue may hold a stall's or a burst's worth. Only when it keeps growing although writes
// are being answered are calls refused, and then only from those who hold more than an equal share.
//
// Lease renewals are a class apart, with room and a window of their own.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package admission

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// interval is how often the queue is judged. Under overload, it is also how long a queue is kept.
	interval = 250 * time.Millisecond
	// steadyIntervals is how many intervals the queue must grow before calls are refused, and how many must
	// pass without a refusal before the overload is over.
	steadyIntervals = 4
	// A queue grows if it gains one part in growthPart of what is answered. Replicas' shares of the leader
	// are not quite equal, so one's queue may gain less than that while a common backlog drains.
	growthPart = 4

	// swampedLasts is that time instead while the cluster is swamped, when refusals are much of its load.
	// It is also how long that state outlasts its last sign.
	swampedLasts = 3 * time.Second
	// A swamped replica holds ordinary calls of only one part in swampedPart of a batch. In each interval
	// it takes as much again from light clients.
	swampedPart = 16
	// Only a crowd swamps a frontend. Fewer clients can be held to equal shares.
	crowd = 32
)

// A Class is a kind of call that has limits of its own.
type Class uint8

const (
	// Ordinary is every call but a renewal.
	Ordinary Class = iota
	// Renewal is a lease's renewal. It is small, and refusing or delaying it can cost the lease.
	Renewal
	// Classes is the number of classes.
	Classes
)

// Bytes is an amount of each class.
type Bytes [Classes]int

// A Controller admits calls, and meters the writes among them to the leader.
type Controller struct {
	held   [Classes]*share.Ledger // calls admitted and not yet released
	window window

	saturated    bool
	swampedUntil time.Duration
	turnedAway   bool // a call, since that was last put off
	census       census

	endsAt     time.Duration // of the present interval
	heldBefore int64         // at its start, less what has been dropped since
	released   int64         // during it
	lightBytes int           // taken during it only because their clients were light
	progressed bool          // a batch was applied during it
	refused    bool          // a call was refused for overload during it

	usuallyReleased int64 // the most in a recent interval
	answers         int   // to ordinary calls, halved at the end of each interval

	answerWait, answerWaitBefore time.Duration // now, and at the start of the interval

	marks, unmarked int           // answers in this interval
	markingUntil    time.Duration // see HoldsClientsBack

	limit      int64 // what may be held under overload
	pressure   int   // from 0 to steadyIntervals
	overloaded bool
}

// New returns a controller that never holds more than room, and whose windows are scaled to batches of batchBytes.
func New(room Bytes, batchBytes int) *Controller {
	c := &Controller{window: newWindow(batchBytes)}
	for class, bytes := range room {
		c.held[class] = share.NewLedger(int64(bytes))
	}
	return c
}

// A Ticket stands for an admitted call, until it is given to Release or Drop.
type Ticket struct {
	claim share.Claim
	class Class
}

// Admit reports whether a call may be taken. If so its bytes are counted against its holder until Release or Drop.
func (c *Controller) Admit(class Class, h share.Holder, bytes int, now time.Duration) (Ticket, bool) {
	c.advance(now)
	if class == Ordinary && c.shutsOut(h, bytes, now) {
		c.turnedAway = true
		return Ticket{}, false
	}
	if class == Ordinary && c.overloaded && c.held[Ordinary].OverShare(h, c.limit) {
		c.refused = true
		return Ticket{}, false
	}
	claim, admitted := c.held[class].Claim(h, int64(bytes))
	return Ticket{claim, class}, admitted
}

// shutsOut reports whether an ordinary call is beyond what a swamped frontend takes.
func (c *Controller) shutsOut(h share.Holder, bytes int, now time.Duration) bool {
	if !c.CPUOverloaded(now) && c.held[Ordinary].Clients() < crowd {
		return false
	}
	light, trickle := c.census.note(h, bytes, now), c.window.batchBytes/swampedPart
	if !c.CPUOverloaded(now) || c.Held(Ordinary) <= trickle {
		return false
	}
	if light && c.lightBytes+bytes <= trickle {
		c.lightBytes += bytes
		return false
	}
	return true
}

// Release is told that an admitted call has been answered.
func (c *Controller) Release(t Ticket, now time.Duration) {
	c.advance(now)
	c.held[t.class].Return(t.claim)
	if t.class == Ordinary {
		c.released += t.claim.Amount()
		c.answers++
	}
}

// Drop is told that an admitted call has ended without a result, as at its deadline. A queue that is
// kept from growing in that way counts as growing.
func (c *Controller) Drop(t Ticket, now time.Duration) {
	c.advance(now)
	c.held[t.class].Return(t.claim)
	if t.class == Ordinary {
		c.heldBefore -= t.claim.Amount()
	}
}

// Held returns the bytes of a class that have been admitted and not released.
func (c *Controller) Held(class Class) int { return int(c.held[class].Total()) }

// Overloaded reports whether clients are being held to equal shares of a short queue.
func (c *Controller) Overloaded(now time.Duration) bool {
	c.advance(now)
	return c.overloaded
}

// Mark is Congested, for an answer that is being given.
func (c *Controller) Mark(took time.Duration) bool {
	congested := c.Congested(took)
	if congested {
		c.marks++
	} else {
		c.unmarked++
	}
	return congested
}

// HoldsClientsBack reports whether over one answer in nine has lately been marked. Steadyhand's clients then keep an
// overload's excess to themselves, so that no queue grows here and Overloaded stays false.
func (c *Controller) HoldsClientsBack(now time.Duration) bool {
	c.advance(now)
	return now < c.markingUntil
}

// Swamp is told that renewals are late for want of processors. That looks like a stall, since next to nothing is
// answered, but only refusals will end it. Nor would equal shares help, with more clients than answers.
// It takes such a crowd to begin that state, and refusals to prolong it. A frontend that has just answered more calls
// than it has clients is only busy, and would lose nearly all of that for seconds.
func (c *Controller) Swamp(now time.Duration) {
	c.advance(now)
	if c.held[Ordinary].Clients() >= max(crowd, c.answers) || c.CPUOverloaded(now) && c.turnedAway {
		c.swampedUntil, c.turnedAway = now+swampedLasts, false
	}
}

// Swamped reports whether all but a trickle of ordinary calls are being refused.
func (c *Controller) CPUOverloaded(now time.Duration) bool { return now < c.swampedUntil }

// StayAway returns how long a client that has just been refused should send no call of that class.
func (c *Controller) StayAway(class Class, now time.Duration) time.Duration {
	if class == Ordinary && c.CPUOverloaded(now) {
		return swampedLasts
	}
	return api.RetryAfter
}

// advance judges the interval that has ended, if one has.
func (c *Controller) advance(now time.Duration) {
	if now < c.endsAt {
		return
	}
	held := c.held[Ordinary].Total()
	stalled := (now >= c.endsAt+interval && held > 0) || (c.window.inFlight[Ordinary] > 0 && !c.progressed)
	if !stalled {
		c.limit = c.released + int64(c.Window())
		c.usuallyReleased = max(c.released, c.usuallyReleased-c.usuallyReleased/(4*steadyIntervals))
	}
	switch {
	case stalled:
		// Refusing calls would not end a stall. It would only turn late answers into errors. Nor does
		// it end an overload, which may have caused it.
	case c.refused || c.answersPileUp() || held > c.limit && held-c.heldBefore > c.released/growthPart:
		c.pressure = min(c.pressure+1, steadyIntervals)
	default:
		c.pressure = max(c.pressure-1, 0)
	}
	c.overloaded = c.pressure == steadyIntervals || c.overloaded && c.pressure > 0
	if c.marks > c.unmarked/(2*growthPart) {
		c.markingUntil = c.endsAt + steadyIntervals*interval
	}
	c.marks, c.unmarked = 0, 0
	c.answers >>= 1 + (now-c.endsAt)/interval
	c.endsAt, c.heldBefore, c.released = now+interval, held, 0
	c.progressed, c.refused, c.lightBytes, c.answerWaitBefore = false, false, 0, c.answerWait
}
