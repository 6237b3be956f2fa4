package load

import (
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/sim"
	"github.com/quarrystone/steadyhand/routing"
)

// dialTimeout is as in package client.
const dialTimeout = 2 * time.Second

// A client stands for the Go client. Package routing decides when its calls go, where they go and which
// connections it holds, as it does there.
type client struct {
	zone   string
	load   *Load
	id     uint64
	router *routing.Router[*endpoint]
	planAt time.Duration // for which a timer is set, or routing.Never

	lastCall, born uint64
	sequence       routing.Sequence
	calls          map[uint64]*call // that have not ended, by ID
	unpaid         []*call          // that may be waiting for a retry budget
	retries        [2]routing.RetryBudget
	windows        routing.Windows[*call]
	fillAt         time.Duration // likewise, for the windows
}

type route = routing.Endpoint[*endpoint]

type endpoint struct {
	index     int
	conn      *sim.Connection // nil if there is none
	awayUntil time.Duration   // at the replica's request
}

type call struct {
	id              uint64
	command         api.Command
	route           routing.Call[*endpoint]
	began, deadline time.Duration
	done            func(*service.Answer) // nil once it has ended

	kind         routing.Kind
	turn         routing.Turn[*call]
	sent, unpaid bool // a copy has gone; the next needs the retry budget
	failures     int
	notUntil     time.Duration
	lookAt       time.Duration // for which a timer is set, or routing.Never
}

