package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

const (
	defaultDialTimeout = 2 * time.Second
	// raceDelay is how long a dial has to bring a notice before another is started beside it.
	// A frozen replica accepts connections, and a lossy one can take a second to.
	raceDelay        = 40 * time.Millisecond
	standbyRaceDelay = 400 * time.Millisecond // when nothing is waiting for it
	maxRaces         = 2
	firstRedialDelay = 50 * time.Millisecond
	maxRedialDelay   = time.Second
	// revisitDelay is how long to stay away from a replica that was no better than those we have.
	revisitDelay = 6 * time.Second
	// standbyJitter spreads out the clients that all lose their standby at the same moment.
	standbyJitter      = 2 * time.Second
	firstStandbyJitter = 300 * time.Millisecond
	// spareLifetime is how long a third connection is kept after a command last wanted one.
	spareLifetime = 5 * time.Second

	// A replica sends a notice every second. After silentAfter it is avoided, and after
	// deadAfter the connection is closed even if there is no other.
	silentAfter = 2500 * time.Millisecond
	deadAfter   = 2 * silentAfter
	// electionGrace is how long a replica may lack a leader before that counts against it, and
	// noLeaderAfter how long all must lack one before WithRequireLeader takes effect.
	electionGrace = 500 * time.Millisecond
	noLeaderAfter = time.Second

	// A client that has moved looks to its preferred replica again after a time in this range.
	minDriftDelay = 5 * time.Second
	maxDriftDelay = 30 * time.Second
)

var errSilent = errors.New("no notice came from the replica")

// A grade is how good a replica looks. Lower is better.
type grade uint8

const (
	fit     grade = iota
	shunned       // it kept losing to this client's hedges
	slow          // by the cluster's verdict
	cutOff        // it knows of no leader
	silent        // this and worse get no commands
	notServing
	absent // not connected yet
)

// An endpoint is what the client remembers of one configured address.
type endpoint struct {
	name         string
	address      address
	member       uint64      // zero until known
	history      api.History // that it was last heard serving
	link         *link
	failures     int
	redialAt     time.Time
	shunnedUntil time.Time
}

// routes is the part of a router that decides which connections to hold. reroute derives every
// decision afresh from this state, so an event need only record what happened and call it.
type routes struct {
	names     []string // as configured
	directory api.Directory
	endpoints []*endpoint // in this client's order of preference, which is random
	links     []*link     // best first
	home      *link       // links[0], or nil if that is not ready
	doubt     doubt
	slow      []uint64

	standbyAt    time.Time // when to replace a missing or poor standby
	starvedUntil time.Time // this process is short of CPU
	hadStandby   bool
	spareUntil   time.Time // a third connection is wanted until then
	driftAt      time.Time
	driftTo      *endpoint // being dialled to become home

	ledAt      time.Time // when a connected replica last knew a leader
	leaderLost time.Time // since when no connected replica has known a leader
	noLeader   bool      // and that is noLeaderAfter ago

	reconnection

	changed bool // calls and watches should look again
	alarm   alarm
	timerAt time.Time
}

// reroute brings the connections in line with what is known.
func (r *router) reroute(now time.Time) {
	if r.closed {
		return
	}
	r.timerAt = now.Add(silentAfter)
	r.adoptEndpoints(r.cli.Endpoints())
	starved := r.until(r.starvedUntil, now)
	if !starved {
		r.expire(now)
	}
	r.regrade(now)
	r.chooseHome(now)
	if !starved {
		r.drift(now)
	}
	want := 2
	if r.until(r.spareUntil, now) {
		want = 3
	}
	r.trim(want, now)
	if !starved || r.hopeless(now) {
		r.replenish(want, now)
	}
	r.trackLeader(now)
	r.releaseRetries(now)
	if r.changed {
		r.changed = false
		r.nudgeAll()
		for _, w := range r.watches {
			signal(w.wake)
		}
	}
	r.alarm.set(r.timerAt, now)
}

// lookAgain makes the reroute in progress schedule another, no later than at.
func (r *router) lookAgain(at time.Time) {
	if at.Before(r.timerAt) {
		r.timerAt = at
	}
}

// until reports whether t is still to come, and if so has reroute run again then.
func (r *router) until(t, now time.Time) bool {
	if !now.Before(t) {
		return false
	}
	r.lookAgain(t)
	return true
}

