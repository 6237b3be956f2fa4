package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// The keys that the cluster and the fork write.
const trueKey, forkKey = 1, 2

// manyRestarts is more than a lineage remembers.
const manyRestarts = 40

// SeedWithForks grows a cluster, which may have shrunk first, and then gives all the voters of an earlier
// time their disks back. They are a minority by now, and go on by themselves while cut off. When they
// meet the others, those must keep all that they had and go on serving, and the fork must stop.
func SeedWithForks(seed uint64, trace io.Writer, verbose bool) Result {
	r := rand.New(rand.NewPCG(seed, 0))
	cfg := Config{Seed: seed, Replicas: pick(r, 1, 1, 1, 3), Spares: 9, Limits: replica.DefaultLimits()}
	if r.IntN(2) == 0 { // so that catching up takes a copy of the state
		cfg.Limits.RetainedLogBytes, cfg.Limits.MinLogBytes = 1<<10, 1<<10
	}
	return play(cfg, trace, verbose, func(c *Cluster) { (&forkStory{Cluster: c}).run() })
}

// SeedWithEvidence is like SeedWithForks, but one of those with old disks has its machine's record, or flags that
// name the present members. None of them may then serve while they are cut off.
func SeedWithEvidence(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := Config{Seed: seed, Replicas: []int{1, 1, 3}[seed%3], Spares: 9, Records: true}
	return play(cfg, trace, verbose, func(c *Cluster) { (&forkStory{Cluster: c}).runWithEvidence() })
}

// A forkStory is the course of one such seed.
type forkStory struct {
	*Cluster
	pasts            []past
	old, intact      []*Machine // the members whose disks go back, and the rest
	written, strayed uint64     // the last values acknowledged on each side
}

// A past is the voters of one moment, and their disks.
type past struct {
	voters []*Machine
	disks  []*vfs.Mem
}

func (s *forkStory) shrinkAndGrow() {
	s.await("the founding", s.Whole)
	s.live()
	for fewest := pick(s.rand, 1, 1, 2, 3); len(s.Members()) > fewest; s.live() {
		s.shrink()
	}
	for size := max(2*len(s.Members())+1, pick(s.rand, 3, 3, 5)); len(s.Members()) < size; s.live() {
		s.grow()
	}
}

func (s *forkStory) runWithEvidence() {
	s.shrinkAndGrow()
	s.Run(time.Second) // every record has then seen the last change
	var records [][]byte
	for _, m := range s.Machines {
		records = append(records, m.record)
		if m.Member() == nil {
			m.PowerOff()
		}
	}
	s.goBack()
	s.written = s.write(s.intact[0], trueKey, 1)
	if witness := pick(s.rand, s.old...); s.chance(0.5) {
		s.Reached["a record is the evidence"]++
		witness.record = records[witness.index]
	} else {
		s.Reached["flags are the evidence"]++
		witness = s.old[0] // a founder, which knows who the removed members were
		witness.named = slices.DeleteFunc(slices.Clone(s.ledger.roster().Members), func(m *wire.Member) bool { return m.Id == witness.id })
	}
	for _, m := range s.old {
		m.Start()
	}
	for range 2 {
		if s.RunUntil(3*time.Second, func() bool { return slices.ContainsFunc(s.old, func(m *Machine) bool { return m.Status().Serving }) }) {
			s.fail("nobody goes on against the evidence", "an old disk serves%s", s.describe())
		}
		if len(s.old) < 3 { // One disk of three that is marked as old is a minority, and the record goes with the reboot.
			powerCycle(s.old)
		}
	}
	s.cut(false, s.Machines...)
	for _, m := range s.old { // the transport's greeting
		s.transmit(s.intact[0], m, wire.Control, &wire.Message{Roster: s.ledger.roster()}, s.now)
	}
	s.Run(4 * time.Second)
	s.check()
	s.mend()
}

func (s *forkStory) run() {
	s.shrinkAndGrow()
	s.goBack()
	s.written = s.write(s.intact[0], trueKey, pick(s.rand, 1, 60))
	s.fork()
	s.meet()
	s.check()
	s.mend()
}

func (s *forkStory) await(what string, done func() bool) {
	if !s.RunUntil(patience, done) {
		s.fail("progress", "still waiting for %s%s", what, s.describe())
	}
}

func (s *forkStory) awaitService(what string, machines []*Machine) {
	idle := func(m *Machine) bool { return !m.Status().Serving || m.Status().Leader == 0 }
	s.await(what, func() bool { return !slices.ContainsFunc(machines, idle) })
}

func (s *forkStory) write(m *Machine, key uint8, times int) (last uint64) {
	for range times {
		s.await("a write through "+m.name, func() bool {
			last = s.Put(m, key)
			return last != 0
		})
	}
	return last
}

func powerCycle(machines []*Machine) {
	for _, m := range machines {
		m.PowerOff()
	}
	for _, m := range machines {
		m.Start()
	}
}

// live lets the present members write and restart, and copies their disks before or after.
func (s *forkStory) live() {
	s.write(s.Members()[0], trueKey, pick(s.rand, 1, 20))
	s.copyDisks()
	for range pick(s.rand, 0, 0, 0, 0, 1, 1, 2, manyRestarts/len(s.Members())) {
		powerCycle(s.Members())
		s.awaitService("a restart", s.Members())
		s.write(s.Members()[0], trueKey, 1)
	}
}

