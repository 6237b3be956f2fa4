package load

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/sim"
)

// These are as in package client.
const (
	minHedgeDelay    = 8 * time.Millisecond
	commandsPerHedge = 20
	hedgeBurst       = 10
	silentAfter      = 2500 * time.Millisecond
	standbyJitter    = 2 * time.Second
	minShun, maxShun = 5 * time.Second, 30 * time.Second
	throttleLasts    = 1500 * time.Millisecond
	answersAWidening = 16
	firstRetryDelay  = 5 * time.Millisecond
)

// A client models the Go client: a home and a standby, hedges within a budget, a move when the
// cluster's verdict or its own lost hedges say so, and a throttle after a refusal.
type client struct {
	load          *Load
	id            uint64
	order         []*endpoint // by preference
	home, standby *endpoint

	sequence, born uint64
	calls          []*call // oldest first

	typical  time.Duration
	spent    int // of the hedge budget, in commands
	scout    *call
	doubt    float64
	lostAt   time.Duration
	driftAt  time.Duration
	replaces bool // a new standby is planned

	room, answers int // of the throttle, which is off at zero
	refusedAt     time.Duration
	shedding      bool // a held call has been given up since the throttle came on
}

type endpoint struct {
	index        int
	conn         *sim.Connection // nil unless it is home or the standby
	notice       *service.Status
	heardAt      time.Duration
	shunnedUntil time.Duration

	awayUntil time.Duration
	inFlight  int
}

type call struct {
	command  api.Command
	began    time.Duration
	copies   []sentCopy
	sent     bool
	held     bool
	failures int
	done     func(*service.Answer) // nil once it has ended
}

type sentCopy struct {
	to *endpoint
	at time.Duration
}

func newClient(l *Load, id uint64) *client {
	c := &client{load: l, id: id}
	for _, i := range l.rand.Perm(len(l.cluster.Machines)) {
		c.order = append(c.order, &endpoint{index: i})
	}
	c.home, c.standby = c.connect(c.order[0]), c.connect(c.order[1])
	return c
}

func (c *client) now() time.Duration { return c.load.cluster.Now() }

func (c *client) between(low, high time.Duration) time.Duration {
	return low + time.Duration(c.load.rand.Int64N(int64(high-low)+1))
}

func (c *client) connect(e *endpoint) *endpoint {
	e.heardAt, e.notice = c.now(), nil
	e.conn = c.load.cluster.Machines[e.index].Dial(func(s *service.Status) {
		e.notice, e.heardAt = s, c.now()
		c.born = max(c.born, s.Applied)
		c.reroute()
	})
	return e
}

// grade is zero for an endpoint that looks fit, and higher the worse it looks.
func (c *client) grade(e *endpoint) int {
	witness := c.home
	if s := c.standby.notice; s != nil && (witness.notice == nil || c.standby.heardAt > witness.heardAt) {
		witness = c.standby
	}
	switch {
	case e.conn != nil && (c.now()-e.heardAt > silentAfter || e.notice != nil && !e.notice.Serving):
		return 3
	case witness.notice != nil && witness.notice.Members[e.index].Slow != "":
		return 2
	case c.now() < e.shunnedUntil:
		return 1
	}
	return 0
}

// best returns the first endpoint of the best grade, other than the one given.
func (c *client) best(except *endpoint) (best *endpoint) {
	for _, e := range c.order {
		if e != except && (best == nil || c.grade(e) < c.grade(best)) {
			best = e
		}
	}
	return best
}

func (c *client) reroute() {
	if c.grade(c.home) > 0 && c.grade(c.standby) > 0 {
		c.setStandby(c.best(c.home))
	}
	if c.grade(c.standby) < c.grade(c.home) {
		c.swap()
		for _, each := range slices.Clone(c.calls) {
			c.attempt(each)
		}
	}
	if c.now() >= c.driftAt {
		c.driftAt = c.now() + c.between(minShun, maxShun)
		if best := c.best(nil); best != c.home && c.grade(best) == 0 {
			c.setStandby(best)
			c.swap()
		}
	}
	if c.grade(c.standby) > 0 && !c.replaces {
		c.replaces = true
		c.load.cluster.After(c.between(0, standbyJitter), func() {
			c.replaces = false
			c.setStandby(c.best(c.home))
		})
	}
}

func (c *client) swap() {
	c.home, c.standby, c.doubt = c.standby, c.home, 0
	c.driftAt = c.now() + c.between(minShun, maxShun)
}

func (c *client) setStandby(e *endpoint) {
	if e != c.standby {
		c.standby.conn.Close()
		c.standby.conn = nil
		c.standby = c.connect(e)
	}
}

func (c *client) begin(op api.Op, body []byte, done func(*service.Answer)) {
	k := &call{command: api.Command{Op: op, Body: body}, began: c.now(), done: done}
	if op != api.Op_OP_RANGE {
		c.sequence++
		k.command.Session, k.command.Sequence, k.command.Born = c.id, c.sequence, c.born
	}
	c.calls = append(c.calls, k)
	c.spent = max(0, c.spent-1)
	c.attempt(k)
	c.lookLater(k, c.hedgeDelay())
}

func (c *client) hedgeDelay() time.Duration { return min(max(3*c.typical, minHedgeDelay), time.Second) }

func (k *call) isRenewal() bool { return k.command.Op == api.Op_OP_LEASE_RENEW }

