package client

import (
	"errors"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

const (
	firstRetryDelay = 5 * time.Millisecond
	maxRetryDelay   = 250 * time.Millisecond
	// notServingPause covers the moment between such a refusal and the notice that explains it.
	notServingPause = 100 * time.Millisecond

	// maxInlineBytes is the largest response that a link's reader decodes.
	maxInlineBytes = 64 << 10

	// An answer is overdue after minOverdue, or so many times the best that commands have taken.
	minOverdue       = 6 * time.Millisecond
	overdueFactor    = 2
	maxGatheredBytes = 32 << 10

	maxCopies = 3
	// A third replica is dialled for a command that two have left unanswered this long, or for
	// spareFactor hedge delays. It is longer than a change of leader, when all clients would.
	minSpareDelay = 60 * time.Millisecond
	spareFactor   = 6

	// A timer that fires this late shows that the delay is at the client's end.
	starvedAfter = 3 * time.Millisecond
)

// Renewals have a lane of their own, so that other commands cannot use up their retries.
const (
	commonLane = iota
	renewalLane
	laneCount
)

// A lane is a retry budget and the calls that wait for it, oldest first. Each of those is a
// blocked caller, which is what bounds the queue.
type lane struct {
	budget  retryBudget
	waiting []*call
}

func (c *call) lane() int {
	if c.class == renewal {
		return renewalLane
	}
	return commonLane
}

func (r *router) laneOf(c *call) *lane { return &r.lanes[c.lane()] }

// release lets as many calls retry as the budget allows.
func (r *router) release(l *lane, now time.Time) {
	for len(l.waiting) > 0 && l.budget.allow(now) {
		c := l.waiting[0]
		l.leave(c)
		c.paid = true
		r.nudge(c)
	}
}

func (l *lane) leave(c *call) {
	if c.queued {
		i := slices.Index(l.waiting, c)
		l.waiting, c.queued = slices.Delete(l.waiting, i, i+1), false
	}
}

// releaseRetries is part of reroute, whose timer drives the probes.
func (r *router) releaseRetries(now time.Time) {
	for i := range r.lanes {
		l := &r.lanes[i]
		if r.release(l, now); len(l.waiting) > 0 {
			r.lookAgain(l.budget.nextProbe())
		}
	}
}

// advance sends the call's next copy if one is due. It returns when to call it again, or zero to
// wait until nudged.
func (r *router) advance(c *call, now time.Time) time.Time {
	before := len(c.copies)
	c.copies = slices.DeleteFunc(c.copies, func(s sentCopy) bool { return s.link.closed })
	if len(c.copies) < before {
		// The delay between dials limits how often this can happen, so it needs no budget.
		c.mayRun, c.paid = true, len(c.copies) == 0
	}
	if c.class != read && c.command.Session == 0 && !r.bornIsFresh(now) || c.history.Differs(r.history) {
		return time.Time{}
	}
	if c.rush {
		c.rush = false
		if r.home != nil && c.copyOn(r.home) < 0 {
			c.paid, c.failedOn, c.notUntil = true, nil, time.Time{}
		}
	}
	if now.Before(c.notUntil) {
		return c.notUntil
	}
	if !c.paid && len(c.copies) > 0 {
		c.copies[0].link.release() // in case it was gathered
		return r.hedge(c, now)
	}
	if !c.paid && !r.payForRetry(c, now) {
		return time.Time{}
	}
	l, next := r.pick(c, now)
	if l == nil {
		return next
	}
	return r.send(c, l, now)
}

// payForRetry reports whether c may be retried now. If not, it is nudged when it may.
func (r *router) payForRetry(c *call, now time.Time) bool {
	if l := r.laneOf(c); !c.queued {
		l.waiting, c.queued = append(l.waiting, c), true
		if r.release(l, now); len(l.waiting) == 1 {
			r.reroute(now) // to schedule the probe
		}
	}
	return c.paid
}

// hedge sends a late call to one more replica. When the whole cluster stalls, as in a change of
// leader, every client is here at once, and what they do together must not be the next stall.
func (r *router) hedge(c *call, now time.Time) time.Time {
	if r.noHedging || len(c.copies) >= maxCopies {
		return time.Time{}
	}
	if now.Before(r.starvedUntil) {
		c.notUntil = r.starvedUntil
		return c.notUntil
	}
	first := c.copies[0].at
	if r.hedges.ready() && !r.hedgeUnanswered(c) {
		if l, _ := r.pick(c, now); l != nil {
			r.hedges.take()
			r.scout = c
			return r.send(c, l, now)
		}
	}
	spareDue := first.Add(max(minSpareDelay, spareFactor*c.delay))
	if !r.heardSince(first) {
		// Just after a move, commands are late because of the backlog, and thousands lack a standby.
		if now.Before(r.standbyAt) && !r.heardSince(now.Add(-minSpareDelay)) {
			r.standbyAt = now
			r.reroute(now)
		}
		if !now.Before(spareDue) && now.After(r.spareUntil) {
			r.spareUntil = now.Add(spareLifetime)
			r.reroute(now)
		}
	}
	// Look again ever more rarely: in an outage every call is here. News nudges it sooner.
	next := now.Add(max(now.Sub(first), c.delay))
	if now.Before(spareDue) && spareDue.Before(next) {
		next = spareDue
	}
	c.notUntil = time.Time{}
	return next
}

// noteWake sees from a timer that was due at some time whether this process is short of CPU.
// While it is, what looks like a replica's silence is most likely waiting to be read, and more
// copies and connections would only make it shorter.
func (r *router) noteWake(due, now time.Time) {
	if late := now.Sub(due); late > starvedAfter && !due.IsZero() {
		if until := now.Add(min(4*late, maxHedgeDelay)); until.After(r.starvedUntil) {
			r.starvedUntil = until
		}
	}
}

// hedgeUnanswered reports whether another call has gone ahead to the standby, and has fared
// no better there so far.
func (r *router) hedgeUnanswered(c *call) bool {
	return r.scout != nil && r.scout != c && !r.scout.done
}

// heardSince reports whether a replica in good standing has sent anything since t. Then it
// is the cluster that is late, or a verdict will come, and more connections would not help.
func (r *router) heardSince(t time.Time) bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.grade == fit && l.lastHeard().After(t) })
}

