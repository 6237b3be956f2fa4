package client

import (
	"errors"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	// notServingPause covers the moment between such a refusal and the notice that explains it.
	notServingPause = 100 * time.Millisecond

	// maxInlineBytes is the largest response that a link's reader decodes.
	maxInlineBytes = 64 << 10

	// An answer is overdue after minOverdue, or so many times the best that commands have taken.
	minOverdue       = 6 * time.Millisecond
	overdueFactor    = 2
	maxGatheredBytes = 32 << 10
)

// advance sends the call's next copy if one is due. It returns when to call it again, or zero to
// wait until rescheduled.
func (r *router) advance(c *call, now time.Time) time.Time {
	if c.route.Prune() {
		// The delay between dials limits how often this can happen, so it needs no budget.
		c.MayRun, c.paid = true, c.route.Copies() == 0
	}
	if c.login != nil {
		return time.Time{}
	}
	ownsIdentity := c.session != nil && !c.history.Differs(r.pool.history)
	switch step := c.Next(c.route.Copies(), ownsIdentity); step {
	case routing.GoOn:
	case routing.Reissue:
		r.reissue(c, false)
	case routing.ReissueInNewSession:
		r.reissue(c, true)
	case routing.AwaitCopies, routing.End:
		if step == routing.End && len(c.abandonedOn) == 0 {
			c.done, c.err = true, c.Inconclusive
			signal(c.wake)
		}
		r.fetchFromAbandoned(c, now)
		return time.Time{}
	}
	if l := c.arrivesOn; l != nil && !l.closed && l.endpoint.route.State() < routing.Silent {
		return time.Time{}
	}
	if c.class != read && c.command.Session == 0 && !r.pool.bornIsFresh(now) || c.history.Differs(r.pool.history) {
		r.policy.Await()
		return time.Time{}
	}
	if !r.enterWindow(c, now) {
		return time.Time{}
	}
	if l := c.failedOn; l != nil && (l.closed || l.endpoint.route.State() > r.policy.Best()) {
		// The failure was that replica's own, so it is no reason to spare the others.
		c.paid, c.failedOn, c.notUntil = true, nil, time.Time{}
	}
	for _, l := range r.pool.links {
		if l.out != nil && c.route.Awaits(l.endpoint.route) {
			l.release() // It was gathered.
		}
	}
	if now.Before(c.notUntil) {
		return c.notUntil
	}
	if c.route.Copies() > 0 && !r.policy.NeedsCopy(&c.route) {
		if until := r.pool.inTransit(c, now); now.Before(until) {
			return until
		}
	}
	if c.route.Copies() == 0 && !c.paid {
		if r.retries.join(c, r.clock.read(now)) {
			r.reroute(now)
		}
		if !c.paid {
			return time.Time{}
		}
	}
	return r.routeCopy(c, now)
}

// routeCopy is the end of advance, for a call that nothing in the client holds back.
func (r *router) routeCopy(c *call, now time.Time) time.Time {
	var opensAt time.Time
	unread := false
	to, next := r.policy.Route(&c.route, r.clock.read(now), func(e *route) bool {
		if c.class != renewal && r.policy.Behind(e, r.clock.read(now)) {
			unread = true
			return false
		}
		open, at := r.admits(e.Value.link, c, now)
		opensAt = earlier(opensAt, at)
		return open
	})
	if to == nil && unread && c.route.Copies() == 0 {
		r.windows.Of(c.kind()).Unread(&c.turn, r.clock.read(now))
		r.fillWindow(c.kind(), now)
	}
	if to == nil {
		return earlier(r.clock.timeOf(next), opensAt)
	}
	r.send(c, to.Value.link, now)
	if next == routing.Never {
		return now.Add(2 * r.overdue()) // It will not be hedged, but may have been gathered.
	}
	return r.clock.timeOf(next)
}

// reissue gives c a later born.
func (r *router) reissue(c *call, inNewSession bool) {
	if inNewSession {
		c.settle()
		r.sessions.retire(c.session)
		c.session, c.command.Session = nil, 0
	}
	c.command.Born = max(c.command.Born, r.pool.born)
	c.paid = true
}

// earlier returns the earlier of two times, of which zero means never.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// admits reports whether l can take a copy of c. If not, it returns when it is expected to, or zero.
func (r *router) admits(l *link, c *call, now time.Time) (bool, time.Time) {
	if l.full() {
		return false, time.Time{}
	}
	if c.class == write && r.bringsUnwanted(l, now) {
		return false, now.Add(reviewEvery)
	}
	if c.class == renewal && r.pool.shuns(l, now) {
		return false, now.Add(reviewEvery)
	}
	if until := l.awayUntil[c.lane()]; now.Before(until) {
		return false, until
	}
	return true, time.Time{}
}

// identify gives c its identity, if it needs one and has none.
func (r *router) identify(c *call) {
	if c.class != read && c.command.Session == 0 {
		c.session, c.history = r.sessions.of(c, len(r.account.token) > 0), r.pool.history
		c.command.Session, c.command.Sequence, c.command.Born = c.session.id, c.session.Begin(), r.pool.born
	}
}

// send queues a copy of c on l.
func (r *router) send(c *call, l *link, now time.Time) {
	r.identify(c)
	if c.session != nil {
		c.command.LowestUnanswered = c.session.Lowest()
	} else if c.class == write {
		c.history = c.history.Or(r.pool.history) // A name says nothing of it.
	}
	c.route.Describe(&r.request, &c.command, &c.RetryState)
	r.request.TimeoutMs = timeoutMs(c.ctx, now)
	r.request.AgeUs, r.request.TraceParent = uint32(min(max(now.Sub(c.began), 0), time.Hour).Microseconds()), traceParent(c.ctx)
	if r.showReceipt(c, now); c.class != renewal {
		r.request.HeldBack = r.calls.takeHeldBack()
	}
	if l.owedSince.IsZero() {
		l.owedSince = now
	}
	if len(c.command.Credential) > 0 && len(c.command.Body) > api.SmallFrameBytes/2 {
		l.hold(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: c.command.Credential})
	}
	if l.hold(api.Kind_KIND_REQUEST, &r.request); len(c.command.Body) > routing.LargeBytes {
		c.upload = upload{l, routing.NewUpload(l.queued)}
	}
	r.retries.leave(c)
	l.inFlight++
	c.paid, c.sentAt = false, now
	if !r.worthGathering(l, now) {
		l.release()
	}
}

// worthGathering reports whether a new command should wait to share a packet with those that
// follow, until l's next answer or until the command is late. It should when an answer is
// overdue. If the replica is the cause, the command would only wait there instead. If this
// process is, then most of its CPU goes on system calls, and fewer are what lets it catch up.
func (r *router) worthGathering(l *link, now time.Time) bool {
	return !r.request.Repeat && l.unsentBytes < maxGatheredBytes && now.Sub(l.owedSince) > r.overdue()
}

func (r *router) overdue() time.Duration {
	return max(minOverdue, overdueFactor*max(r.floors[routing.Read].value, r.floors[routing.Write].value))
}

// answered handles an answer, which is valid only until it returns. The calls that it lets go on are checked by
// the reader, once that has handled all that it has read. They then share a packet, and need no timer.
func (r *router) answered(l *link, a *api.Answer, frames *api.FrameReader) {
	r.mu.Lock()
	defer r.unlock()
	r.scheduler.byReader = true
	r.takeAnswer(l, a, frames)
	r.scheduler.byReader = false
	l.owesLook = len(r.scheduler.rescheduled) > 0
}

func (r *router) takeAnswer(l *link, a *api.Answer, frames *api.FrameReader) {
	if l.closed {
		r.answeredOnAbandoned(l, a, frames) // Its calls have been, or are about to be, sent elsewhere.
		return
	}
	now := time.Now()
	if l.owedSince = (time.Time{}); l.out != nil {
		l.owedSince = now
		l.release()
	}
	l.inFlight, l.arrival = l.inFlight-1, nil
	elsewhere := r.triesElsewhere(l, a, now)
	if elsewhere {
		a.Outcome = api.Outcome_OUTCOME_REFUSED
	}
	c, outcome := r.reportAnswer(l, a, now)
	switch {
	case c == nil:
	case a.Outcome == api.Outcome_OUTCOME_DECLINED || elsewhere:
		if r.policy.NeedsCopy(&c.route) {
			c.paid = true
			r.scheduler.reschedule(c)
		}
	case a.Outcome != api.Outcome_OUTCOME_FINAL:
		r.turnedDown(c, l, a, now)
		if r.account.canSettleDoubt(c, a) {
			r.account.renewToken(c)
		}
		r.scheduler.reschedule(c)
	case !outcome.Ends():
		r.pool.hearIndex(l, a.Index, now)
		r.retries.succeeded(r.clock.read(now))
		r.awaitOthers(c, a.Failure.Err(), a.NotRun)
	case r.account.outlivesToken(c, a):
		r.account.renewToken(c)
	default:
		r.finish(c, l, a, frames, now)
	}
}

