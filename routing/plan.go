package routing

import (
	"slices"
	"time"
)

const (
	// A client holds one more connection for each callsPerConnection calls a second, so a fleet's connections are
	// bounded by its size and its load. A connection is kept for extraLifetime after it was last needed.
	callsPerConnection = 250
	extraLifetime      = 5 * time.Second
	rateWindow         = 250 * time.Millisecond

	// A frozen replica accepts connections, and a lossy one can take a second to. So a dial that has brought no
	// notice after urgentDialWait, or dialWait if no call is waiting, gets another beside it.
	urgentDialWait = 40 * time.Millisecond
	dialWait       = 400 * time.Millisecond
	maxExtraDials  = 2
	// Each dial in a row that runs out of time doubles the time that the next has, up to maxDialTimeout.
	maxDialTimeout = 20 * time.Second

	// A connection costs a replica as much as dozens of calls, and when all are overloaded every client wants a better
	// one. So a client pays for each dial beyond the connections that its load needs, and for each silent one that it closes.
	// It earns a dial with each prompt answer, or else in earnDialEvery. The last urgentDials are for when something waits.
	maxSavedDials = 4
	urgentDials   = 2
	earnDialEvery = 30 * time.Second
	// An answer that takes longer than earningAnswer earns nothing, however usual that has become.
	earningAnswer = 250 * time.Millisecond
	// A client that has no replica with a leader may dial every leaderlessDialEvery, whatever it has saved.
	leaderlessDialEvery = 5 * time.Second

	firstRedialDelay = 50 * time.Millisecond
	maxRedialDelay   = time.Second
	// replaceSpread is the longest that a dial is put off when nothing waits for it. Whatever took this client's
	// connection has probably taken the whole fleet's.
	replaceSpread = 1500 * time.Millisecond
	// A client looks for a replica that it prefers to those it has after a time in this range. A replica that
	// was connected and was no better is left alone for about the least of them.
	minRebalanceDelay = 5 * time.Second
	maxRebalanceDelay = 30 * time.Second
	// An endpoint may be a load balancer, which would give a new connection to another replica. So while no replica
	// can take a call, one that is not serving is dialled afresh after firstRetryDelay, doubling up to maxRetryDelay.
	firstRetryDelay = 2 * time.Second
	maxRetryDelay   = 16 * time.Second
)

// pool is the part of a router that decides which connections to hold.
type pool struct {
	begun      int // calls since countedAt
	countedAt  time.Duration
	rate       float64 // calls a second
	extra      int     // connections beyond the least
	extraUntil time.Duration

	urgent          bool          // a call is waiting for a connection
	unansweredSince time.Duration // when a call last went to a replica that has not responded, or Never
	replaceAt       time.Duration // when to dial for a missing connection, or Never if none is missing
	rebalanceAt     time.Duration
	dialsEarnedAt   time.Duration // when it will again have saved maxSavedDials
	paidAt          time.Duration
	ledAt           time.Duration // the latest plan at which a connection led to a leader
	dialWasQuick    bool          // the last that was paid for has failed, or brought a notice within maxRedialDelay
}

// affordableAt returns when the client can pay for a dial.
func (r *Router[T]) affordableAt(urgent bool) time.Duration {
	at := r.dialsEarnedAt - (maxSavedDials-1)*earnDialEvery
	switch {
	case r.config.Connections == All:
		return 0
	case r.Best() >= Leaderless:
		return min(at, r.paidAt+leaderlessDialEvery)
	case urgent:
		return at
	}
	return at + urgentDials*earnDialEvery
}

func (p *pool) payForDial(now time.Duration) {
	p.dialWasQuick = false
	p.paidAt, p.dialsEarnedAt = now, min(max(p.dialsEarnedAt, now)+earnDialEvery, now+maxSavedDials*earnDialEvery)
}

func (r *Router[T]) earnDial(now time.Duration) {
	if now < r.affordableAt(false) {
		r.due = 0
	}
	r.dialsEarnedAt = max(r.dialsEarnedAt-earnDialEvery, 0)
}

// A Plan is what the owner must do now. The router takes it as done.
type Plan[T any] struct {
	// Close these connections, which are no longer wanted.
	Close []*Endpoint[T]
	// Expired connections and dials have brought nothing for too long. Close them too.
	Expired []*Endpoint[T]
	// Dial these, after closing the others.
	Dial []*Endpoint[T]
	// Ping these, so that each sends a notice at once if it is running.
	Ping []*Endpoint[T]
	// Probe these, and tell Echoed of each answer. An owner that does not ask Behind need not.
	Probe []*Endpoint[T]
	// RouteCalls asks for Route to be called for every unanswered call.
	RouteCalls bool
	// CheckWatches asks for every watch to be moved, unless its endpoint is Suitable.
	CheckWatches bool
}

