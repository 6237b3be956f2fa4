package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/routing"
)

// Load describes the clients. Its zero value is none.
type Load struct {
	// Every is the mean time between requests, which come whether or not earlier ones were
	// answered, up to MaxOutstanding.
	Every          time.Duration
	MaxOutstanding int
	// Burst is the most requests that sometimes come at once.
	Burst int
	// ValueBytes is the size of the largest values.
	ValueBytes int
	// Stock is the share of requests that have no identity, stay with their replica whatever
	// the verdicts, and are never sent again.
	Stock float64
	// Jobs is the share of requests that create and delete keys whose names are never used again.
	Jobs float64
	// Ranges is the share of requests that fill, count and delete ranges of keys.
	Ranges float64
	// Costly is the share of requests that have so many comparisons that they may have to wait for a turn.
	Costly float64
	// HedgeAfter is how long a native client waits before it asks a second replica as well.
	HedgeAfter time.Duration
	// FollowsMembers makes a native client move only to the voters that the last replica to serve it knows, as a real one does.
	FollowsMembers bool
	// Users turns authentication on, gives the clients credentials, and keeps changing their rights.
	Users bool

	Watchers, LeaseHolders int
}

const (
	nativeClients = 10
	// A native client asks again after silence, and after a refusal.
	silenceRetry = 500 * time.Millisecond
	refusalRetry = 20 * time.Millisecond
	// After randomCopies of one request it asks the machines in turn, since chance may keep missing the only member.
	randomCopies = 48
	// stockTimeout is when a stock client gives up.
	stockTimeout = 2 * time.Second
	// callOverhead is what the replica's limits count for a call beside its body.
	callOverhead = 512
)

// clients is all the cluster's users, and the record of what they sent and got back.
type clients struct {
	c       *Cluster
	load    Load
	stopped bool

	sessions    []*session
	requests    []*request
	outstanding int
	history     []checker.Op

	workload workload
	watchers []*watcher
	users    *users // nil without authentication
}

// A session is a native client.
type session struct {
	id, heard     uint64
	sequence      routing.Sequence
	home, standby *Machine
	servedBy      *Machine // the latest to give a final answer
	owned         bool     // a write of its user's has succeeded with authentication on
}

// A request is one command, however many copies of it are sent.
type request struct {
	op      checker.Op
	command *api.Command
	session *session // nil for a stock client's
	claim   *claim   // nil unless it is a user's other than root
	copies  int
	fate    routing.RetryState
	out     int // copies whose answers have not been taken
	sent    bool
	done    bool
	answer  service.Answer
	// finish completes op from a final answer, and does what follows from it.
	finish func(*checker.Op, service.Answer)
}

func (cs *clients) start(c *Cluster) {
	cs.c, cs.load = c, c.cfg.Load
	for i := range nativeClients {
		n := c.cfg.Replicas
		cs.sessions = append(cs.sessions, &session{id: c.rand.Uint64() | 1, home: c.Machines[i%n], standby: c.Machines[(i+1+i/n)%n]})
	}
	if cs.load.Users {
		cs.users = newUsers(c)
	}
	cs.startWorkload()
	for range cs.load.Watchers {
		cs.startWatcher()
		if cs.load.Ranges > 0 {
			cs.startRangedWatcher()
		}
	}
}

// windDown abandons the leases, and leaves just enough load to show that there is a quorum.
func (cs *clients) windDown() {
	cs.load.LeaseHolders, cs.load.Burst, cs.load.Every = 0, 0, max(cs.load.Every, 50*time.Millisecond)
}

func (cs *clients) stop() { cs.stopped = true }

// trusted returns a session whose requests are never denied.
func (cs *clients) trusted() *session {
	if cs.users != nil {
		return cs.users.session
	}
	return pick(cs.c.rand, cs.sessions...)
}

// submit sends a request as a stock client of m, or else from the session.
func (cs *clients) submit(r *request, s *session, m *Machine) {
	r.op.Sent, r.session = cs.c.now, s
	cs.requests = append(cs.requests, r)
	cs.outstanding++
	if s == nil {
		cs.send(r, m)
		cs.c.After(stockTimeout, func() { cs.end(r, checker.Unknown) })
		return
	}
	r.command.Session, r.command.Sequence, r.command.Born = s.id, s.sequence.Begin(), s.heard
	cs.attempt(r)
	if cs.load.HedgeAfter > 0 {
		cs.c.After(cs.load.HedgeAfter, func() {
			if !r.done {
				cs.c.Reached["request hedged"]++
				cs.send(r, s.standby)
			}
		})
	}
}