// adoptEndpoints follows SetEndpoints and Sync, for which clientv3 has no hook.
func (r *router) adoptEndpoints(names []string) {
	if slices.Equal(names, r.names) {
		return
	}
	r.names, r.directory = names, api.Directory{}
	r.useEndpoints(names)
}

// useEndpoints keeps what is known of the endpoints that stay.
func (r *router) useEndpoints(names []string) {
	r.driftTo = nil
	r.endpoints = slices.DeleteFunc(r.endpoints, func(e *endpoint) bool {
		gone := !slices.Contains(names, e.name)
		if gone && e.link != nil {
			r.drop(e.link)
		}
		return gone
	})
	for _, name := range names {
		if !slices.ContainsFunc(r.endpoints, func(e *endpoint) bool { return e.name == name }) {
			e := &endpoint{name: name, address: parseAddress(name, r.tls)}
			r.endpoints = slices.Insert(r.endpoints, rand.IntN(len(r.endpoints)+1), e)
		}
	}
}

// expire gives up on dials and connections that bring nothing.
func (r *router) expire(now time.Time) {
	for i := len(r.links) - 1; i >= 0; i-- {
		l := r.links[i]
		deadline := l.dialed.Add(r.dialTimeout)
		if l.ready() {
			deadline = l.lastHeard().Add(deadAfter)
		}
		if !r.until(deadline, now) {
			r.fail(l, now, errSilent)
		}
	}
}

// regrade grades and sorts the links. Among equals the order stays, so nothing moves without cause.
func (r *router) regrade(now time.Time) {
	witnesses := make([]testimony, 0, 4)
	for _, l := range r.links {
		if l.ready() && r.until(l.lastHeard().Add(silentAfter), now) {
			witnesses = append(witnesses, l.notice)
		}
	}
	r.slow = slowMembers(r.slow[:0], witnesses)
	for _, l := range r.links {
		if g := r.gradeLink(l, now); g != l.grade {
			l.grade, r.changed = g, true
		}
	}
	slices.SortStableFunc(r.links, func(a, b *link) int { return cmp.Compare(a.grade, b.grade) })
}

func (r *router) gradeLink(l *link, now time.Time) grade {
	switch {
	case !l.ready():
		return absent
	case !l.notice.Serving:
		return notServing
	case now.Sub(l.lastHeard()) >= silentAfter:
		return silent
	case l.notice.Leader == 0 && !r.until(l.leaderNews.Add(electionGrace), now):
		return cutOff
	}
	return r.reputation(l.endpoint, now)
}

// reputation is the grade to expect of an endpoint, connected or not.
func (r *router) reputation(e *endpoint, now time.Time) grade {
	switch {
	case slices.Contains(r.slow, e.member):
		return slow
	case r.until(e.shunnedUntil, now):
		return shunned
	}
	return fit
}

// chooseHome moves to the best link, and has everything outstanding sent there.
func (r *router) chooseHome(now time.Time) {
	if len(r.links) == 0 || !r.links[0].ready() {
		r.home = nil
		return
	}
	best := r.links[0]
	if best == r.home {
		return
	}
	if h := r.home; h != nil && !h.closed && h.grade == cutOff && r.until(best.leaderNews.Add(electionGrace), now) {
		// An outage is ending, and home is about to hear so too. Moving now would send the
		// whole backlog twice, at the worst moment.
		r.settleIn(h)
		return
	}
	r.moveTo(best, now)
	for _, c := range r.calls {
		c.rush = true
	}
}

func (r *router) moveTo(l *link, now time.Time) {
	r.settleIn(l)
	r.doubt, r.changed = doubt{}, true
	r.putOffDrift(now)
}

func (r *router) settleIn(l *link) {
	copy(r.links[1:], r.links[:slices.Index(r.links, l)])
	r.links[0], r.home = l, l
}

func (r *router) putOffDrift(now time.Time) {
	r.driftAt, r.driftTo = now.Add(between(minDriftDelay, maxDriftDelay)), nil
}