// Plan derives every decision about connections afresh from what has been recorded. It may be called at any time.
func (r *Router[T]) Plan(now time.Duration) Plan[T] {
	var plan Plan[T]
	r.expire(&plan, now)
	r.judge(now)
	r.retry(&plan, now)
	want := r.wanted(now)
	r.trim(&plan, want, now)

	// Closing a connection asks for a plan, and this is it.
	r.due = now + SilentAfter
	r.judge(now)
	r.replenish(&plan, min(r.needed(), want), now)
	r.sweep(&plan, now)
	r.rebalance(&plan, want, now)
	r.seek(&plan, now)
	r.pending(r.extraUntil, now)
	r.passProbeTurn(now)
	for _, e := range r.endpoints {
		r.pending(r.expiry(e), now)
		r.pending(r.retryAt(e), now)
		if e.pingDue && e.phase == connected {
			plan.Ping = append(plan.Ping, e)
		}
		r.surveyIfDue(e, now)
		if r.timeIfDue(e, now); e.reading.probeDue {
			plan.Probe = append(plan.Probe, e)
		}
		e.pingDue, e.reading.probeDue = false, false
	}
	plan.CheckWatches = r.statesChanged
	plan.RouteCalls = r.statesChanged || r.ranksChanged
	r.statesChanged, r.ranksChanged = false, false
	return plan
}

func (r *Router[T]) expiry(e *Endpoint[T]) time.Duration {
	switch e.phase {
	case dialing:
		return e.dialedAt + max(r.config.DialTimeout, min(r.config.DialTimeout<<min(e.lateDials, 16), maxDialTimeout))
	case connected:
		return max(e.heardAt+deadAfter, r.affordableAt(true))
	}
	return Never
}

func (r *Router[T]) expire(plan *Plan[T], now time.Duration) {
	for _, e := range r.endpoints {
		if now >= r.expiry(e) {
			late := e.lateDials
			if e.phase == dialing {
				late, e.paid = late+1, false // the replica may have done the work
			} else {
				r.payForDial(now)
			}
			r.Lost(e, now)
			e.lateDials = late
			plan.Expired = append(plan.Expired, e)
		}
	}
}

// retryAt returns when to close e's connection in the hope of a better one to the same address.
func (r *Router[T]) retryAt(e *Endpoint[T]) time.Duration {
	if e.state != NotServing || r.Best() <= Slow || e.OwesResult() {
		return Never
	}
	return e.servedAt + scale(min(firstRetryDelay<<min(e.retries, 16), maxRetryDelay), r.tolerance)
}

func (r *Router[T]) retry(plan *Plan[T], now time.Duration) {
	for _, e := range r.endpoints {
		if now >= r.retryAt(e) {
			e.retries, e.triedAt = e.retries+1, now
			r.disconnect(e)
			plan.Close, r.urgent = append(plan.Close, e), true
		}
	}
}

// ping has the next plan ping e, unless it has yet to respond to the last.
func (r *Router[T]) ping(e *Endpoint[T], now time.Duration) {
	if e.heardAt >= e.pingedAt {
		e.pingDue, e.pingedAt, r.due = true, now, 0
		e.ask(now)
	}
}

// considerSpare has the next plan dial one more replica, unless a healthy one turns out to have been heard since
// the given time. The owner thus gets a chance to report input that it has not read yet.
func (r *Router[T]) considerSpare(since time.Duration) {
	if !r.needsSpare() {
		r.unansweredSince, r.due = since, 0
	}
}

// needsSpare reports whether no healthy replica has been heard since a call found them all unresponsive.
func (r *Router[T]) needsSpare() bool {
	responds := func(e *Endpoint[T]) bool { return e.state == Healthy && e.heardAt >= r.unansweredSince }
	return r.unansweredSince != Never && !slices.ContainsFunc(r.connected, responds)
}

// lacksSpare reports whether a spare is worth a dial. One that is held in advance may be slow, and is not replaced
// during a verdict: either way a fault is known, and the other connections allow for one more.
func (r *Router[T]) lacksSpare() bool {
	if !r.config.Spare {
		return r.needsSpare()
	}
	held := len(r.connected) > r.config.Connections && r.connected[r.config.Connections].state <= Slow
	return !held && (r.needsSpare() || len(r.verdicts) == 0)
}