func (k *call) copyOn(e *endpoint) int {
	return slices.IndexFunc(k.copies, func(s sentCopy) bool { return s.to == e })
}

func (c *client) takes(e *endpoint, k *call) bool {
	throttled := c.now() < e.awayUntil || c.room > 0 && e.inFlight >= c.room
	return k.copyOn(e) < 0 && c.grade(e) <= max(c.grade(c.home), 1) && (k.isRenewal() || !throttled)
}

// attempt sends a copy to home, or to the standby if there is none out and home takes none.
func (c *client) attempt(k *call) {
	switch {
	case k.done == nil:
	case c.takes(c.home, k):
		c.send(k, c.home)
	case len(k.copies) > 0:
	case c.takes(c.standby, k):
		c.send(k, c.standby)
	default:
		k.held = true
	}
}

// lookLater hedges a call that is late, and ends one that has waited too long.
func (c *client) lookLater(k *call, after time.Duration) {
	c.load.cluster.After(after, func() {
		waited := c.now() - k.began
		switch {
		case k.done == nil:
			return
		case waited >= Timeout, k.held && waited >= c.patience():
			c.shedding = c.shedding || k.held
			c.end(k, nil)
			return
		case k.held:
			c.attempt(k)
		case len(k.copies) > 0:
			c.reroute()
			c.hedge(k)
		}
		c.lookLater(k, min(waited, 100*time.Millisecond))
	})
}

// patience is how long a call may be held back by a throttle.
func (c *client) patience() time.Duration {
	if c.shedding {
		return Timeout / 8
	}
	return Timeout - Timeout/8
}

func (c *client) hedge(k *call) {
	scouting := c.scout != nil && c.scout != k && c.scout.done != nil
	if !scouting && c.spent+commandsPerHedge <= hedgeBurst*commandsPerHedge && c.takes(c.standby, k) {
		c.spent += commandsPerHedge
		c.scout = k
		c.send(k, c.standby)
	}
}

func (c *client) send(k *call, e *endpoint) {
	from, sent := &k.command, c.now()
	command := &api.Command{Op: from.Op, Body: from.Body, Session: from.Session, Sequence: from.Sequence, Born: from.Born}
	if command.Session != 0 {
		oldest := slices.IndexFunc(c.calls, func(other *call) bool { return other.command.Session != 0 })
		command.LowestUnanswered = c.calls[oldest].command.Sequence
	}
	e.conn.Call(service.Call{
		Command: command, Client: c.id, Repeat: k.sent, Timeout: max(k.began+Timeout-sent, time.Millisecond),
		Done: func(a service.Answer) { c.answered(k, sentCopy{e, sent}, a) },
	})
	e.inFlight++
	k.copies, k.sent, k.held = append(k.copies, sentCopy{e, sent}), true, false
	c.load.copies[e.index] += c.load.scale
}

func (c *client) answered(k *call, from sentCopy, a service.Answer) {
	e, now := from.to, c.now()
	e.inFlight--
	e.heardAt, c.born = now, max(c.born, a.Index)
	k.copies = slices.DeleteFunc(k.copies, func(s sentCopy) bool { return s == from })
	c.throttle(e, a)
	switch {
	case k.done == nil:
	case a.Outcome == service.Final:
		c.end(k, &a)
		c.learn(k, from)
	case len(k.copies) == 0:
		k.failures++
		delay := firstRetryDelay << min(k.failures-1, 6)
		c.load.cluster.After(c.between(delay/2, delay), func() { c.attempt(k) })
	}
	for _, other := range c.calls {
		if other.held {
			c.attempt(other)
		}
		if other.held {
			break
		}
	}
}

// throttle narrows the throttle after a refusal, and widens it after other answers.
func (c *client) throttle(e *endpoint, a service.Answer) {
	calm := c.now()-c.refusedAt >= throttleLasts
	holding := c.room > 0 && slices.ContainsFunc(c.calls, func(k *call) bool { return k.held })
	switch {
	case errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests):
		e.awayUntil = c.now() + c.between(a.RetryAfter, a.RetryAfter*3/2)
		c.room, c.answers, c.refusedAt = max(e.inFlight, 1), 0, c.now()
	case calm && !holding:
		c.room, c.shedding = 0, false
	case holding:
		c.answers++
		if calm || c.answers >= max(c.room, answersAWidening) {
			c.room, c.answers = c.room+1, 0
		}
	}
}

// learn follows the typical latency, and leaves a home that keeps losing to hedges.
func (c *client) learn(k *call, winner sentCopy) {
	took := c.now() - winner.at
	prompt := took < c.hedgeDelay()
	if c.typical = cmp.Or(c.typical, took); took < c.typical {
		c.typical -= (c.typical - took) / 4
	} else {
		c.typical += min(took-c.typical, c.typical) / 8
	}
	i := k.copyOn(c.home)
	switch {
	case !prompt:
	case winner.to == c.home:
		c.doubt *= 0.9
	case i >= 0 && k.copies[i].at < winner.at && k.copies[i].at >= c.lostAt:
		c.doubt++
		c.lostAt = c.now()
		if c.doubt > 2.3 {
			c.home.shunnedUntil, winner.to.shunnedUntil = c.now()+c.between(minShun, maxShun), 0
			c.reroute()
		}
	}
}

func (c *client) end(k *call, a *service.Answer) {
	done := k.done
	k.done = nil
	i := slices.Index(c.calls, k)
	c.calls = slices.Delete(c.calls, i, i+1)
	done(a)
}
