package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/routing"
)

// While input waits to be read, deadlines are put off by restFactor times as long as it has, up to maxRest.
const (
	restFactor = 8
	maxRest    = time.Second
)

// A scheduler sends every copy of a call but the first, from one timer, so that a caller sleeps
// until its call has ended. With a timer for each call, a stall woke every caller again and
// again, and a busy client had the least CPU to spare just when it had a backlog to clear.
type scheduler struct {
	clock       clock
	due         deadline
	paced       *time.Timer           // for the calls that the pacer holds; nil until it has held one
	pacedAt     time.Time             // when that fires, or zero
	restUntil   time.Time             // no timer fires before this
	timers      queue.Schedule[*call] // the calls that are to be checked by some time
	rescheduled []*call               // to be checked now; some may have ended
	byReader    bool                  // whoever reschedules the first will check them all; see router.answered
	spare       []*call               // the other list, for reuse
}

// reschedule has c checked soon.
func (m *scheduler) reschedule(c *call) {
	if !c.rescheduled {
		c.rescheduled, m.rescheduled = true, append(m.rescheduled, c)
		if len(m.rescheduled) == 1 && !m.byReader {
			now := time.Now()
			m.due.advanceTo(now, now)
		}
	}
}

// setTimer sets the timer for the first deadline, but not before soonest.
func (m *scheduler) setTimer(soonest, now time.Time) {
	if m.timers.Len() == 0 {
		return
	}
	if first := m.clock.timeOf(m.timers.Due()); first.After(soonest) {
		soonest = first
	}
	if m.restUntil.After(soonest) {
		soonest = m.restUntil
	}
	m.due.advanceTo(soonest, now)
}

// rest stops the timer once there are no calls.
func (m *scheduler) rest() {
	m.due.cancel()
	clear(m.rescheduled)
	m.rescheduled = m.rescheduled[:0]
}

// onTimer runs on the timer.
func (r *router) onTimer() {
	r.mu.Lock()
	defer r.unlock()
	m, now := &r.scheduler, time.Now()
	m.due.passed()
	if m.hasDue(now) {
		m.restIfBehind(r.pool.links, r.clock.read(now), now)
	}
	for m.hasDue(now) {
		c := m.timers.First()
		m.timers.Delete(&c.slot)
		if !c.rescheduled {
			m.rescheduled = append(m.rescheduled, c)
		}
	}
	r.checkRescheduled(now)
}

// checkRescheduled takes the calls oldest first, and what they send leaves together.
func (r *router) checkRescheduled(now time.Time) {
	r.pool.reportHeard()
	m := &r.scheduler
	due := m.rescheduled
	m.rescheduled = m.spare
	slices.SortFunc(due, func(a, b *call) int { return cmp.Compare(a.id, b.id) })
	for _, c := range due {
		if c.rescheduled = false; r.calls.byID[c.id] == c {
			r.checkCall(c, now)
		}
	}
	clear(due)
	m.spare = due[:0]
	m.setTimer(now.Add(routing.CheckSpacing), now)
	r.schedulePlan(now)
}

func (m *scheduler) hasDue(now time.Time) bool {
	return m.timers.Due() <= m.clock.read(now) && !now.Before(m.restUntil)
}

// restIfBehind puts off the deadlines if it is this process that is late. When it is short of CPU, it runs its
// timers before it reads its sockets, so hedges and the timers themselves would keep it from ever catching up.
// A link that has been read lately shows no such thing, however much more has come.
func (m *scheduler) restIfBehind(links []*link, clock time.Duration, now time.Time) {
	for _, l := range links {
		if l.inFlight == 0 || clock-time.Duration(l.heard.Load()) < minOverdue {
			continue
		}
		if waited, unread := l.unreadFor(clock); unread {
			m.restUntil = now.Add(min(max(restFactor*waited, 2*routing.CheckSpacing), maxRest))
			return
		}
	}
}

// start sends c's first copy, now or with the pacer's next packet. A lone call has nothing to wait for.
func (r *router) start(c *call, now time.Time) {
	until := r.pacer.add(c.id, r.floors[c.kind()].value, now)
	if now.Before(until) && len(r.calls.byID) > 1 && !r.closed {
		r.sendPacedAt(until, now)
		return
	}
	r.sendPaced(now)
	r.scheduler.setTimer(now, now)
	r.schedulePlan(now)
}

// sendPacedAt keeps a goroutine for its timer, since a new one would grow its stack for every packet.
func (r *router) sendPacedAt(at, now time.Time) {
	m := &r.scheduler
	switch {
	case m.paced == nil:
		m.paced = time.NewTimer(at.Sub(now))
		r.readers.Go(r.sendPacedOnTime)
	case m.pacedAt.IsZero() || at.Before(m.pacedAt):
		m.paced.Reset(at.Sub(now))
	default:
		return
	}
	m.pacedAt = at
}

func (r *router) sendPacedOnTime() {
	m := &r.scheduler
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-m.paced.C:
		}
		r.mu.Lock()
		now := time.Now()
		if !m.pacedAt.IsZero() {
			r.sendPaced(now)
		}
		if len(m.rescheduled) == 0 && m.clock.timeOf(m.timers.Due()).After(m.due.at) {
			m.due.cancel() // Its call has ended, and a new timer costs less than waking for nothing.
		}
		m.setTimer(now, now)
		r.schedulePlan(now)
		r.unlock()
	}
}

// sendPaced checks the calls that the pacer has held.
func (r *router) sendPaced(now time.Time) {
	if m := &r.scheduler; !m.pacedAt.IsZero() {
		m.paced.Stop()
		m.pacedAt = time.Time{}
	}
	sent := false
	for _, id := range r.pacer.release(now) {
		c := r.calls.byID[id]
		if c == nil {
			continue
		}
		if sent {
			c.route.Follow()
		}
		r.checkCall(c, now)
		sent = sent || c.route.Copies() > 0
	}
}

// checkCall sends c's next copy if one is due, or stops c if it should not go on.
func (r *router) checkCall(c *call, now time.Time) {
	if c.done || c.stopped != nil {
		return
	}
	if c.stopped = r.reasonToStop(c); c.stopped != nil {
		signal(c.wake)
		return
	}
	if next := earlier(r.advance(c, now), r.bypassIfLate(c, now)); next.IsZero() {
		r.scheduler.timers.Delete(&c.slot)
	} else {
		r.scheduler.timers.Set(&c.slot, c, r.clock.read(next))
	}
}