func (s *forkStory) copyDisks() {
	var p past
	for _, id := range members.Voters(s.ledger.roster()) {
		m := s.machine(id)
		p.voters, p.disks = append(p.voters, m), append(p.disks, m.Disk.Clone())
	}
	s.pasts = append(s.pasts, p)
}

func (s *forkStory) shrink() {
	m := pick(s.rand, s.Members()...)
	s.Remove(m, func(error) {})
	s.await("a removal", s.settled)
}

func (s *forkStory) spare() *Machine { return s.machine(0) }

func (s *forkStory) grow() {
	m := s.spare()
	s.Add(m, false, func(error) {})
	s.await("an addition", func() bool { return s.operator.open == 0 })
	s.copyDisks()
	m.Start()
	s.await("a promotion", s.settled)
}

// goBack cuts off a minority that once was all the voters, and gives it the disks of that time.
func (s *forkStory) goBack() {
	s.pasts = slices.DeleteFunc(s.pasts, func(p past) bool {
		removed := slices.ContainsFunc(p.voters, func(m *Machine) bool { return m.Member() == nil })
		return removed || 2*len(p.voters) >= len(s.Members())
	})
	p := pick(s.rand, s.pasts...)
	s.old = p.voters
	s.intact = slices.DeleteFunc(s.Members(), func(m *Machine) bool { return slices.Contains(s.old, m) })
	s.trace("--", "the disks of %d members go back", len(s.old))
	s.Reached[[]string{1: "one disk", "two disks", "three disks"}[len(s.old)]+" went back"]++
	s.forked, s.ledger.closed = true, true // the ledger knows only one history
	s.cut(true, s.old...)
	for i, m := range s.old {
		m.Replace(p.disks[i])
	}
}

// cut parts some machines from the intact members, or joins them again.
func (s *forkStory) cut(cut bool, machines ...*Machine) {
	for _, a := range machines {
		for _, b := range s.intact {
			s.Link(a, b).Cut, s.Link(b, a).Cut = cut, cut
		}
	}
}

// fork lets the old disks go on by themselves, if only for part of an election.
func (s *forkStory) fork() {
	if s.chance(0.3) {
		s.Reached["fork cut short"]++
		for range pick(s.rand, 0, 1, 3, 8) {
			term := s.old[0].Status().Term
			powerCycle(s.old)
			s.RunUntil(time.Second, func() bool { return s.old[0].Status().Leader != 0 && s.old[0].Status().Term > term })
			s.Run(s.upTo(2 * s.cfg.Fsync))
		}
		powerCycle(s.old)
		return
	}
	writes := pick(s.rand, 0, 1, 3, 200)
	for range pick(s.rand, 1, 1, 2, 5, manyRestarts) {
		powerCycle(s.old)
		s.awaitService("the fork", s.old)
		s.strayed = s.write(s.old[0], forkKey, writes)
		writes = min(writes, 1)
	}
	for range pick(s.rand, 0, 0, 0, 1, 2) {
		s.growFork()
	}
}

func (s *forkStory) growFork() {
	m, host := s.spare(), s.old[0]
	before := len(host.process.roster.Members)
	s.cut(true, m)
	s.addThrough(host, m)
	s.await("an addition to the fork", func() bool { return len(host.process.roster.Members) > before })
	m.invited = host.process.roster
	m.id = m.invited.Members[before].Id
	m.Start()
	s.await("a promotion in the fork", func() bool { return !members.Find(host.process.roster, m.id).Learner })
	s.strayed = s.write(host, forkKey, 1)
	s.Reached["fork grew"]++
}

// meet heals the cut, perhaps just as one side restarts or stalls.
func (s *forkStory) meet() {
	s.trace("--", "the two sides meet")
	s.cut(false, s.Machines...)
	switch s.rand.IntN(5) {
	case 0:
		powerCycle(s.old)
	case 1:
		for _, m := range s.intact {
			m.Pause(s.upTo(2 * time.Second))
		}
	case 2:
		// An election now takes every member, so the majority must wait for the operator, and lose nothing meanwhile.
		s.Reached["majority restarted"]++
		powerCycle(s.intact)
		s.intact = nil
	}
	s.Run(4 * time.Second)
}

func (s *forkStory) check() {
	s.requireTrueHistory(s.intact)
	for _, m := range s.old {
		switch status := m.Status(); {
		case !status.Serving && strings.Contains(status.Waiting, "aside"):
			s.Reached["fork stopped"]++
		case s.strayed != 0:
			s.fail("one history", "%s has writes of its own, and has not stopped to say so%s", m.name, s.describe())
		default:
			s.Reached["old disk caught up"]++
		}
	}
}

func (s *forkStory) requireTrueHistory(machines []*Machine) {
	s.awaitService("the members to serve", machines)
	for _, m := range machines {
		kept, _ := s.Get(m, trueKey)
		taken, answered := s.Get(m, forkKey)
		if kept != s.written || taken != 0 || !answered {
			s.fail("an intact majority is never overwritten", "%s has %d in place of %d, and %d from the fork%s", m.name, kept, s.written, taken, s.describe())
		}
	}
}

// mend does as the stopped members advise.
func (s *forkStory) mend() {
	for _, m := range s.Machines {
		if m.Member() == nil {
			m.PowerOff()
		} else if slices.Contains(s.old, m) && strings.Contains(m.Status().Waiting, "aside") {
			m.Replace(vfs.NewMem())
			m.invited = s.ledger.roster()
			m.StartAfter(restartAfter)
		}
	}
	s.requireTrueHistory(s.Members())
}
