package client

import (
	"time"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// This file keeps an overload's excess in the client. The rules are those of routing.Window.

func refusedForLoad(a *api.Answer) bool {
	return a.RetryAfterMs > 0 && a.Failure.GetCode() == uint32(codes.ResourceExhausted)
}

func (c *call) kind() routing.Kind {
	if c.class == read {
		return routing.Read
	}
	return routing.Write
}

// enterWindow reports whether c may be sent. If not, it is rescheduled when it may.
func (r *router) enterWindow(c *call, now time.Time) bool {
	// A short disk refuses only puts, which would otherwise keep out the deletes. The retry budget paces them instead.
	if c.turn.Inside() && c.failures > 0 && c.route.Copies() == 0 && !c.MayRun && !c.paid {
		r.leaveWindow(c)
		c.budgeted = true
	}
	if c.class == renewal || c.budgeted || c.turn.Inside() {
		return true
	}
	deadline := routing.Never
	if at, ok := c.ctx.Deadline(); ok {
		deadline = r.clock.read(at)
	}
	if r.windows.Of(c.kind()).Enter(&c.turn, c, deadline, r.clock.read(now)) {
		return true
	}
	r.fillWindow(c.kind(), now)
	return false
}

// leaveWindow is told that c has ended. It may be called many times.
func (r *router) leaveWindow(c *call) {
	if c.turn.Inside() || c.turn.KeptOut() {
		now := time.Now()
		r.windows.Of(c.kind()).Leave(&c.turn, r.clock.read(now))
		r.fillWindow(c.kind(), now)
	}
}

// fillWindow lets in the waiting calls whose turn has come.
func (r *router) fillWindow(kind routing.Kind, now time.Time) {
	w, clock := r.windows.Of(kind), r.clock.read(now)
	for c, ok := w.Next(clock); ok; c, ok = w.Next(clock) {
		c.route.Queued()
		r.scheduler.reschedule(c)
	}
	if at := w.WakeAt(clock); at != routing.Never && !r.closed {
		r.fillDue.advanceTo(r.clock.timeOf(at), now)
	}
}

// fillWindowsOnTime runs on the timer.
func (r *router) fillWindowsOnTime() {
	r.mu.Lock()
	defer r.unlock()
	r.fillDue.passed()
	now := time.Now()
	for kind := range routing.Costly {
		r.fillWindow(kind, now)
	}
}

// isShutOut reports whether c has no copy out only because the cluster has too much to do.
func (r *router) isShutOut(c *call) bool {
	refused := c.refusedForLoad && c.route.Copies() == 0
	return r.policy.Primary() != nil && (refused || r.windows.Of(c.kind()).Overloaded(&c.turn, r.clock.read(time.Now())))
}

// amongBest reports whether l's marks and refusals speak for the cluster. A slow replica's queue is its own.
func (r *router) amongBest(l *link) bool { return l.endpoint.route.State() <= r.policy.Best() }