// pick returns the best link that can take a copy of c. Failing that, it returns when one is
// expected to, or zero.
func (r *router) pick(c *call, now time.Time) (fallback *link, next time.Time) {
	if r.home == nil {
		return nil, next
	}
	for _, l := range r.links {
		if l.grade >= silent || l.grade > max(r.home.grade, shunned) || l.full() || c.copyOn(l) >= 0 {
			continue
		}
		until := l.awayUntil[c.lane()]
		if c.class != renewal && !now.Before(until) && r.throttle.free(l, 1) == 0 {
			if until = now.Add(throttleLasts); len(c.copies) == 0 {
				r.holdBack(c)
			}
		}
		switch {
		case now.Before(until):
			if next.IsZero() || until.Before(next) {
				next = until
			}
		case l == c.failedOn:
			fallback = l
		default:
			return l, time.Time{}
		}
	}
	return fallback, next
}

// send queues a copy of c on l, and returns when that copy will be late.
func (r *router) send(c *call, l *link, now time.Time) time.Time {
	if c.class != read && c.command.Session == 0 {
		if r.session == nil {
			r.session = newSession()
		}
		c.session, c.history = r.session, r.history
		c.command.Session, c.command.Sequence, c.command.Born = c.session.id, c.session.begin(), r.born
	}
	if c.session != nil {
		c.command.LowestUnanswered = c.session.lowest()
	}
	r.request = api.Request{Id: c.id, Command: &c.command, TimeoutMs: timeoutMs(c.ctx, now), Hedge: c == r.scout && len(c.copies) > 0}
	r.request.Repeat = c.mayRun || len(c.copies) > 0
	if l.owedSince.IsZero() {
		l.owedSince = now
	}
	if len(c.command.Credential) > 0 && len(c.command.Body) > api.SmallFrameBytes/2 {
		l.hold(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: c.command.Credential})
	}
	if l.hold(api.Kind_KIND_REQUEST, &r.request); !r.worthGathering(l, now) {
		l.release()
	}
	r.laneOf(c).leave(c)
	r.unhold(c)
	l.inFlight++
	c.copies = append(c.copies, sentCopy{l, now})
	c.paid, c.notUntil = false, now.Add(c.delay)
	return c.notUntil
}

