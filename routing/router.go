// Package routing decides, for one client or relay, where each call goes, when it is hedged, and which
// connections to hold. It does no I/O, reads no clock and takes its randomness from the caller, so the
// Go client, the relay and the simulator all run the same rules:
//
//   - Calls go, in short runs, to the healthy connection with the fewest unanswered. Ties follow an order that
//     each client draws at random, so a fleet of quiet clients is spread evenly whichever replicas fail.
//   - A call that is late is sent to another replica as well, within a budget.
//   - That race is the evidence. A replica is penalized by the time that it took beyond its rival for the same
//     call, so a stall that all share counts against none. Penalties decay, and the calls come back.
//   - The cluster's verdicts arrive in notices. They cover idle clients, and faults too mild to cause a hedge.
//   - A client that has a zone prefers the healthy endpoints there (zones.go).
//   - A client holds two healthy connections, and more when it is busy. It dials a spare in advance, or else when none responds.
//   - Every endpoint is tried before any is tried again.
//
// The owner reports what happens with [Router.Noticed], [Router.Heard], [Router.Lost] and [Router.Answered],
// asks [Router.Route] where to send each call, and carries out a [Router.Plan] whenever [Router.Due] has come.
// Any other method may bring Due forward. Times are durations since an instant of the owner's choice.
// A Router is not safe for concurrent use.
package routing

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Never is a time that does not come.
const Never = time.Duration(math.MaxInt64)

// All, as Config.Connections, holds a connection to every endpoint and puts off no dial. It is for relays, of
// which there are few.
const All = 1 << 16

// LeastConnections, as Config.Connections, lets a late call go to a second replica without waiting for a dial. It is for clients and sidecars.
const LeastConnections = 2

// Config sets up a Router.
type Config struct {
	// Connections is the least number to hold, if there are that many endpoints.
	Connections int
	// Spare holds one more, so that two replicas can go slow together and leave no call waiting for a dial. It is for TLS,
	// where a fleet's handshakes would otherwise come just when it and the replicas have a backlog. A plain dial costs too
	// little to be worth half again as many connections (journal/gate.md).
	Spare bool
	// DialTimeout is how long a dial has to bring its first notice, unless the last did not.
	DialTimeout time.Duration
	// AsksByPing lets a call that cannot pay for a hedge have one after an unanswered ping, though there is no overload. An owner with one
	// call at a time has no other evidence, and otherwise waits for SilentAfter. It is on for relays. For the Go client it shifts the
	// simulator's overloads, which have yet to be judged with it; see journal/sidecars.md.
	AsksByPing bool
	// Zone, unless empty, is the one whose endpoints are preferred.
	Zone string
}

// A Router holds one client's view of the replicas. T is what its owner keeps with each endpoint.
type Router[T any] struct {
	config Config
	rng    *rand.Rand

	endpoints []*Endpoint[T] // in this client's order of preference
	connected []*Endpoint[T] // as of the last plan, by state and then by preference
	lastUsed  *Endpoint[T]
	due       time.Duration

	distance  time.Duration // the least time from any call to its answer, or zero; a survey can raise it
	trustedTo time.Duration // the latest of any connection; see reading
	probeTurn probeTurn

	evidence
	pool
	hedging
	timing
}

// An Endpoint is one address of a replica, with at most one connection at a time.
type Endpoint[T any] struct {
	// Value is the owner's.
	Value T

	phase           phase
	generation      int // counts connections, so that a copy can tell that its own has gone
	state           State
	suspect         bool // its penalty stands out, so it gets only hedges
	surplus         bool // it is to be closed once it has answered what it was sent
	kept            bool // see Keep
	alias           bool // see AddAlias
	sought          bool // see Seek
	owedResults     int  // see Retain
	outstanding     int  // requests on this connection without an answer
	usedAt, heardAt time.Duration
	reading         reading
	pingDue         bool
	pingedAt        time.Duration
	clogAskedAt     time.Duration // see Clogged

	member    uint64 // zero until known
	notice    Notice
	noticedAt time.Duration
	penalty   time.Duration
	lateAt    time.Duration // see chargeLate
	race      race[T]
	way       way
	place     place
	draw      uint64 // orders those in one place

	dialedAt, redialAt time.Duration
	triedAt            time.Duration // when it was last given up as of no use; zero if it has been of use since
	paid               bool          // for the dial
	failures           int
	lateDials          int           // in a row, that ran out of time
	servedAt           time.Duration // when it last said that it was serving, or else connected
	retries            int           // connections closed since then because it was not
}