// attempt sends a copy to the session's home, and plans the next.
func (cs *clients) attempt(r *request) {
	s := r.session
	if s.shuns(s.home) {
		cs.c.Reached["client moved by a verdict"]++
		cs.move(r)
	}
	r.copies++
	cs.send(r, s.home)
	cs.retryAfter(silenceRetry, r, s.home)
}

// retryAfter leaves from and tries again, unless the request has moved on by then.
func (cs *clients) retryAfter(d time.Duration, r *request, from *Machine) {
	copies := r.copies
	cs.c.After(d, func() {
		if r.done || r.copies != copies {
			return
		}
		if r.session.home == from {
			cs.move(r)
		}
		cs.attempt(r)
	})
}

// shuns reports whether either of the session's replicas has told it that m is slow.
func (s *session) shuns(m *Machine) bool {
	return s.home.blames(m) != "" || s.standby.blames(m) != ""
}

func (m *Machine) blames(other *Machine) string {
	for _, member := range m.Status().Members {
		if member.ID == other.id {
			return member.Slow
		}
	}
	return ""
}

func (m *Machine) countsAsVoter(other *Machine) bool {
	return slices.ContainsFunc(m.Status().Members, func(member service.Member) bool { return member.ID == other.id && !member.Learner })
}

func (cs *clients) move(r *request) {
	s := r.session
	known := cs.c.Machines
	if cs.load.FollowsMembers {
		known = slices.DeleteFunc(slices.Clone(known), func(m *Machine) bool {
			return s.servedBy != nil && !s.servedBy.countsAsVoter(m)
		})
	}
	others := slices.DeleteFunc(slices.Clone(known), func(m *Machine) bool { return m == s.home || s.shuns(m) })
	if len(others) == 0 {
		others = known
	}
	if r.copies >= randomCopies {
		next := slices.IndexFunc(others, func(m *Machine) bool { return m.index > s.home.index })
		s.standby = s.home
		s.home = others[max(next, 0)]
		return
	}
	order := cs.c.rand.Perm(len(others))
	s.home, s.standby = others[order[0]], others[order[len(order)-1]]
}

