package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// maxOpenRequests lets the operator's requests race with each other.
const maxOpenRequests = 3

// An operator changes the members, through native clients.
type operator struct {
	open, removals int // requests not yet answered
}

// Members returns the machines in the latest committed roster.
func (c *Cluster) Members() []*Machine {
	if len(c.ledger.rosters) == 1 {
		return c.Machines[:c.cfg.Replicas]
	}
	return slices.DeleteFunc(slices.Clone(c.Machines[:len(c.Machines)-c.cfg.Doubles]), func(m *Machine) bool { return m.Member() == nil })
}

// Member is what the latest committed roster says of m, or nil.
func (m *Machine) Member() *wire.Member { return members.Find(m.c.ledger.roster(), m.id) }

// machine returns nil only for an ID that has been tampered with.
func (c *Cluster) machine(id uint64) *Machine {
	for _, m := range c.Machines {
		if m.id == id {
			return m
		}
	}
	return nil
}

func (m *Machine) peerURL() string { return "http://" + m.name + ":2380" }

// firstRoster is what package node gives a replica: a founder's original flags, or else the
// greeting that an empty folder waits for, or else nothing.
func (m *Machine) firstRoster(from datadir.Recovered) *wire.Roster {
	switch {
	case m.invited == nil:
		return m.c.founders
	case from.State.Term == 0 && m.c.chance(0.5):
		return m.invited
	}
	return nil
}

// greet does what the transport does when it refuses a caller who is no peer: it tells it the roster.
func (p *process) greet(from uint64, m *wire.Message) {
	if m.Report != nil && m.Report.RosterVersion < p.roster.GetVersion() && (members.Find(p.roster, from) == nil || members.Find(p.roster, p.id) == nil) {
		p.c.transmit(p.Machine, p.c.machine(from), wire.Control, &wire.Message{Roster: p.roster}, p.c.now)
	}
}

// Add asks for a spare to be made a member, and tells done of the answer. It does not start it.
func (c *Cluster) Add(m *Machine, learner bool, done func(error)) {
	c.ask(api.Op_OP_MEMBER_ADD, &pb.MemberAddRequest{PeerURLs: []string{m.peerURL()}, IsLearner: learner}, done)
}

// addThrough is like Add, but asks one replica, once, and ignores the answer.
func (c *Cluster) addThrough(host, m *Machine) {
	p, add := host.process, command(api.Op_OP_MEMBER_ADD, &pb.MemberAddRequest{PeerURLs: []string{m.peerURL()}})
	p.post(input{do: func(now time.Duration) { p.submit(add, store.Write, false, now, func(service.Answer) {}) }})
}

// Promote asks for a learner to be given its vote.
func (c *Cluster) Promote(m *Machine, done func(error)) {
	c.ask(api.Op_OP_MEMBER_PROMOTE, &pb.MemberPromoteRequest{ID: m.id}, done)
}

// Remove asks for a member to be removed. It does not stop it.
func (c *Cluster) Remove(m *Machine, done func(error)) {
	c.operator.removals++
	c.ask(api.Op_OP_MEMBER_REMOVE, &pb.MemberRemoveRequest{ID: m.id}, func(err error) {
		if c.operator.removals--; err == nil && m.Member() != nil {
			c.fail("membership", "%s is still a member after its removal", m.name)
		}
		done(err)
	})
}

func (c *Cluster) ask(op api.Op, body proto.Message, done func(error)) {
	c.trace("--", "the operator asks for %v %v", op, body)
	c.operator.open++
	c.clients.submit(&request{command: command(op, body), finish: func(_ *checker.Op, a service.Answer) {
		c.operator.open--
		outcome := op.String() + " done"
		if a.Err != nil {
			outcome = op.String() + " refused: " + status.Convert(a.Err).Message()
		}
		c.trace("--", "%s", outcome)
		c.Reached[outcome]++
		done(a.Err)
	}}, c.clients.trusted(), nil)
}

// settled reports whether every request is answered, every promotion made, and only members serve.
func (c *Cluster) settled() bool {
	return c.operator.open == 0 && members.UnderWay(c.ledger.roster()) == nil && c.Whole() && !slices.ContainsFunc(c.Machines, func(m *Machine) bool {
		return m.Member().GetWantsVote() || m.Member() == nil && m.Status().Serving
	})
}

// minorityLost reports whether the lost disks, with also's, are a minority of every set of voters
// that there has been, and of any that promotions and so many removals could make.
func (c *Cluster) minorityLost(also *Machine, removals int) bool {
	for i, r := range c.ledger.rosters {
		voters, lost, latest := len(members.Voters(r)), 0, i == len(c.ledger.rosters)-1
		for _, member := range r.Members {
			if m := c.machine(member.Id); (m.lost || m == also) && (latest || !member.Learner) {
				lost++
			}
		}
		if latest {
			voters -= removals
		}
		if lost > 0 && lost > (voters-1)/2 {
			return false
		}
	}
	return true
}