func newClient(l *Load, id uint64) *client {
	c := &client{load: l, id: id, planAt: routing.Never, fillAt: routing.Never, calls: map[uint64]*call{}}
	if zones := l.cfg.Zones; zones != nil {
		c.zone = zones[int(id)%len(zones)]
	}
	c.router = routing.New[*endpoint](routing.Config{
		Connections: routing.LeastConnections, Spare: l.cfg.Spare, DialTimeout: dialTimeout, Zone: c.zone,
	}, l.rand)
	machines := l.cluster.Machines
	leader := slices.Index(machines, l.cluster.Leader())
	for i := range machines {
		if l.cfg.Pinned == 0 || i == (leader+int(id)%l.cfg.Pinned)%len(machines) {
			c.router.Locate(c.router.Add(&endpoint{index: i}), machines[i].Zone)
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
	e.Value.awayUntil = 0
	e.Value.conn = c.load.cluster.Machines[e.Value.index].Dial(func(n routing.Notice) {
		c.born = max(c.born, n.Applied)
		c.router.Noticed(e, n, c.now())
		c.schedulePlan()
	})
}

func (c *client) begin(op api.Op, body []byte, deadline time.Duration, done func(*service.Answer)) {
	c.lastCall++
	k := &call{id: c.lastCall, began: c.now(), deadline: deadline, done: done, lookAt: routing.Never}
	k.command.Op, k.command.Body = op, body
	if op != api.Op_OP_RANGE {
		k.kind = routing.Write
	}
	c.calls[k.id] = k
	c.retriesOf(k).Began()
	c.router.Begin(&k.route, k.id, k.kind, len(body))
	c.look(k)
	c.fillWindows()
}

func (k *call) isRenewal() bool { return k.command.Op == api.Op_OP_LEASE_RENEW }

func (c *client) retriesOf(k *call) *routing.RetryBudget {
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
	if c.now() >= k.deadline {
		c.end(k, nil)
		return
	}
	k.route.Prune()
	c.advance(&k.lookAt, min(c.dispatch(k), k.deadline), func() { c.look(k) })
	c.schedulePlan()
}

// fillWindows sends the waiting calls whose turn has come.
func (c *client) fillWindows() {
	for kind := range routing.Costly {
		w := c.windows.Of(kind)
		for k, ok := w.Next(c.now()); ok; k, ok = w.Next(c.now()) {
			k.route.Queued()
			c.look(k)
		}
		c.advance(&c.fillAt, w.WakeAt(c.now()), c.fillWindows)
	}
}

func (c *client) lookAtAll() {
	for _, id := range slices.Sorted(maps.Keys(c.calls)) {
		if k := c.calls[id]; k != nil && !k.turn.KeptOut() {
			c.look(k)
		}
	}
}

// dispatch sends a copy if one is due, and returns when to try again.
func (c *client) dispatch(k *call) time.Duration {
	now, opensAt := c.now(), routing.Never
	if !k.isRenewal() && !c.windows.Of(k.kind).Enter(&k.turn, k, k.deadline, now) {
		return routing.Never
	}
	if now < k.notUntil {
		return k.notUntil
	}
	if k.unpaid && k.route.Copies() == 0 && !c.retriesOf(k).Allow(now) {
		return c.retriesOf(k).NextProbe()
	}
	k.unpaid = false
	unread := false
	to, next := c.router.Route(&k.route, now, func(e *route) bool {
		if now < e.Value.awayUntil && !k.isRenewal() {
			opensAt = min(opensAt, e.Value.awayUntil)
			return false
		}
		behind := !k.isRenewal() && c.router.Behind(e, now)
		unread = unread || behind
		return !behind
	})
	if to == nil && unread && k.route.Copies() == 0 {
		c.windows.Of(k.kind).Unread(&k.turn, now)
		c.advance(&c.fillAt, c.windows.Of(k.kind).WakeAt(now), c.fillWindows)
	}
	if to == nil {
		return min(next, opensAt)
	}
	c.send(k, to)
	return next
}

func (c *client) send(k *call, to *route) {
	from, conn := &k.command, to.Value.conn
	if k.kind == routing.Write && from.Session == 0 {
		from.Session, from.Sequence, from.Born = c.id, c.sequence.Begin(), c.born
	}
	command := &api.Command{
		Op: from.Op, Body: from.Body, Session: from.Session, Sequence: from.Sequence, Born: from.Born,
	}
	if command.Session != 0 {
		command.LowestUnanswered = c.sequence.Lowest()
	}
	var hedge *sim.Hedge
	if k.route.Copies() > 1 {
		hedge = &sim.Hedge{Guess: k.route.Guess(), Declined: func() { c.declined(k, to) }}
	}
	conn.Call(service.Call{
		Command: command, Client: c.id, Repeat: k.sent, Timeout: max(k.deadline-c.now(), time.Millisecond),
		Done: func(a service.Answer) { c.answered(k, to, a) },
	}, hedge)
	k.sent = true
	c.load.copies[to.Value.index] += c.load.scale
	if c.zone != "" && c.zone == c.load.cluster.Machines[to.Value.index].Zone {
		c.load.InZone += c.load.scale
	}
}

func (c *client) declined(k *call, by *route) {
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
	forLoad := errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests)
	if forLoad {
		e.awayUntil = max(e.awayUntil, now+c.between(a.RetryAfter, a.RetryAfter*3/2))
	}
	outcome := routing.Retry
	if a.Outcome == service.Final {
		outcome = routing.Final
	}
	if outcome == routing.Final && a.Congested {
		outcome = routing.Congested
	}
	var waiting *routing.Call[*endpoint]
	if k.done != nil && k.route.Awaits(from) {
		waiting = &k.route
	}
	c.router.Answered(from, k.id, waiting, outcome, now)
	amongBest := from.State() <= c.router.Best()
	switch {
	case waiting == nil:
	case outcome.Ends():
		c.retries[0].Succeeded(now)
		c.retries[1].Succeeded(now)
		c.windows.Of(k.kind).Answered(&k.turn, a.Congested && amongBest, c.router.Calm(k.kind), now)
		c.end(k, &a)
	default:
		k.failures++
		k.notUntil, k.unpaid = now+c.router.RetryPause(k.failures), !forLoad || k.isRenewal()
		if k.unpaid {
			c.retriesOf(k).Failed(now)
			c.unpaid = append(c.unpaid, k)
		} else if amongBest && k.route.Copies() == 0 {
			c.windows.Of(k.kind).Refused(&k.turn, now)
		}
		c.look(k)
		c.fillWindows()
	}
	// The answer may have paid for a retry.
	c.unpaid = slices.DeleteFunc(c.unpaid, func(other *call) bool { return other.done == nil || !other.unpaid })
	for _, other := range c.unpaid {
		if c.retriesOf(other).Ready() {
			c.look(other)
		}
	}
	c.schedulePlan()
}

func (c *client) end(k *call, a *service.Answer) {
	done := k.done
	k.done = nil
	delete(c.calls, k.id)
	c.sequence.Settle(k.command.Sequence)
	c.windows.Of(k.kind).Leave(&k.turn, c.now())
	done(a)
	c.fillWindows()
}
