package client

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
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

// admission is what a client does once replicas refuse its calls for want of room: it holds some back, and gives some up.
type admission struct {
	scheduler *scheduler
	calls     *callTable
	policy    *routing.Router[*endpoint]

	throttle throttle
	held     []*call // by the throttle, oldest first
	shedding shedding
}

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

// answered is told of every answer, once l no longer counts it as in flight.
func (o *admission) answered(l *link, a *api.Answer, now time.Time) {
	switch {
	case !refusedForLoad(a):
		o.throttle.answered(len(o.held) > 0, now)
	case l.endpoint.route.State() <= o.policy.Best(): // A slow replica's lack of room is its own.
		o.throttle.refused(l.inFlight, now)
	}
	if !o.throttle.on() && now.Sub(o.shedding.at) >= throttleLasts {
		o.shedding = shedding{}
	}
	o.releaseHeld(l)
}

// admits reports whether the throttle lets a copy of c go on l. If not, and c needs one, it is nudged when there is room.
func (o *admission) admits(l *link, c *call) bool {
	if c.class == renewal || o.throttle.free(l, 1) > 0 {
		return true
	}
	if o.policy.NeedsCopy(&c.route) {
		o.holdBack(c)
	}
	return false
}

// holdBack lists a call that a throttle has stopped. Each is a blocked caller.
func (o *admission) holdBack(c *call) {
	if !c.held {
		i, _ := slices.BinarySearchFunc(o.held, c, func(a, b *call) int { return cmp.Compare(a.id, b.id) })
		o.held, c.held = slices.Insert(o.held, i, c), true
	}
}

func (o *admission) unhold(c *call) {
	if c.held {
		i := slices.Index(o.held, c)
		o.held, c.held = slices.Delete(o.held, i, i+1), false
	}
}

// releaseHeld nudges as many of the oldest as l has room for.
func (o *admission) releaseHeld(l *link) {
	if len(o.held) == 0 {
		return
	}
	n := o.throttle.free(l, len(o.held))
	for _, c := range o.held[:n] {
		c.held = false
		o.scheduler.nudge(c)
	}
	o.held = slices.Delete(o.held, 0, n)
}

// shedding records that calls are being given up. It is cleared once they have ceased to be, and the throttle is off.
type shedding struct {
	outlasted time.Duration // the longest timeout of such a call
	at        time.Time     // when the latest was
}

// sheds reports whether a call with about this much time, or more, has been kept out for all of it.
func (o *admission) sheds(timeout time.Duration) bool {
	return timeout <= likeTimeout*o.shedding.outlasted
}

// giveUpAt returns when c should stop waiting to be let in, or zero. No call fails early until one
// is about to fail anyway, so a stall or a burst that drains in time fails none. After that, calls
// left to wait for their deadlines would only prolong the overload long after its cause. Renewals
// never give up, nor do calls without a deadline.
func (o *admission) giveUpAt(c *call) time.Time {
	throttled := o.throttle.on() && c.route.Copies() == 0 && c.class != renewal
	if !throttled && c.turn != awaitingRoom || o.policy.Primary() == nil {
		return time.Time{}
	}
	deadline, ok := c.ctx.Deadline()
	if !ok {
		return time.Time{}
	}
	timeout := deadline.Sub(c.began)
	wait := timeout - timeout/reserveShare
	if o.sheds(timeout) {
		wait = timeout / patienceShare
	}
	if !throttled {
		wait = max(wait, leastWait)
	}
	return c.began.Add(wait)
}

// giveUp stops a call whose time to do so has come, and has the others that wait look at their own.
func (o *admission) giveUp(c *call, now time.Time) {
	o.shedding.at = now
	c.stopped = rpctypes.ErrGRPCRequestTooManyRequests
	deadline, _ := c.ctx.Deadline()
	if timeout := deadline.Sub(c.began); !o.sheds(timeout) {
		o.shedding.outlasted = timeout
		o.calls.nudgeAll()
	}
}