type phase uint8

const (
	disconnected phase = iota
	dialing
	connected // a notice has come
)

// A State says how usable an endpoint is. Lower is better.
type State uint8

// The states. Only those below Silent are sent calls.
const (
	Healthy    State = iota
	Slow             // by the cluster's verdict, a large penalty or a long way
	Leaderless       // it has known no leader for longer than an election takes
	Silent           // its notices have stopped
	NotServing
	Absent // not connected
)

// State returns e's state as of the last plan.
func (e *Endpoint[T]) State() State { return e.state }

// Failures returns how many times in a row e's connection has failed.
func (e *Endpoint[T]) Failures() int { return e.failures }

// A Notice is what a replica says of itself and its cluster.
type Notice struct {
	Member, Term, Applied uint64
	Serving, HasLeader    bool
	Slow                  []uint64 // the members that a majority has judged slow; the router keeps the slice
	Zone                  string
}

// New returns a router with no endpoints.
func New[T any](config Config, rng *rand.Rand) *Router[T] {
	r := &Router[T]{config: config, rng: rng}
	r.urgent, r.replaceAt, r.unansweredSince = true, Never, Never
	r.comparedAt = Never
	r.tokens = minBurst
	r.tolerance = 1 + rng.Float64()/2
	return r
}

// SetConnections replaces Config.Connections. Any that are then missing are dialled at once.
func (r *Router[T]) SetConnections(n int) {
	if n != r.config.Connections {
		r.config.Connections, r.replaceAt, r.due = n, 0, 0
	}
}

// Add adds an endpoint, at a random place in the order of preference.
func (r *Router[T]) Add(value T) *Endpoint[T] {
	e := &Endpoint[T]{Value: value, state: Absent}
	r.endpoints = slices.Insert(r.endpoints, r.rng.IntN(len(r.endpoints)+1), e)
	if r.config.Zone != "" {
		e.draw = r.rng.Uint64()
		r.orderByZone()
	}
	r.due = 0
	return e
}

// Remove forgets an endpoint. The owner closes its connection.
func (r *Router[T]) Remove(e *Endpoint[T]) {
	r.disconnect(e)
	r.endpoints = slices.DeleteFunc(r.endpoints, func(other *Endpoint[T]) bool { return other == e })
}

// Reset records that the owner has closed e's connection, if it had one, through no fault of the replica's.
// It may be dialled again at once.
func (r *Router[T]) Reset(e *Endpoint[T]) {
	r.disconnect(e)
	e.failures, e.redialAt, e.triedAt, e.penalty = 0, 0, 0, 0
	r.urgent = true
}

// Identify says which member an unconnected endpoint leads to, so that a slow one is not even dialled.
func (r *Router[T]) Identify(e *Endpoint[T], member uint64) {
	if e.phase == disconnected {
		e.member = member
	}
}

// Locate says which zone an unconnected endpoint is in, so that one in the client's own is found without trying each.
func (r *Router[T]) Locate(e *Endpoint[T], zone string) {
	if e.phase == disconnected {
		r.locate(e, zone)
	}
}

// Keep says whether e is in the middle of a watch's response that no other replica can finish. While it is and is heard from, its
// connection is not closed in favour of a better one. For a call there is Retain.
func (r *Router[T]) Keep(e *Endpoint[T], keep bool) {
	if e.kept && !keep {
		r.due = 0
	}
	e.kept = keep
}

