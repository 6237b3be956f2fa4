package client

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// A throttle widens by one command a round trip, but only after so many answers, which bounds the
	// share of commands that are refused. After throttleLasts without a refusal it doubles in each.
	answersAWidening = 16
	throttleLasts    = 1500 * time.Millisecond
	// A call that overload keeps out is given up when it has one part in reserveShare of its time left, which
	// it would need for the replica's queue. From then on, others wait for one part in patienceShare of theirs.
	reserveShare  = 4
	patienceShare = 8
	// That call says nothing of how those will fare whose timeout is over likeTimeout times its own.
	likeTimeout = 2
	// A call that no replica has refused waits at least this long, or until its deadline. A brief stall closes
	// the window too, and is no overload.
	leastWait = 100 * time.Millisecond
)

// A throttle keeps each link to as many commands in flight as there was room for when a replica last
// refused one. A refusal costs a replica half as much as an answer, so the excess must wait here. It
// covers every link, or the backlog would only be thrown at the next replica, and it stays until the
// backlog has gone. The zero value is off.
type throttle struct {
	room      int
	answers   int // since it last changed
	refusedAt time.Time
}

func refusedForLoad(a *api.Answer) bool {
	return a.RetryAfterMs > 0 && a.Failure.GetCode() == uint32(codes.ResourceExhausted)
}

func (t *throttle) on() bool { return t.room > 0 }

// refused narrows the throttle to the commands that the replica has taken.
func (t *throttle) refused(inFlight int, now time.Time) {
	t.room, t.answers, t.refusedAt = max(inFlight, 1), 0, now
}

// answered is told of any other answer, and whether calls are being held back.
func (t *throttle) answered(holding bool, now time.Time) {
	calm := now.Sub(t.refusedAt) >= throttleLasts
	switch {
	case calm && !holding:
		*t = throttle{}
	case t.on() && holding:
		t.answers++
		if calm || t.answers >= max(t.room, answersAWidening) {
			t.room, t.answers = t.room+1, 0
		}
	}
}

// free returns how many more commands may go on l, up to most.
func (t *throttle) free(l *link, most int) int {
	if !t.on() {
		return most
	}
	return min(most, max(t.room-l.inFlight, 0))
}

// holdBack lists a call that a throttle has stopped. Each is a blocked caller.
func (r *router) holdBack(c *call) {
	if !c.held {
		i, _ := slices.BinarySearchFunc(r.held, c, func(a, b *call) int { return cmp.Compare(a.id, b.id) })
		r.held, c.held = slices.Insert(r.held, i, c), true
	}
}

func (r *router) unhold(c *call) {
	if c.held {
		i := slices.Index(r.held, c)
		r.held, c.held = slices.Delete(r.held, i, i+1), false
	}
}

// releaseHeld nudges as many of the oldest as l has room for.
func (r *router) releaseHeld(l *link) {
	if len(r.held) == 0 {
		return
	}
	n := r.throttle.free(l, len(r.held))
	for _, c := range r.held[:n] {
		c.held = false
		r.nudge(c)
	}
	r.held = slices.Delete(r.held, 0, n)
}

// shedding records that calls are being given up. It is cleared once they have ceased to be, and the throttle is off.
type shedding struct {
	outlasted time.Duration // the longest timeout of such a call
	at        time.Time     // when the latest was
}

// sheds reports whether a call with about this much time, or more, has been kept out for all of it.
func (r *router) sheds(timeout time.Duration) bool {
	return timeout <= likeTimeout*r.shedding.outlasted
}

// giveUpAt returns when c should stop waiting to be let in, or zero. No call fails early until one
// is about to fail anyway, so a stall or a burst that drains in time fails none. After that, calls
// left to wait for their deadlines would only prolong the overload long after its cause. Renewals
// never give up, nor do calls without a deadline.
func (r *router) giveUpAt(c *call) time.Time {
	throttled := r.throttle.on() && c.route.Copies() == 0 && c.class != renewal
	if !throttled && c.turn != awaitingRoom || r.primary() == nil {
		return time.Time{}
	}
	deadline, ok := c.ctx.Deadline()
	if !ok {
		return time.Time{}
	}
	timeout := deadline.Sub(c.began)
	wait := timeout - timeout/reserveShare
	if r.sheds(timeout) {
		wait = timeout / patienceShare
	}
	if !throttled {
		wait = max(wait, leastWait)
	}
	return c.began.Add(wait)
}

// giveUp stops a call whose time to do so has come, and has the others that wait look at their own.
func (r *router) giveUp(c *call, now time.Time) {
	r.shedding.at = now
	c.stopped = rpctypes.ErrGRPCRequestTooManyRequests
	deadline, _ := c.ctx.Deadline()
	if timeout := deadline.Sub(c.began); !r.sheds(timeout) {
		r.shedding.outlasted = timeout
		r.nudgeAll()
	}
}
