package load

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/sim"
	"github.com/quarrystone/steadyhand/routing"
)

// These are as in package client.
const (
	leastConnections = 2
	dialTimeout      = 2 * time.Second
	firstRetryDelay  = 5 * time.Millisecond
	maxRetryDelay    = 250 * time.Millisecond
)

// A client stands for the Go client. Package routing decides where its calls go and which connections
// it holds, as it does there. What it does after a refusal is a model: see throttle and retryBudget.
type client struct {
	load   *Load
	id     uint64
	router *routing.Router[*endpoint]
	planAt time.Duration // for which a timer is set, or routing.Never

	lastCall, sequence, born uint64
	calls                    []*call // oldest first
	retries                  [2]retryBudget
	throttle                 throttle
	window                   routing.Window
	shedding                 bool          // calls are being given up
	shedAt                   time.Duration // when the latest was
}

type route = routing.Endpoint[*endpoint]

type endpoint struct {
	index     int
	conn      *sim.Connection // nil if there is none
	inFlight  int
	awayUntil time.Duration // at the replica's request
}

type call struct {
	id      uint64
	command api.Command
	route   routing.Call[*endpoint]
	began   time.Duration
	done    func(*service.Answer) // nil once it has ended

	sent, unpaid, held bool // a copy has gone; the next needs the retry budget; a throttle has stopped it
	outside, inWindow  bool // it is a write that waits for room in the window; one that has had it
	failures           int
	notUntil           time.Duration
	lookAt             time.Duration // for which a timer is set, or routing.Never
}

func newClient(l *Load, id uint64) *client {
	c := &client{load: l, id: id, planAt: routing.Never}
	c.router = routing.New[*endpoint](routing.Config{Connections: leastConnections, DialTimeout: dialTimeout}, l.rand)
	machines := l.cluster.Machines
	leader := slices.Index(machines, l.cluster.Leader())
	for i := range machines {
		if l.cfg.Pinned == 0 || i == (leader+int(id)%l.cfg.Pinned)%len(machines) {
			c.router.Add(&endpoint{index: i})
		}
	}
	c.plan()
	return c
}

func (c *client) now() time.Duration { return c.load.cluster.Now() }

func (c *client) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.load.rand.Int64N(int64(high-low)+1))
}

// advance has f called at the given time, unless the timer is set for then or earlier already.
func (c *client) advance(timer *time.Duration, at time.Duration, f func()) {
	at = max(at, c.now())
	if at >= *timer {
		return
	}
	*timer = at
	c.load.cluster.After(at-c.now(), func() {
		if *timer == at {
			*timer = routing.Never
			f()
		}
	})
}

func (c *client) schedulePlan() {
	if due := c.router.Due(); due < c.planAt {
		c.advance(&c.planAt, due, c.plan)
	}
}

func (c *client) plan() {
	plan := c.router.Plan(c.now())
	for _, e := range slices.Concat(plan.Close, plan.Expired) {
		e.Value.conn.Close()
		e.Value.conn = nil
	}
	for _, e := range plan.Dial {
		c.dial(e)
	}
	for _, e := range plan.Ping {
		e.Value.conn.Ping()
	}
	for _, e := range plan.Probe {
		e.Value.conn.Probe(func() {
			c.router.Echoed(e, c.now())
			c.schedulePlan()
		})
	}
	if plan.RouteCalls {
		c.lookAtAll()
	}
	c.schedulePlan()
}

func (c *client) dial(e *route) {
	e.Value.inFlight, e.Value.awayUntil = 0, 0
	e.Value.conn = c.load.cluster.Machines[e.Value.index].Dial(func(n routing.Notice) {
		c.born = max(c.born, n.Applied)
		c.router.Noticed(e, n, c.now())
		c.schedulePlan()
	})
}

func (c *client) begin(op api.Op, body []byte, done func(*service.Answer)) {
	c.lastCall++
	k := &call{id: c.lastCall, began: c.now(), done: done, lookAt: routing.Never}
	k.command.Op, k.command.Body = op, body
	kind := routing.Read
	if op != api.Op_OP_RANGE {
		kind = routing.Write
		c.sequence++
		k.command.Session, k.command.Sequence, k.command.Born = c.id, c.sequence, c.born
	}
	c.calls = append(c.calls, k)
	c.retriesOf(k).earn(1)
	c.router.Begin(&k.route, k.id, kind, len(body))
	c.look(k)
}

func (k *call) isRenewal() bool { return k.command.Op == api.Op_OP_LEASE_RENEW }

func (c *client) retriesOf(k *call) *retryBudget {
	if k.isRenewal() {
		return &c.retries[1]
	}
	return &c.retries[0]
}

// look sends a call's next copy if one is due, or ends a call that has waited too long.
func (c *client) look(k *call) {
	if k.done == nil {
		return
	}
	now, giveUpAt := c.now(), k.began+Timeout
	k.route.Prune()
	c.enterWindow(k)
	keptOut := k.outside || k.route.Copies() == 0 && !k.isRenewal() && c.throttle.on()
	if keptOut {
		giveUpAt = k.began + patience(c.shedding)
	}
	if now < giveUpAt {
		c.advance(&k.lookAt, min(c.dispatch(k), giveUpAt), func() { c.look(k) })
		c.schedulePlan()
		return
	}
	c.end(k, nil)
	if !keptOut {
		return
	}
	c.shedAt = now
	if !c.shedding {
		c.shedding = true
		c.lookAtAll()
	}
}

