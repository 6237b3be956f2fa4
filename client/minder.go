package client

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// scanSpacing is the least time between two looks through all the calls.
const scanSpacing = time.Millisecond

// A minder sends every copy of a call but the first, from one timer, so that a caller sleeps
// until its call has ended. With a timer for each call, a stall woke every caller again and
// again, and a busy client had the least CPU to spare just when it had a backlog to clear.
type minder struct {
	timer  *time.Timer
	setFor time.Time // zero if it is not running
	scanAt time.Time // no call's lookAt is earlier; zero if none has one
	nudged []*call   // to be looked at now; some may have ended
	spare  []*call   // the other list, for reuse
}

// nudge has c looked at soon.
func (r *router) nudge(c *call) {
	if !c.nudged {
		c.nudged, r.minder.nudged = true, append(r.minder.nudged, c)
		if len(r.minder.nudged) == 1 {
			r.minder.set(time.Now())
		}
	}
}

func (r *router) nudgeAll() {
	for _, c := range r.calls {
		r.nudge(c)
	}
}

// set makes the timer fire no later than at.
func (m *minder) set(at time.Time) {
	if m.setFor.IsZero() || at.Before(m.setFor) {
		m.setFor = at
		m.timer.Reset(time.Until(at))
	}
}

// expect notes that some call is to be looked at then.
func (m *minder) expect(at time.Time) {
	if !at.IsZero() && (m.scanAt.IsZero() || at.Before(m.scanAt)) {
		m.scanAt = at
	}
}

// rest stops the timer once there are no calls.
func (m *minder) rest() {
	m.timer.Stop()
	clear(m.nudged)
	m.setFor, m.scanAt, m.nudged = time.Time{}, time.Time{}, m.nudged[:0]
}

// mind runs on the timer. It takes the calls oldest first, and what they send leaves together.
func (r *router) mind() {
	r.mu.Lock()
	defer r.unlock()
	m, now := &r.minder, time.Now()
	r.noteWake(m.setFor, now)
	due := m.nudged
	m.setFor, m.nudged = time.Time{}, m.spare
	if !m.scanAt.IsZero() && !now.Before(m.scanAt) {
		m.scanAt = time.Time{}
		for _, c := range r.calls {
			if c.lookAt.IsZero() || c.lookAt.After(now) {
				m.expect(c.lookAt)
			} else if !c.nudged {
				due = append(due, c)
			}
		}
		if soonest := now.Add(scanSpacing); !m.scanAt.IsZero() && m.scanAt.Before(soonest) {
			m.scanAt = soonest
		}
	}
	slices.SortFunc(due, func(a, b *call) int { return cmp.Compare(a.id, b.id) })
	for _, c := range due {
		if c.nudged = false; r.calls[c.id] == c {
			r.look(c, now)
		}
	}
	clear(due)
	if m.spare = due[:0]; !m.scanAt.IsZero() {
		m.set(m.scanAt)
	}
}

// look sends c's next copy if one is due, or stops c if it should not go on.
func (r *router) look(c *call, now time.Time) {
	if c.lookAt = (time.Time{}); c.done || c.stopped != nil {
		return
	}
	giveUpAt := r.giveUpAt(c, now)
	if c.stopped = r.reasonToStop(c); c.stopped == nil && !giveUpAt.IsZero() && now.After(giveUpAt) {
		c.stopped = rpctypes.ErrGRPCRequestTooManyRequests
	}
	if c.stopped != nil {
		signal(c.wake)
		return
	}
	c.lookAt = r.advance(c, now)
	if !giveUpAt.IsZero() && len(c.copies) == 0 && (c.lookAt.IsZero() || c.lookAt.After(giveUpAt)) {
		c.lookAt = giveUpAt.Add(time.Millisecond)
	}
	r.minder.expect(c.lookAt)
}