// worthGathering reports whether a new command should wait to share a packet with those that
// follow, until l's next answer or until the command is late. It should when an answer is
// overdue. If the replica is the cause, the command would only wait there instead. If this
// process is, then most of its CPU goes on system calls, and fewer are what lets it catch up.
func (r *router) worthGathering(l *link, now time.Time) bool {
	overdue := max(minOverdue, overdueFactor*max(r.readPace.best, r.writePace.best))
	return !r.request.Repeat && l.unsentBytes < maxGatheredBytes && now.Sub(l.owedSince) > overdue
}

// answered handles an answer, which is valid only until it returns.
func (r *router) answered(l *link, a *api.Answer, frames *api.FrameReader) {
	r.mu.Lock()
	defer r.unlock()
	now := time.Now()
	if l.owedSince = (time.Time{}); l.out != nil {
		l.owedSince = now
		l.release()
	}
	l.inFlight--
	if refusedForLoad(a) {
		r.throttle.refused(l.inFlight, now)
	} else {
		r.throttle.answered(len(r.held) > 0, now)
	}
	r.releaseHeld(l)
	c := r.calls[a.Id]
	if c == nil || c.done || c.copyOn(l) < 0 {
		return
	}
	i := c.copyOn(l)
	sent := c.copies[i].at
	c.copies = slices.Delete(c.copies, i, i+1)
	if a.Outcome != api.Outcome_OUTCOME_FINAL {
		r.turnedDown(c, l, a, now)
		r.nudge(c)
		return
	}
	defer signal(c.wake)
	c.done, c.err, c.origin = true, a.Failure.Err(), l.notice.Notice
	switch {
	case c.err != nil:
	case len(a.Body) > maxInlineBytes:
		c.undecoded = frames.Keep(a.Body)
	default:
		c.err = r.decode(a.Body, c.out, c.origin)
		r.noteResult(c)
	}
	if !l.closed {
		r.hearIndex(l, a.Index, now)
	}
	for i := range r.lanes {
		r.lanes[i].budget.succeeded(now)
		r.release(&r.lanes[i], now)
	}
	if c == r.scout && i > 0 {
		r.nudgeAll() // they may follow it
	}
	r.paceOf(c).observe(now.Sub(sent))
	if now.Sub(sent) < c.delay {
		r.judgeHome(c, l, sent, now)
	}
}

// turnedDown handles an answer that calls for a retry.
func (r *router) turnedDown(c *call, l *link, a *api.Answer, now time.Time) {
	c.mayRun = c.mayRun || a.Outcome != api.Outcome_OUTCOME_REFUSED
	c.failures++
	c.failedOn, c.notUntil = l, now.Add(jitter(backoff(firstRetryDelay, maxRetryDelay, c.failures)))
	if refusedForLoad(a) && c.class != renewal {
		c.paid = len(c.copies) == 0 // The throttle paces it, and keeps it ahead of younger calls.
	} else {
		r.laneOf(c).budget.failed(now)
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

// judgeHome draws conclusions from winner's prompt answer to the copy sent at sent.
func (r *router) judgeHome(c *call, winner *link, sent, now time.Time) {
	if winner == r.home {
		r.doubt.prompt()
		return
	}
	i := c.copyOn(r.home)
	if i < 0 || !c.copies[i].at.Before(sent) || !r.doubt.lost(c.copies[i].at, now) {
		return
	}
	for _, loser := range c.copies {
		if loser.at.Before(sent) {
			loser.link.endpoint.shunnedUntil = now.Add(between(minDriftDelay, maxDriftDelay))
		}
	}
	winner.endpoint.shunnedUntil = time.Time{}
	r.reroute(now)
}