// enterWindow lets a write in if there is room, and no older one waits.
func (c *client) enterWindow(k *call) {
	if k.inWindow || k.command.Session == 0 || k.isRenewal() {
		return
	}
	k.outside = c.window.Room(1, c.now()) == 0
	if !k.outside && c.window.Limits(c.now()) {
		first := c.firstOutside()
		k.outside = first != nil && first.id < k.id
	}
	if !k.outside {
		k.inWindow = true
		c.window.Enter()
	}
}

func (c *client) firstOutside() *call {
	if i := slices.IndexFunc(c.calls, func(k *call) bool { return k.outside }); i >= 0 {
		return c.calls[i]
	}
	return nil
}

// fillWindow sends the oldest writes that there is room for.
func (c *client) fillWindow() {
	for k := c.firstOutside(); k != nil && c.window.Room(1, c.now()) > 0; k = c.firstOutside() {
		c.look(k)
	}
}

func (c *client) lookAtAll() {
	for _, k := range slices.Clone(c.calls) {
		c.look(k)
	}
}

// dispatch sends a copy if one is due, and returns when to try again.
func (c *client) dispatch(k *call) time.Duration {
	now, opensAt := c.now(), routing.Never
	if k.outside {
		return c.window.WidensAt(now)
	}
	if now < k.notUntil {
		return k.notUntil
	}
	if k.unpaid && k.route.Copies() == 0 && !c.retriesOf(k).allow(now) {
		return c.retriesOf(k).nextProbe()
	}
	k.unpaid = false
	to, next := c.router.Route(&k.route, now, func(e *route) bool {
		if now < e.Value.awayUntil && !k.isRenewal() {
			opensAt = min(opensAt, e.Value.awayUntil)
			return false
		}
		if k.inWindow && c.router.Behind(e, now) {
			return false
		}
		return k.isRenewal() || c.throttle.allows(e.Value.inFlight)
	})
	k.held = to == nil && c.router.NeedsCopy(&k.route)
	if to == nil {
		return min(next, opensAt)
	}
	c.send(k, to)
	return next
}

func (c *client) send(k *call, to *route) {
	from, conn := &k.command, to.Value.conn
	command := &api.Command{
		Op: from.Op, Body: from.Body, Session: from.Session, Sequence: from.Sequence, Born: from.Born,
	}
	if command.Session != 0 {
		oldest := slices.IndexFunc(c.calls, func(other *call) bool { return other.command.Session != 0 })
		command.LowestUnanswered = c.calls[oldest].command.Sequence
	}
	var hedge *sim.Hedge
	if k.route.Copies() > 1 {
		hedge = &sim.Hedge{Guess: k.route.Guess(), Declined: func() { c.declined(k, to) }}
	}
	conn.Call(service.Call{
		Command: command, Client: c.id, Repeat: k.sent, Timeout: max(k.began+Timeout-c.now(), time.Millisecond),
		Done: func(a service.Answer) { c.answered(k, to, a) },
	}, hedge)
	k.sent = true
	to.Value.inFlight++
	c.load.copies[to.Value.index] += c.load.scale
}

func (c *client) declined(k *call, by *route) {
	by.Value.inFlight--
	var waiting *routing.Call[*endpoint]
	if k.done != nil && k.route.Awaits(by) {
		waiting = &k.route
	}
	c.router.Answered(by, k.id, waiting, routing.Declined, c.now())
	c.look(k)
	c.schedulePlan()
}

func (c *client) answered(k *call, from *route, a service.Answer) {
	now, e := c.now(), from.Value
	c.born = max(c.born, a.Index)
	e.inFlight--
	forLoad := errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests)
	if forLoad {
		e.awayUntil = max(e.awayUntil, now+c.between(a.RetryAfter, a.RetryAfter*3/2))
		if from.State() <= c.router.Best() {
			c.throttle.refused(e.inFlight, now)
		}
	} else {
		c.throttle.answered(slices.ContainsFunc(c.calls, func(other *call) bool { return other.held }), now)
	}
	if !c.throttle.on() && now-c.shedAt >= throttleLasts {
		c.shedding = false
	}
	outcome := routing.Retry
	if a.Outcome == service.Final {
		outcome = routing.Final
	}
	var waiting *routing.Call[*endpoint]
	if k.done != nil && k.route.Awaits(from) {
		waiting = &k.route
	}
	c.router.Answered(from, k.id, waiting, outcome, now)
	switch {
	case waiting == nil:
	case outcome == routing.Final:
		c.retries[0].succeeded(now)
		c.retries[1].succeeded(now)
		if k.inWindow {
			c.window.Took(now - k.began)
			c.window.Answered(a.Congested && from.State() <= c.router.Best(), now)
		}
		c.end(k, &a)
	default:
		k.failures++
		delay := min(firstRetryDelay<<min(k.failures-1, 16), maxRetryDelay)
		k.notUntil, k.unpaid = now+c.between(delay/2, delay), !forLoad || k.isRenewal()
		if k.unpaid {
			c.retriesOf(k).failedAt = now
		}
		c.look(k)
	}
	// The answer may have made room for a call that is held back, or paid for a retry.
	for _, other := range slices.Clone(c.calls) {
		if other.held && c.throttle.allows(e.inFlight) || other.unpaid && c.retriesOf(other).ready() {
			c.look(other)
		}
	}
	c.schedulePlan()
}

func (c *client) end(k *call, a *service.Answer) {
	done := k.done
	k.done = nil
	i := slices.Index(c.calls, k)
	c.calls = slices.Delete(c.calls, i, i+1)
	done(a)
	if k.inWindow {
		c.window.Leave()
		c.fillWindow()
	}
}
