package client

import (
	"errors"
	"time"
)

const defaultDialTimeout = 2 * time.Second

var errSilent = errors.New("no notice came from the replica")

// reroute brings the connections in line with what is known.
func (r *router) reroute(now time.Time) {
	if r.closed {
		return
	}
	r.pool.adoptEndpoints(r.cli.Endpoints())
	pollAt := r.decidePoll(now)
	r.pool.reportHeard()
	plan := r.policy.Plan(r.clock.read(now))
	for _, e := range plan.Expired {
		r.pool.drop(e.Value.link)
		r.pool.logFailure(e.Value, errSilent)
	}
	for _, e := range plan.Close {
		r.pool.drop(e.Value.link)
	}
	for _, e := range plan.Dial {
		r.pool.connect(e.Value)
	}
	for _, e := range plan.Ping {
		e.Value.link.ping(r.account.token)
	}
	for _, e := range plan.Probe {
		e.Value.link.probe(r.account.token)
	}
	next := earlier(pollAt, earlier(r.pool.trackLeader(now), r.clock.timeOf(r.retries.releaseAll(r.clock.read(now)))))
	changed := r.pool.takeChanged()
	if plan.RouteCalls || changed {
		r.calls.rescheduleAll()
	}
	if plan.CheckWatches || changed {
		for _, w := range r.watches {
			signal(w.wake)
		}
	}
	r.rerouteDue.advanceTo(earlier(next, r.clock.timeOf(r.policy.Due())), now)
}

// schedulePlan has reroute run when the policy next wants it to, which routing a call may have changed.
func (r *router) schedulePlan(now time.Time) {
	if !r.closed {
		r.rerouteDue.advanceTo(r.clock.timeOf(r.policy.Due()), now)
	}
}

// rerouteOnTime runs on the timer. A process that was paused, or is short of CPU, runs its timers before it
// reads its sockets, so input that is still waiting there must not pass for a replica's silence.
func (r *router) rerouteOnTime() {
	r.mu.Lock()
	defer r.unlock()
	now := time.Now()
	r.rerouteDue.passed()
	for _, l := range r.pool.links {
		if _, unread := l.unreadFor(r.clock.read(now)); unread {
			r.policy.Heard(l.endpoint.route, r.clock.read(now))
		}
	}
	r.reroute(now)
}

// A deadline runs a function at the earliest time that has been asked for since it last ran.
type deadline struct {
	run   func() // must call passed, under the lock that guards the deadline
	at    time.Time
	timer *time.Timer
}

// advanceTo makes the function run no later than at. It makes a new timer, since resetting one that is pending
// has the runtime scan all of a processor's timers, and each waiting call's context has one.
func (d *deadline) advanceTo(at, now time.Time) {
	if d.at.IsZero() || at.Before(d.at) {
		d.cancel()
		d.at, d.timer = at, time.AfterFunc(at.Sub(now), d.run)
	}
}

func (d *deadline) passed() { d.at = time.Time{} }

func (d *deadline) cancel() {
	if d.timer != nil {
		d.timer.Stop()
	}
	d.at = time.Time{}
}