// send carries one copy to a replica, and its answer back.
func (cs *clients) send(r *request, m *Machine) {
	c, from, repeat := cs.c, r.command, r.sent
	r.sent = true
	r.out++
	command := &api.Command{Op: from.Op, Body: from.Body, Session: from.Session, Sequence: from.Sequence, Born: from.Born}
	if s := r.session; s != nil {
		command.LowestUnanswered = s.sequence.Lowest()
	}
	logins := 0
	if cs.users != nil {
		command.Credential, logins = cs.users.present(r)
	}
	kind, err := store.Check(command.Op, command.Body)
	if err != nil {
		panic(err)
	}
	reply := func(a service.Answer) {
		if !c.chance(c.cfg.Noise.Loss) {
			c.After(c.around(c.cfg.Latency), func() { cs.receive(r, logins, m, kind, a) })
		}
	}
	c.After(c.around(c.cfg.Latency), func() {
		if p := m.process; p == nil {
			reply(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
		} else {
			p.post(input{bytes: len(command.Body), do: func(now time.Duration) { p.submit(command, kind, repeat, now, reply) }})
		}
	})
}

// submit hands the replica a call, and holds it to the contract of one.
func (p *process) submit(command *api.Command, kind store.Kind, repeat bool, now time.Duration, reply func(service.Answer)) {
	c, size, answered := p.c, len(command.Body)+callOverhead, false
	held, limit := &p.callBytes, c.cfg.Limits.FrontendBytes
	if command.Op == api.Op_OP_LEASE_RENEW {
		held, limit = &p.renewalBytes, c.cfg.Limits.RenewalBytes
	}
	before := *held
	p.calls++
	*held += size
	p.replica.Submit(&service.Call{Command: command, Repeat: repeat, Done: func(a service.Answer) {
		if answered {
			c.fail("one answer to each call", "%s answered a %v twice", p.name, command.Op)
		}
		answered = true
		c.addAnswerToDigest(a)
		p.calls--
		*held -= size
		if a.Outcome == service.Final {
			c.ledger.requireCurrent(p, "answers")
		}
		reply(a)
	}}, kind, now)
	if !answered && before >= limit {
		c.fail("bounded queues", "%s took a call with %d bytes of them unanswered", p.name, before)
	}
}

func (cs *clients) receive(r *request, logins int, from *Machine, kind store.Kind, a service.Answer) {
	c, s := cs.c, r.session
	if s != nil {
		s.heard = max(s.heard, a.Index)
		if a.Outcome == service.Final {
			s.servedBy = from
		}
	}
	switch {
	case errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests):
		c.Reached["call refused by a full door"]++
	case a.Outcome == service.Unknown:
		c.Reached["outcome unknown"]++
	}
	if r.claim == nil || logins == len(r.claim.credentials) {
		r.noteAnswer(a)
	}
	switch {
	case r.claim != nil && cs.users.receive(r, logins, from, a):
	case r.done && r.command.Op == api.Op_OP_LEASE_RENEW:
		cs.noteLateRenewal(r.op, a)
	case r.done:
		if s != nil && kind == store.Write && a.Body != nil {
			if c.Reached["second copy got the first's result"]++; !bytes.Equal(a.Body, r.answer.Body) {
				c.fail("exactly-once", "two copies of a %v got different results", &r.op)
			}
		}
	case a.Outcome == service.Final:
		if a.Err != nil && !errors.Is(a.Err, rpctypes.ErrGRPCLeaseNotFound) && !members.Changes(r.command.Op) {
			c.fail("well-formed", "%s answered a %v with: %v", from.name, &r.op, a.Err)
		}
		r.answer = a
		cs.end(r, checker.OK)
	case s != nil:
		cs.retryAfter(refusalRetry<<min(r.copies-1, 4), r, from)
	case a.Outcome == service.Refused:
		cs.end(r, checker.Refused)
	default:
		cs.end(r, checker.Unknown)
	}
}

func (r *request) noteAnswer(a service.Answer) {
	r.out--
	if a.Outcome != service.Final {
		r.fate.TurnedDown(a.Outcome == service.Refused)
	} else if api.Inconclusive(a.Err) {
		r.fate.Doubt(a.Err, a.NotRun)
	}
}

func (cs *clients) end(r *request, outcome checker.Outcome) {
	if r.done {
		return
	}
	r.done, r.op.Done, r.op.Outcome = true, cs.c.now, outcome
	cs.outstanding--
	if s := r.session; s != nil {
		s.sequence.Settle(r.command.Sequence)
	}
	if outcome == checker.OK && cs.c.tamper == nil {
		r.finish(&r.op, r.answer)
	}
	if r.op.Kind != 0 { // or else it is about members or users
		cs.history = append(cs.history, r.op)
	}
}

// Measure runs for d, and returns the 99th percentile of the time to answer the requests sent
// meanwhile. Those still unanswered count by their age.
func (c *Cluster) Measure(d time.Duration) time.Duration {
	first := len(c.clients.requests)
	c.Run(d)
	var times []time.Duration
	for _, r := range c.clients.requests[first:] {
		if r.done && r.op.Outcome == checker.OK {
			times = append(times, r.op.Done-r.op.Sent)
		} else {
			times = append(times, c.now-r.op.Sent)
		}
	}
	slices.Sort(times)
	return times[len(times)*99/100]
}

func (cs *clients) check() {
	verdict := checker.Check(checker.History{Ops: slices.Values(cs.history), Exclusive: true, Outages: cs.c.outages})
	if verdict.Violations > 0 {
		first := verdict.Examples[0]
		cs.c.fail(string(first.Promise), "%s", first.Detail)
	}
	cs.c.Reached["write acknowledged"] += verdict.Writes
	cs.c.Reached["watch event checked"] += verdict.WatchEvents
	cs.c.Reached["lease expiry checked"] += verdict.Expiries
}