// Seek says whether the owner wants to hear from e, even if it needs no further connection. It is then dialled every few seconds.
func (r *Router[T]) Seek(e *Endpoint[T], sought bool) { e.sought = sought && !e.alias }

// Noticed records a notice. The first on a connection completes its dial.
func (r *Router[T]) Noticed(e *Endpoint[T], n Notice, now time.Duration) {
	if e.phase == disconnected {
		return
	}
	if e.phase == connected && e.notice.HasLeader != n.HasLeader {
		r.electionEnds = now + electionGrace
	}
	if e.lateDials = 0; n.Serving {
		e.retries = 0
	}
	if n.Serving && n.HasLeader {
		e.triedAt = 0
	}
	if e.phase == dialing { // A replica that was far gets no calls until a probe has shown that it has healed.
		e.way.until = now + wayLasts
		r.dialWasQuick = r.dialWasQuick || e.paid && now < e.dialedAt+maxRedialDelay
	}
	if n.Serving || e.phase == dialing {
		e.servedAt = now
	}
	e.phase, e.member, e.notice, e.noticedAt = connected, n.Member, n, now
	r.locate(e, n.Zone)
	r.Heard(e, now)
	r.due = 0
}

// Heard records that bytes came from e at some time. Notices and answers need not be reported here too.
func (r *Router[T]) Heard(e *Endpoint[T], at time.Duration) {
	if at > e.heardAt {
		e.heardAt = at
		r.release(&e.reading)
	}
}

// Lost records that e's dial or connection has failed.
func (r *Router[T]) Lost(e *Endpoint[T], now time.Duration) {
	if e.phase == disconnected {
		return
	}
	if e.phase == connected && now-e.dialedAt > maxRedialDelay {
		e.failures = 0
	}
	if e.phase == dialing && e.paid {
		r.earnDial(now) // a replica that is down has lost nothing by it
		r.dialWasQuick = true
	}
	e.failures++
	e.lateDials, e.triedAt = 0, now
	e.redialAt = now + r.jitter(min(firstRedialDelay<<min(e.failures-1, 16), maxRedialDelay))
	e.penalty += e.race.lag(now)
	r.disconnect(e)
}

func (r *Router[T]) disconnect(e *Endpoint[T]) {
	if e.state != Absent {
		r.connected = slices.DeleteFunc(r.connected, func(other *Endpoint[T]) bool { return other == e })
		r.statesChanged = true
	}
	e.generation++
	e.kept, e.owedResults = false, 0
	e.reading = reading{}
	e.phase, e.state, e.surplus, e.outstanding, e.race = disconnected, Absent, false, 0, race[T]{}
	r.due = 0
}

// Best returns the best state of any endpoint.
func (r *Router[T]) Best() State {
	if len(r.connected) == 0 {
		return Absent
	}
	return r.connected[0].state
}

// Primary returns where a lone call or a new watch should go, or nil if no replica can take one.
func (r *Router[T]) Primary() *Endpoint[T] {
	var primary *Endpoint[T]
	for _, e := range r.connected {
		if r.Suitable(e) && (primary == nil || !e.suspect && (primary.suspect || e.place < primary.place)) {
			primary = e
		}
	}
	return primary
}

// Suitable reports whether a watch may go to e, or stay there. Moving a watch costs a replica far more than
// a call does, so a small penalty is no reason to.
func (r *Router[T]) Suitable(e *Endpoint[T]) bool { return e.state < Silent && e.state == r.Best() }

// Due returns when Plan should next be called.
func (r *Router[T]) Due() time.Duration { return r.due }

// pending reports whether t is still to come, and if so makes a plan due then.
func (r *Router[T]) pending(t, now time.Duration) bool {
	if now >= t {
		return false
	}
	r.due = min(r.due, t)
	return true
}

// jitter returns between half of d and all of it.
func (r *Router[T]) jitter(d time.Duration) time.Duration { return r.between(d/2, d) }

func (r *Router[T]) between(low, high time.Duration) time.Duration {
	return low + time.Duration(r.rng.Int64N(int64(high-low)+1))
}

func scale(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }
