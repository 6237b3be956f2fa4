// Package sim runs a whole cluster in one goroutine, in simulated time. The protocol, the
// store, the watch hub, the log and the checkpoints are the real ones; the clock, network,
// disks, processors and clients are models. All chance comes from one seed, so a run can be
// replayed exactly.
//
// Seed makes up a cluster and its faults from a number. New builds one for a script. Both
// are held to the same checks: those of package history on what clients saw, and the
// ledger's on what replicas wrote and sent.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// Config describes a cluster in good health. Only Replicas and Fail are required.
type Config struct {
	Seed     uint64
	Replicas int
	// Spares are further machines, each of which can be added as a member once.
	Spares int
	// Doubles are further machines still, on which the first so many members can run a second time.
	Doubles int
	// Zones are the names that the first so many machines give their zones. They put no distance between them.
	Zones     []string
	Limits    replica.Limits
	TrustDisk bool
	// OldPrograms is how many machines begin with the program of the previous cluster version.
	OldPrograms int
	// Records gives each machine a folder in memory. Without it, every restart is like a reboot.
	Records bool
	// SegmentBytes is the size of the log's files.
	SegmentBytes int64

	// Latency is one way, between any two machines. Both it and Fsync vary by a quarter.
	Latency, Fsync time.Duration
	// StateDelay, if not zero, runs the state loop apart, and is the longest that a batch takes between the loops. It excludes Hardware.
	StateDelay time.Duration
	// UnreadableLogs makes every read of a log for a peer fail, so that one who is beyond the tail copies the state.
	UnreadableLogs bool
	// Drift is the most by which a clock runs fast or slow, as a fraction.
	Drift float64
	Noise Noise
	Load  Load
	// Hardware, if not nil, limits what processors and network cards can do.
	Hardware *Hardware

	// Fail is told of the first broken promise, and must not return.
	Fail func(Violation)
	// Trace, if not nil, gets the faults and the replicas' logs; with Verbose, every message too.
	Trace   io.Writer
	Verbose bool
}

// A Violation is a broken promise.
type Violation struct {
	Check  string
	At     time.Duration
	Detail string
}

func (v Violation) Error() string { return fmt.Sprintf("%s, at %v: %s", v.Check, v.At, v.Detail) }

// A Cluster is the machines, the network between them, and their clients.
type Cluster struct {
	Machines []*Machine
	// Reached counts the rare paths that the run has taken, by name.
	Reached map[string]int

	cfg      Config
	rand     *rand.Rand
	now      time.Duration
	agenda   agenda
	founders *wire.Roster
	links    [][]Link
	rack     *rack  // nil without Hardware
	digest   uint64 // of every message, answer and event, and its time
	// eventful is the machine that last did something delicate, such as voting or copying state.
	eventful *Machine
	tamper   func(*wire.Message)                      // if not nil, it alters each message that arrives, and clients believe no answer
	overhear func(from, to *Machine, m *wire.Message) // the same, but every check still holds

	forked  bool // former voters have been given their old disks
	up      bool // a majority runs
	outages []checker.Outage

	ledger    ledger
	revisions revisionCheck
	clients   clients
	operator  operator
	upgrades  upgrades
	secrets   uint64 // how many leaders have offered
}

// New starts a cluster on empty disks. Close frees it.
func New(cfg Config) *Cluster {
	cfg.Limits = cmp.Or(cfg.Limits, replica.DefaultLimits())
	cfg.SegmentBytes = cmp.Or(cfg.SegmentBytes, 256<<10)
	cfg.Latency, cfg.Fsync = cmp.Or(cfg.Latency, 100*time.Microsecond), cmp.Or(cfg.Fsync, time.Millisecond)
	c := &Cluster{cfg: cfg, rand: rand.New(rand.NewPCG(cfg.Seed, 1)), Reached: map[string]int{}}
	c.founders = &wire.Roster{Version: members.Founders}
	machines := cfg.Replicas + cfg.Spares + cfg.Doubles
	for i := range machines {
		m := newMachine(c, i)
		if i < len(cfg.Zones) {
			m.Zone = cfg.Zones[i]
		}
		if i < cfg.OldPrograms {
			m.program = oldProgram
		}
		c.Machines, c.links = append(c.Machines, m), append(c.links, make([]Link, machines))
		if i < cfg.Replicas {
			m.id = uint64(i + 1)
			c.founders.Members = append(c.founders.Members, &wire.Member{Id: m.id, Name: m.name})
		}
	}
	c.ledger.start(c)
	c.revisions = revisionCheck{fail: cfg.Fail, before: map[uint64]int64{0: 0}}
	if cfg.Hardware != nil {
		c.installHardware()
	}
	for _, m := range c.Machines {
		m.Start()
	}
	c.clients.start(c)
	return c
}

// Close returns the stores' memory.
func (c *Cluster) Close() {
	c.ledger.store.Close()
	for _, m := range c.Machines {
		m.store.Close()
	}
}

// Now is the true time.
func (c *Cluster) Now() time.Duration { return c.now }

// After schedules f.
func (c *Cluster) After(d time.Duration, f func()) { c.agenda.add(c.now+max(d, 0), f) }

// Run lets time pass.
func (c *Cluster) Run(d time.Duration) {
	end := c.now + d
	for len(c.agenda.events) > 0 && c.agenda.events[0].at <= end {
		e := c.agenda.next()
		c.now = e.at
		e.do()
	}
	c.now = end
}