// needed returns how many healthy connections are worth dialling for. A spare that was dialled for a late call
// is kept for a while, and takes the place of one that is found slow.
func (r *Router[T]) needed() int {
	extra := int(r.rate / callsPerConnection)
	if r.lacksSpare() {
		extra = max(extra, 1)
	}
	return r.config.Connections + extra
}

// wanted returns how many healthy connections to hold.
func (r *Router[T]) wanted(now time.Duration) int {
	if elapsed := now - r.countedAt; elapsed >= rateWindow {
		saved := r.tokens / r.burst()
		r.rate = float64(r.begun) / elapsed.Seconds()
		r.begun, r.countedAt, r.tokens = 0, now, saved*r.burst()
	}
	if !r.needsSpare() {
		r.unansweredSince = Never
	}
	if extra := r.needed() - r.config.Connections; extra > 0 && extra >= r.extra || now >= r.extraUntil {
		r.extra, r.extraUntil = extra, now+extraLifetime
	}
	if r.config.Spare {
		r.extra = max(r.extra, 1)
	}
	return min(r.config.Connections+r.extra, r.addresses())
}

// trim closes all but the best connections, and the dials that are no longer needed.
func (r *Router[T]) trim(plan *Plan[T], want int, now time.Duration) {
	for i := len(r.connected) - 1; i >= 0; i-- {
		e := r.connected[i]
		e.surplus = i >= want
		owesAnswers := e.state == Healthy && e.outstanding > 0 && e.race.id == 0
		if !e.surplus || e.kept || e.OwesResult() || owesAnswers || r.worthAwaiting(e) || r.awaitsRecheck(e, now) {
			continue
		}
		if e.state >= Leaderless {
			// It may be in the middle of electing a successor to the slow replicas that this client has.
			rest := minRebalanceDelay
			if e.state == Leaderless && r.Best() == Slow {
				rest = electionGrace
			}
			e.redialAt, e.triedAt = now+r.jitter(rest), now
		}
		e.penalty += e.race.lag(now)
		r.disconnect(e)
		plan.Close = append(plan.Close, e)
	}
	if r.healthy() < want {
		return
	}
	for _, e := range r.endpoints {
		if e.phase == dialing && !e.sought && now >= e.dialedAt+dialWait {
			e.redialAt, e.triedAt = now+r.jitter(maxRedialDelay), now
			r.disconnect(e)
			plan.Close = append(plan.Close, e)
		}
	}
}

// worthAwaiting reports whether e is catching up while another replica is slow. The few that are left then carry
// the whole fleet. An open connection tells at once when e can take its share, and costs e less than further dials.
func (r *Router[T]) worthAwaiting(e *Endpoint[T]) bool {
	another := func(member uint64) bool { return member != e.member }
	return e.state == NotServing && slices.ContainsFunc(r.verdicts, another)
}

func (r *Router[T]) healthy() int {
	n := 0
	for n < len(r.connected) && r.connected[n].state == Healthy {
		n++
	}
	return n
}

// replenish dials for each of the wanted places that could be better filled.
func (r *Router[T]) replenish(plan *Plan[T], want int, now time.Duration) {
	healthy := r.healthy()
	if healthy >= want {
		r.replaceAt, r.urgent = Never, false
		return
	}
	if r.replaceAt == Never {
		r.replaceAt = now
		if r.config.Connections != All {
			r.replaceAt += r.between(0, replaceSpread)
		}
	}
	// If there are connections and all are bad, watches are waiting even if no call is.
	urgent := r.urgent || r.needsSpare() || healthy == 0 && len(r.connected) > 0
	wait := dialWait
	// When two connections and a dial all bring nothing, the cause is more likely this client than three replicas.
	if urgent && healthy < r.config.Connections {
		wait = urgentDialWait
	}
	if r.pending(r.replaceAt, now) {
		if !urgent {
			return
		}
		want = healthy + 1
	}

	open, promising := len(r.connected), 0
	for _, e := range r.endpoints {
		if e.surplus && r.worthAwaiting(e) {
			open--
		}
		if e.phase == dialing {
			open++
			if r.pending(e.dialedAt+wait, now) {
				promising++
			}
		}
	}
	for place := healthy + promising; place < want && open < r.config.Connections+r.extra+maxExtraDials; place++ {
		toBeat := Absent
		if place < len(r.connected) {
			toBeat = r.connected[place].state
		}
		further := open >= r.config.Connections+int(r.rate/callsPerConnection)
		if further && r.pending(r.affordableAt(urgent), now) {
			return
		}
		// If the last dial is slow too, and no answer has since been prompt, the cause is an overload or this client. Another would not help.
		inVain := r.promptSentAt < r.paidAt && !r.dialWasQuick && healthy > 0 && len(r.verdicts) == 0
		if further && inVain && r.pending(r.paidAt+leaderlessDialEvery, now) {
			return
		}
		if e := r.candidate(toBeat, now); e != nil {
			r.dial(plan, e, further, now)
			r.pending(now+wait, now)
			open++
		}
	}
}