// drift returns to the most preferred healthy replica, so that load spreads out again after a
// fault. Commands in flight finish where they are: the old home becomes the standby.
func (r *router) drift(now time.Time) {
	if r.home == nil || r.until(r.driftAt, now) {
		return
	}
	if r.driftTo == nil {
		i := slices.IndexFunc(r.endpoints, func(e *endpoint) bool {
			return r.reputation(e, now) == fit && !now.Before(e.redialAt)
		})
		if i < 0 || r.endpoints[i] == r.home.endpoint {
			r.putOffDrift(now)
			return
		}
		if r.driftTo = r.endpoints[i]; r.driftTo.link == nil {
			r.connect(r.driftTo, now)
		}
	}
	switch l := r.driftTo.link; {
	case l != nil && !l.ready():
	case l != nil && l.grade == fit:
		r.moveTo(l, now)
	default:
		r.putOffDrift(now)
	}
}

// trim closes all but the best links, and the dials that have lost their race.
func (r *router) trim(want int, now time.Time) {
	for i := len(r.links) - 1; i >= want; i-- {
		l := r.links[i]
		switch {
		case l.ready():
			if l.grade == cutOff && r.links[0].grade == slow {
				// It is probably electing the slow one's successor, and is the way out.
				l.endpoint.redialAt = now.Add(jitter(electionGrace))
			} else if l.grade >= cutOff {
				l.endpoint.redialAt = now.Add(jitter(revisitDelay))
			}
			r.drop(l)
		case r.links[want-1].grade == fit && l.endpoint != r.driftTo:
			l.endpoint.redialAt = now.Add(jitter(maxRedialDelay))
			r.drop(l)
		}
	}
}

// hopeless reports whether no connection, made or under way, promises to serve, for a better
// reason than that it seems quiet.
func (r *router) hopeless(now time.Time) bool {
	return !slices.ContainsFunc(r.links, func(l *link) bool {
		if !l.ready() {
			return r.until(l.dialed.Add(standbyRaceDelay), now)
		}
		return l.grade != notServing && l.grade != cutOff && !slices.Contains(r.slow, l.endpoint.member) &&
			r.until(l.lastHeard().Add(deadAfter), now)
	})
}

// replenish dials for each of the first want places that could be better filled.
func (r *router) replenish(want int, now time.Time) {
	if r.holdsBack(now) {
		return
	}
	patience := raceDelay
	if r.home != nil && r.home.grade == fit && want == 2 || now.Before(r.rushEnds) {
		patience = standbyRaceDelay
	}
	hopeful := 0
	for _, l := range r.links {
		if !l.ready() && r.until(l.dialed.Add(patience), now) {
			hopeful++
		}
	}
	for place := range want {
		have := absent
		if place < len(r.links) {
			have = r.links[place].grade
		}
		if place == 1 && !r.standbyIsDue(have, now) || have == fit {
			continue
		}
		if hopeful > 0 {
			hopeful--
		} else if e := r.candidate(have, now); e != nil && len(r.links) < want+maxRaces {
			r.connect(e, now)
		}
	}
}

func (r *router) standbyIsDue(have grade, now time.Time) bool {
	if have == fit {
		r.standbyAt, r.hadStandby = time.Time{}, true
		return false
	}
	if r.standbyAt.IsZero() {
		jitter := firstStandbyJitter
		if r.hadStandby {
			jitter = standbyJitter
		}
		r.standbyAt = now.Add(between(0, jitter))
	}
	return !r.until(r.standbyAt, now)
}

// candidate returns the best endpoint that can be dialled now, if it promises to beat a grade.
func (r *router) candidate(toBeat grade, now time.Time) (best *endpoint) {
	for _, e := range r.endpoints {
		if g := r.reputation(e, now); e.link == nil && g < toBeat && !r.until(e.redialAt, now) {
			best, toBeat = e, g
		}
	}
	return best
}

// trackLeader decides whether, as far as the client can see, the cluster has no leader.
func (r *router) trackLeader(now time.Time) {
	led := slices.ContainsFunc(r.links, (*link).knowsLeader)
	if led {
		r.ledAt = now
	}
	if led || r.home == nil || r.home.grade == silent {
		r.leaderLost, r.noLeader = time.Time{}, false
		return
	}
	if r.leaderLost.IsZero() {
		r.leaderLost = now
	}
	if !r.noLeader && !r.until(r.leaderLost.Add(noLeaderAfter), now) {
		r.noLeader, r.changed = true, true
	}
}