// RunUntil lets time pass until done, and reports whether that was within the limit.
func (c *Cluster) RunUntil(limit time.Duration, done func() bool) bool {
	for end := c.now + limit; !done(); c.Run(time.Millisecond) {
		if c.now >= end {
			return false
		}
	}
	return true
}

// Leader returns the running machine that leads the latest term, or nil.
func (c *Cluster) Leader() (leader *Machine) {
	for _, m := range c.Machines {
		if s := m.Status(); s.Leader != 0 && s.Leader == m.id && (leader == nil || s.Term > leader.Status().Term) {
			leader = m
		}
	}
	return leader
}

// Elections is the number of terms that have had a leader.
func (c *Cluster) Elections() int { return len(c.ledger.leaders) }

// Whole reports whether there is a leader and every member serves.
func (c *Cluster) Whole() bool {
	return !slices.ContainsFunc(c.Members(), func(m *Machine) bool { return !m.Status().Serving }) && c.Leader() != nil
}

// patience is how long a healed cluster gets for each stage of Finish.
const patience = 30 * time.Second

// Finish ends a run whose faults have ended. It requires that the cluster recovers by itself
// and settles all that it owes, and then checks the clients' history.
func (c *Cluster) Finish() {
	require := func(what string, done func() bool) {
		if !c.RunUntil(patience, done) {
			c.fail("progress", "%v after the last fault, still waiting for %s%s", patience, what, c.describe())
		}
	}
	c.clients.windDown()
	healed := c.now
	require("every replica to serve", c.Whole)
	if c.cfg.Spares > 0 {
		require("the members to settle", c.settled)
	}
	if c.now-healed > 5*time.Second {
		c.Reached["recovery took over 5 s"]++
	}
	for _, m := range c.Members() {
		require("a write through "+m.name, func() bool { return c.Put(m, 0) != 0 })
	}
	require("abandoned leases to expire", func() bool { return c.ledger.store.Leases() == 0 })
	c.clients.stop()
	require("every call to be answered", func() bool {
		return c.clients.outstanding == 0 && !slices.ContainsFunc(c.Members(), func(m *Machine) bool { return m.process == nil || m.process.calls > 0 })
	})
	revision := c.ledger.store.Revision()
	require("replicas and watchers to catch up", func() bool {
		return !slices.ContainsFunc(c.Members(), func(m *Machine) bool { return m.store.Revision() < revision }) && c.clients.watchersReach(revision)
	})
	if c.clients.users != nil {
		require("replicas to agree on users and roles", c.clients.users.obeyed)
	}
	c.clients.check()
}

// noteOutage is told when processes or voters change, and records the times when no majority runs.
func (c *Cluster) noteOutage() {
	down := !c.ledger.majority(func(m *Machine) bool { return m.process != nil })
	switch n := len(c.outages); {
	case down && c.up:
		c.outages = append(c.outages, checker.Outage{From: c.now})
	case !down && !c.up && n > 0:
		c.outages[n-1].To = c.now
	}
	c.up = !down
}

func (c *Cluster) describe() (text string) {
	for _, m := range c.Machines {
		s := m.Status()
		text += fmt.Sprintf("\n\t%s: leader %d, term %d, commit %d, applied %d, waiting %q", m.name, s.Leader, s.Term, s.Commit, s.Applied, s.Waiting)
	}
	return text
}

func (c *Cluster) fail(check, format string, args ...any) {
	c.cfg.Fail(Violation{check, c.now, fmt.Sprintf(format, args...)})
}

// stopChecking is for when promises no longer hold.
func (c *Cluster) stopChecking() { c.cfg.Fail, c.ledger.closed = func(Violation) {}, true }

func (c *Cluster) trace(who, format string, args ...any) {
	if c.cfg.Trace != nil {
		fmt.Fprintf(c.cfg.Trace, "%11.6f %s %s\n", c.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

func (c *Cluster) chance(odds float64) bool { return odds > 0 && c.rand.Float64() < odds }

// around returns d, give or take a quarter.
func (c *Cluster) around(d time.Duration) time.Duration { return d*3/4 + c.upTo(d/2) }

func (c *Cluster) upTo(d time.Duration) time.Duration {
	return time.Duration(c.rand.Int64N(int64(d) + 1))
}

// gap returns the time to the next of events that come at random, mean apart.
func (c *Cluster) gap(mean time.Duration) time.Duration {
	return time.Duration(c.rand.ExpFloat64() * float64(mean))
}

func pick[T any](r *rand.Rand, options ...T) T { return options[r.IntN(len(options))] }

// An agenda is a heap of what is to happen, first by time and then in the order added.
// Package container/heap would allocate for each event.
type agenda struct {
	events []event
	added  uint64
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (a *agenda) before(i, j int) bool {
	x, y := &a.events[i], &a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) add(at time.Duration, do func()) {
	a.added++
	a.events = append(a.events, event{at, a.added, do})
	for i := len(a.events) - 1; i > 0 && a.before(i, (i-1)/2); i = (i - 1) / 2 {
		a.events[i], a.events[(i-1)/2] = a.events[(i-1)/2], a.events[i]
	}
}

func (a *agenda) next() event {
	first, n := a.events[0], len(a.events)-1
	a.events[0], a.events[n] = a.events[n], event{}
	a.events = a.events[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && a.before(child+1, child) {
			child++
		}
		if !a.before(child, i) {
			break
		}
		a.events[i], a.events[child] = a.events[child], a.events[i]
	}
	return first
}