// sweep dials each endpoint once, free, while no connection leads to a leader. A whole zone of relays may be dark, or cut off
// from the replicas, and a client that paid for each of those would lose its leases before it reached a live one.
//
// It adds a dial in every dialWait, so that a brief outage of the whole cluster draws few. While nothing answers at all, the first few
// go at once. But a client whose connections were closed has no more than those under way: its whole fleet may be reconnecting.
func (r *Router[T]) sweep(plan *Plan[T], now time.Duration) {
	best := r.Best()
	if best < Leaderless {
		r.ledAt = now
		return
	}
	dials, latest := 0, time.Duration(0)
	for _, e := range r.endpoints {
		if latest = max(latest, e.dialedAt); e.phase == dialing {
			dials++
		}
	}
	few, wait := dials < r.config.Connections+maxExtraDials, dialWait
	if few && (best == Silent || best == Absent) {
		wait = urgentDialWait
	}
	if best != Silent && (!few || now >= r.affordableAt(true)) { // While the client can pay, replenish is as quick.
		return
	}
	// In an overload, each new connection brings one notice and then falls silent too. That is no new outage.
	untried := slices.IndexFunc(r.endpoints, func(e *Endpoint[T]) bool {
		return e.phase == disconnected && !e.alias && e.triedAt <= r.ledAt && (e.dialedAt == 0 || now >= e.dialedAt+earnDialEvery)
	})
	if untried >= 0 && !r.pending(latest+wait, now) {
		r.dial(plan, r.endpoints[untried], false, now)
		r.pending(now+urgentDialWait, now)
	}
}

// candidate returns the best endpoint that can be dialled now, if it promises to beat a state. Of those that
// promise the same, it is the one that has waited longest for another try, or else the most preferred.
func (r *Router[T]) candidate(toBeat State, now time.Duration) *Endpoint[T] {
	var best *Endpoint[T]
	for _, e := range r.endpoints {
		state := r.reputation(e, now)
		isBetter := state < toBeat || state == toBeat && best != nil && e.triedAt < best.triedAt
		if r.mayDial(e) && isBetter && !r.pending(e.redialAt, now) {
			best, toBeat = e, state
		}
	}
	return best
}

func (r *Router[T]) dial(plan *Plan[T], e *Endpoint[T], paid bool, now time.Duration) {
	if e.phase, e.dialedAt, e.paid = dialing, now, paid; paid {
		r.payForDial(now)
	}
	plan.Dial = append(plan.Dial, e)
}

// seek dials the endpoints that the owner wants to hear from. Once one has been heard, trim closes a connection.
func (r *Router[T]) seek(plan *Plan[T], now time.Duration) {
	for _, e := range r.endpoints {
		if e.sought && e.phase == disconnected && !r.pending(max(e.redialAt, e.dialedAt+scale(minRebalanceDelay, r.tolerance)), now) {
			r.dial(plan, e, false, now)
		}
	}
}

// rebalance now and then dials an endpoint that this client prefers to one that it has, so that a fleet spreads
// out again after a fault. Once that is connected, trim closes the other.
func (r *Router[T]) rebalance(plan *Plan[T], want int, now time.Duration) {
	if r.pending(r.rebalanceAt, now) {
		return
	}
	r.rebalanceAt = now + r.between(minRebalanceDelay, maxRebalanceDelay)
	if r.healthy() < want || now < r.affordableAt(false) {
		return
	}
	for _, e := range r.endpoints {
		if e == r.connected[want-1] {
			return
		}
		if r.mayDial(e) && r.reputation(e, now) == Healthy && now >= e.redialAt {
			r.dial(plan, e, true, now)
			return
		}
	}
}
