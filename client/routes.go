package client

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	defaultDialTimeout = 2 * time.Second
	// leastConnections lets a late call go to a second replica without waiting for a dial.
	leastConnections = 2
	// noLeaderAfter is how long all replicas must lack a leader before WithRequireLeader takes effect.
	noLeaderAfter = time.Second
	// streamsEndAfter is the same for watches, renewals and logins. It outlasts the 3 s that a replica may need to find another way to its peers.
	streamsEndAfter = 4 * time.Second
)

var errSilent = errors.New("no notice came from the replica")

// A route is the routing package's view of an endpoint.
type route = routing.Endpoint[*endpoint]

// An endpoint is what the client remembers of one configured address.
type endpoint struct {
	name     string
	address  address
	history  api.History // that it was last heard serving
	stranger bool        // that history is of an unrelated cluster, and had a leader
	route    *route
	link     *link
}

// routes is the part of a router that holds connections. Package routing decides which, so an event need only
// be reported there, and followed by reroute.
type routes struct {
	names     []string // as configured
	directory api.Directory
	ancestry  api.Ancestry // of the history in use
	endpoints []*endpoint
	links     []*link
	policy    *routing.Router[*endpoint]
	epoch     time.Time // of the policy's clock

	ledAt      time.Time // when a connected replica last knew a leader
	leaderLost time.Time // since when no connected replica has known a leader
	noLeader   bool      // and that is noLeaderAfter ago
	streamsEnd bool      // or even streamsEndAfter

	changed    bool // calls and watches should look again
	rerouteDue deadline
}

// clock returns t on the policy's clock.
func (r *router) clock(t time.Time) time.Duration { return t.Sub(r.epoch) }

// timeOf is the inverse of clock. It returns zero for never.
func (r *router) timeOf(t time.Duration) time.Time {
	if t == routing.Never {
		return time.Time{}
	}
	return r.epoch.Add(t)
}

// reroute brings the connections in line with what is known.
func (r *router) reroute(now time.Time) {
	if r.closed {
		return
	}
	r.adoptEndpoints(r.cli.Endpoints())
	r.reportHeard()
	plan := r.policy.Plan(r.clock(now))
	for _, e := range plan.Expired {
		r.drop(e.Value.link)
		r.logFailure(e.Value, errSilent)
	}
	for _, e := range plan.Close {
		r.setAside(e.Value.link)
	}
	for _, e := range plan.Dial {
		r.connect(e.Value)
	}
	for _, e := range plan.Ping {
		r.ping(e.Value.link)
	}
	for _, e := range plan.Probe {
		r.probe(e.Value.link)
	}
	r.trackLeader(now)
	r.releaseRetries(now)
	if plan.RouteCalls || r.changed {
		r.nudgeAll()
	}
	if plan.CheckWatches || r.changed {
		for _, w := range r.watches {
			signal(w.wake)
		}
	}
	r.changed = false
	r.rerouteDue.advanceTo(r.timeOf(r.policy.Due()), now)
}

// schedulePlan has reroute run when the policy next wants it to, which routing a call may have changed.
func (r *router) schedulePlan(now time.Time) {
	if !r.closed {
		r.rerouteDue.advanceTo(r.timeOf(r.policy.Due()), now)
	}
}

// rerouteOnTime runs on the timer. A process that was paused, or is short of CPU, runs its timers before it
// reads its sockets, so input that is still waiting there must not pass for a replica's silence.
func (r *router) rerouteOnTime() {
	r.mu.Lock()
	defer r.unlock()
	now := time.Now()
	r.rerouteDue.passed()
	for _, l := range r.links {
		if _, unread := l.unreadFor(r.clock(now)); unread {
			r.policy.Heard(l.endpoint.route, r.clock(now))
		}
	}
	r.reroute(now)
}

func (r *router) reportHeard() {
	for _, l := range r.links {
		r.policy.Heard(l.endpoint.route, time.Duration(l.heard.Load()))
	}
}

// primary returns the link for a new watch, or nil if none can take one.
func (r *router) primary() *link {
	if e := r.policy.Primary(); e != nil {
		return e.Value.link
	}
	return nil
}

// adoptEndpoints follows SetEndpoints and Sync, for which clientv3 has no hook.
func (r *router) adoptEndpoints(names []string) {
	if slices.Equal(names, r.names) {
		return
	}
	if !slices.ContainsFunc(r.endpoints, func(e *endpoint) bool { return slices.Contains(names, e.name) }) {
		r.ancestry = nil // the application may mean another cluster
	}
	r.names, r.directory = names, api.Directory{}
	r.useEndpoints(names)
}

// useEndpoints keeps what is known of the endpoints that stay.
func (r *router) useEndpoints(names []string) {
	r.endpoints = slices.DeleteFunc(r.endpoints, func(e *endpoint) bool {
		if slices.Contains(names, e.name) {
			return false
		}
		if e.link != nil {
			r.drop(e.link)
		}
		r.policy.Remove(e.route)
		return true
	})
	for _, name := range names {
		if !slices.ContainsFunc(r.endpoints, func(e *endpoint) bool { return e.name == name }) {
			e := &endpoint{name: name, address: addressOf(name, &r.config)}
			e.route = r.policy.Add(e)
			r.endpoints = append(r.endpoints, e)
		}
	}
}

// trackLeader decides whether, as far as the client can see, the cluster has no leader.
func (r *router) trackLeader(now time.Time) {
	led := slices.ContainsFunc(r.links, (*link).knowsLeader)
	if led {
		r.ledAt = now
	}
	if best := r.policy.Best(); led || best == routing.Absent || best == routing.Silent {
		r.leaderLost, r.noLeader, r.streamsEnd = time.Time{}, false, false
		return
	}
	if r.leaderLost.IsZero() {
		r.leaderLost = now
	}
	setAfter := func(grace time.Duration, over *bool) {
		if due := r.leaderLost.Add(grace); now.Before(due) {
			r.rerouteDue.advanceTo(due, now)
		} else if !*over {
			*over, r.changed = true, true
		}
	}
	setAfter(noLeaderAfter, &r.noLeader)
	setAfter(streamsEndAfter, &r.streamsEnd)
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