// removeWhileVotersAreAway pauses as many voters as the cluster can spare, and asks for the removal of another.
// A leader refuses that only after waiting 2 s for them. Random faults seldom keep just so many away for so
// long, so this comes before them, and they begin with the answer, while the voters are still away.
func (x *chaos) removeWhileVotersAreAway() {
	const noticedAfter, awayFor = 500 * time.Millisecond, 4 * time.Second
	began, voters := x.now, x.Members()
	order := x.rand.Perm(len(voters))
	for _, i := range order[1 : 1+(len(voters)-1)/2] {
		x.trace("--", "pause before a removal: %s, for %v", voters[i].name, awayFor)
		voters[i].Pause(awayFor)
	}
	x.Run(noticedAfter)
	x.Remove(voters[order[0]], func(error) {})
	x.RunUntil(awayFor-noticedAfter, func() bool { return x.operator.open == 0 })
	x.end += x.now - began // the random faults get all of their time
}

// changeMembers makes a request about every so often until the faults end, and keeps at least so many voters.
func (x *chaos) changeMembers(every time.Duration, fewest int) {
	if x.now >= x.end {
		return
	}
	x.After(x.gap(every), func() { x.changeMembers(every, fewest) })
	if x.operator.open >= maxOpenRequests {
		return
	}
	target, voters := pick(x.rand, x.Members()...), len(members.Voters(x.ledger.roster()))
	if leader := x.Leader(); leader != nil && x.chance(0.3) {
		target = leader
	}
	spare := slices.IndexFunc(x.Machines, func(m *Machine) bool { return m.id == 0 && !m.wanted })
	switch n := x.rand.IntN(10); {
	case n < 4 && spare >= 0:
		m := x.Machines[spare]
		m.wanted = true
		x.Add(m, x.chance(0.3), func(err error) {
			if m.wanted = err == nil; m.wanted {
				m.StartAfter(x.upTo(pick(x.rand, 10*time.Millisecond, time.Second)))
			}
		})
	case n < 7 && voters-x.operator.removals > fewest && x.minorityLost(nil, x.operator.removals+1):
		x.Remove(target, func(error) {})
	case target.Member().GetLearner() || n == 9:
		x.Promote(target, func(error) {})
	}
}

func (l *ledger) roster() *wire.Roster { return l.rosters[len(l.rosters)-1] }

// majority reports whether most voters are such, in the latest roster or in the one before,
// by which a leader goes on counting until it has applied the change.
func (l *ledger) majority(such func(*Machine) bool) bool {
	return slices.ContainsFunc(l.rosters[max(0, len(l.rosters)-2):], func(r *wire.Roster) bool {
		balance := 0
		for _, m := range r.Members {
			switch host := l.c.machine(m.Id); {
			case m.Learner:
			case such(host), host.double != nil && such(host.double):
				balance++
			default:
				balance--
			}
		}
		return balance > 0
	})
}

// noteRoster checks a newly committed roster against the last, and gives a new member's machine its ID.
func (l *ledger) noteRoster(next *wire.Roster) {
	before := l.roster()
	if next == nil || next == before {
		return
	}
	was, is, changed := members.Voters(before), members.Voters(next), 0
	for _, id := range slices.Concat(was, is) {
		if slices.Contains(was, id) != slices.Contains(is, id) {
			changed++
		}
	}
	if changed > 1 || next.Version != before.Version+1 {
		l.c.fail("one change at a time", "the roster went from %v to %v", before, next)
	}
	for _, member := range next.Members {
		if members.Find(before, member.Id) != nil {
			continue
		}
		i := slices.IndexFunc(l.c.Machines, func(m *Machine) bool { return m.id == 0 && slices.Contains(member.PeerUrls, m.peerURL()) })
		if i < 0 || !member.Learner {
			l.c.fail("membership", "%v was added twice, or with a vote", member)
			continue
		}
		l.c.Machines[i].id, l.c.Machines[i].invited = member.Id, next
	}
	if changed > 0 {
		l.c.Reached[[]string{"even", "odd"}[len(is)%2]+" number of voters"]++
	}
	l.c.checkVersion(before, next)
	l.c.checkSwap(before, next)
	l.rosters = append(l.rosters, next)
	l.c.noteOutage()
}

// checkRoster holds a replica to rosters that were committed, and to serving only as a member.
func (l *ledger) checkRoster(p *process) {
	w := &p.witness
	if p.roster == w.roster || p.replica == nil || p.replica.StatusChanged() {
		return
	}
	if !slices.ContainsFunc(l.rosters, func(r *wire.Roster) bool { return proto.Equal(r, p.roster) }) {
		l.c.fail("membership", "%s goes by a roster that was never committed: %v", p.name, p.roster)
	}
	if members.Find(p.roster, p.id) == nil && p.status.Serving {
		l.c.fail("membership", "%s serves, and knows that it is no member", p.name)
	}
	if w.roster != nil && p.roster.Version > w.roster.Version+1 && p.lost {
		l.c.Reached["a lost disk skipped rosters"]++
	}
	w.roster = p.roster
}