// awaitOthers leaves c to the copies that are out, of which one may bring the only result that there is.
func (r *router) awaitOthers(c *call, err error, notRun bool) {
	c.Doubt(err, notRun)
	r.policy.Retain(&c.route)
	for _, l := range r.pool.links {
		if c.route.Awaits(l.endpoint.route) {
			l.release() // It may have been gathered.
		}
	}
	r.scheduler.reschedule(c)
}

// finish ends c with a final answer.
func (r *router) finish(c *call, l *link, a *api.Answer, frames *api.FrameReader, now time.Time) {
	r.windows.Of(c.kind()).Answered(&c.turn, a.Congested && r.amongBest(l), r.policy.Calm(c.kind()), r.clock.read(now))
	r.fillWindow(c.kind(), now)
	defer signal(c.wake)
	c.done, c.err, c.Inconclusive, c.origin = true, a.Failure.Err(), nil, l.notice
	switch {
	case c.err != nil:
	case len(a.Body) > maxInlineBytes:
		c.undecoded = frames.Keep(a.Body)
	default:
		c.err = r.limits.decode(a.Body, c.out, c.origin)
		r.noteResult(c)
	}
	r.pool.hearIndex(l, a.Index, now)
	r.retries.succeeded(r.clock.read(now))
	if c.route.Copies() == 0 {
		r.floors[c.kind()].observe(now.Sub(c.sentAt))
	}
}

// reportAnswer tells the policy of an answer. It returns the call that was waiting for it, if any, and what it does for that call.
func (r *router) reportAnswer(l *link, a *api.Answer, now time.Time) (*call, routing.Outcome) {
	c, outcome := r.calls.byID[a.Id], routing.OutcomeOf(a)
	var waiting *routing.Call[*endpoint]
	if c != nil && !c.done && c.route.Awaits(l.endpoint.route) {
		waiting, outcome = &c.route, r.judge(c, a)
	}
	r.policy.Answered(l.endpoint.route, a.Id, waiting, outcome, r.clock.read(now))
	r.schedulePlan(now)
	if waiting == nil {
		return nil, outcome
	}
	return c, outcome
}

// judge says what the answer to one of c's copies does for it. The refusal of a token that the client can replace
// is left to logInAgain, which keeps the write's identity.
func (r *router) judge(c *call, a *api.Answer) routing.Outcome {
	if c.class != write || a.Failure != nil && r.account.hasPassword && refusesToken(a.Failure.Err()) {
		return routing.OutcomeOf(a)
	}
	return c.Judge(a, c.route.Copies()-1)
}

// turnedDown handles an answer that calls for a retry.
func (r *router) turnedDown(c *call, l *link, a *api.Answer, now time.Time) {
	c.TurnedDown(a.Outcome == api.Outcome_OUTCOME_REFUSED)
	c.failures++
	c.failedOn, c.notUntil = l, now.Add(r.policy.RetryPause(c.failures))
	if c.refusedForLoad = refusedForLoad(a) && c.class != renewal; c.refusedForLoad {
		c.paid, c.budgeted = c.route.Copies() == 0, false // The window paces it, and keeps it ahead of younger calls.
	} else {
		r.retries.failed(c, a, r.clock.read(now))
	}
	if c.refusedForLoad && c.paid && r.amongBest(l) {
		r.windows.Of(c.kind()).Refused(&c.turn, r.clock.read(now))
	}

	pause := time.Duration(a.RetryAfterMs) * time.Millisecond
	if errors.Is(a.Failure.Err(), api.ErrNotServing) {
		pause = max(pause, notServingPause)
	}
	// A replica that sheds other commands still wants renewals, but not the other way round.
	until := now.Add(between(pause, pause+pause/2))
	for lane := range c.lane() + 1 {
		if until.After(l.awayUntil[lane]) {
			l.awayUntil[lane] = until
		}
	}
}
