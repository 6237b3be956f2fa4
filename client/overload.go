package client

import (
	"slices"
	"time"
)

const (
	// A throttle stays as it is for throttleHolds after the replica's pause, then widens by its
	// first size every throttleWidens, and is gone at throttleLasts.
	throttleHolds  = 400 * time.Millisecond
	throttleWidens = 100 * time.Millisecond
	throttleLasts  = 1500 * time.Millisecond
	// A call that overload keeps out is given up after this fraction of its time.
	patienceShare = 4
)

// A throttle keeps a link to as many commands in flight as its replica had room for when it last
// refused one. A refusal costs a replica half as much as an answer, so the excess must wait here.
type throttle struct {
	inFlight int // every request gets one answer, whether or not its call still waits
	room     int
	from     time.Time
}

// refused narrows the throttle, from the end of the pause that the replica asked for.
func (t *throttle) refused(pauseEnds time.Time) { t.room, t.from = max(t.inFlight, 1), pauseEnds }

func (t *throttle) ends() time.Time { return t.from.Add(throttleLasts) }

func (t *throttle) on(now time.Time) bool { return t.room > 0 && now.Before(t.ends()) }

// free returns how many more commands may go, up to most.
func (t *throttle) free(most int, now time.Time) int {
	if !t.on(now) {
		return most
	}
	widenings := int(max(now.Sub(t.from)-throttleHolds, 0) / throttleWidens)
	return min(most, max(t.room*(1+widenings)-t.inFlight, 0))
}

// holdBack lists a call that a throttle has stopped. Each is a blocked caller.
func (r *router) holdBack(c *call) {
	if !c.held {
		r.held, c.held = append(r.held, c), true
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
	n := l.throttle.free(len(r.held), time.Now())
	for _, c := range r.held[:n] {
		c.held = false
		r.nudge(c)
	}
	r.held = slices.Delete(r.held, 0, n)
}

// giveUpAt returns when c should stop waiting to be let in, or zero. Calls left to wait for their
// deadlines would each be retried by their callers, and the backlog would prolong an overload long
// after its cause. Renewals never give up, nor do calls without a deadline.
func (r *router) giveUpAt(c *call, now time.Time) time.Time {
	if len(c.copies) > 0 || c.class == renewal || r.home == nil || !r.home.throttle.on(now) {
		return time.Time{}
	}
	deadline, ok := c.ctx.Deadline()
	if !ok {
		return time.Time{}
	}
	return c.began.Add(deadline.Sub(c.began) / patienceShare)
}
