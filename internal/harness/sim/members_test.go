package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

var rareChanges = []string{
	"OP_MEMBER_ADD done", "OP_MEMBER_PROMOTE done", "OP_MEMBER_REMOVE done", "even number of voters", "odd number of voters",
	"OP_MEMBER_REMOVE refused: etcdserver: unhealthy cluster",
	"OP_MEMBER_PROMOTE refused: etcdserver: can only promote a learner member which is in sync with leader",
	"a lost disk skipped rosters", "disk wiped", "disk rolled back", "unanimous vote asked", "log reset to copied state",
	"replacing the leader, resource=disk", "replacing the leader, resource=",
}

func TestSeedsWithChangingMembers(t *testing.T) {
	testSeeds(t, SeedWithChanges, seedsToRun(50), rareChanges)
}

// This seed found B2101. Any change of timing may take it elsewhere, so rejoin has a test too.
func TestADiskThatWasRebuiltElsewhereIsNotTakenForAnOldOne(t *testing.T) {
	if v := SeedWithChanges(274602740161722, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}

// answer runs until the operator's request is answered.
func answer(t *testing.T, c *Cluster, ask func(done func(error))) (err error) {
	t.Helper()
	answered := false
	ask(func(e error) { err, answered = e, true })
	within(t, c, 10*time.Second, "the operator's request", func() bool { return answered })
	return err
}

func add(t *testing.T, c *Cluster, m *Machine, learner bool) {
	t.Helper()
	if err := answer(t, c, func(done func(error)) { c.Add(m, learner, done) }); err != nil {
		t.Fatal(err)
	}
}

func replace(t *testing.T, c *Cluster, old, next *Machine) {
	t.Helper()
	add(t, c, next, false)
	next.Start()
	within(t, c, 5*time.Second, "the promotion", func() bool { return !next.Member().Learner })
	if err := answer(t, c, func(done func(error)) { c.Remove(old, done) }); err != nil {
		t.Fatal(err)
	}
}

func setCut(c *Cluster, cut bool, side ...*Machine) {
	for _, m := range side {
		for _, l := range c.Links(m) {
			l.Cut = cut
		}
	}
	for _, from := range side {
		for _, to := range side {
			c.Link(from, to).Cut = false
		}
	}
}

func TestAnOldDiskAndTwoFormerMembersElectNobody(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 2})
	stays, first, second, newer := c.Machines[0], c.Machines[1], c.Machines[2], c.Machines[3:]
	c.Put(stays, 1)
	old := stays.Disk.Clone()
	for i, m := range []*Machine{first, second} {
		m.PowerOff() // so that it never hears of its removal
		c.Run(2 * time.Second)
		replace(t, c, m, newer[i])
	}
	written := c.Put(stays, 1)

	setCut(c, true, stays, first, second)
	stays.Replace(old)
	for _, m := range c.Machines[:3] {
		m.Start()
	}
	c.Run(10 * time.Second)
	for _, m := range c.Machines[:3] {
		if s := m.Status(); s.Serving || s.Leader != 0 {
			t.Fatalf("all three founders are running, and %s takes that for the cluster%s", m.name, c.describe())
		}
	}
	if c.Put(newer[0], 2) == 0 {
		t.Errorf("the new members do not carry on%s", c.describe())
	}

	setCut(c, false, stays, first, second)
	healed := c.now
	within(t, c, 5*time.Second, "the return of the old disk", c.Whole)
	if got, _ := c.Get(stays, 1); got != written {
		t.Errorf("read %d, want %d", got, written)
	}
	// A former member is told in answer to its own next probe.
	told := func(m *Machine) bool { return strings.Contains(m.Status().Waiting, "has been removed") }
	within(t, c, healed+c.cfg.Limits.IdleProbeEvery+10*ms-c.now, "the news of the removal", func() bool { return told(first) && told(second) })
	c.Finish()
}

func TestAPowerCutWaitsForNoLearnerAndNoFormerMember(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 2})
	replace(t, c, c.Machines[0], c.Machines[3])
	add(t, c, c.Machines[4], false) // and never started
	for _, m := range c.Machines {
		m.PowerOff()
	}
	for _, m := range c.Machines[1:4] {
		m.Start()
	}
	within(t, c, 5*time.Second, "the election", func() bool { return c.Machines[3].Status().Serving })
	c.Machines[4].Start()
	c.Finish()
}

func TestNeitherALearnerNorARemovalStandsInForAQuorum(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 1})
	leader, learner := c.Leader(), c.Machines[3]
	others := followers(c)
	add(t, c, learner, true)
	if err := answer(t, c, func(done func(error)) { c.Promote(learner, done) }); !errors.Is(err, rpctypes.ErrGRPCLearnerNotReady) {
		t.Errorf("promoting a learner that has not started: %v", err)
	}
	learner.Start()
	within(t, c, 2*time.Second, "the learner's catch-up", c.Whole)

	others[0].Kill()
	c.Run(time.Second)
	if err := answer(t, c, func(done func(error)) { c.Remove(others[1], done) }); !errors.Is(err, rpctypes.ErrGRPCUnhealthy) {
		t.Errorf("removing one of the two working voters: %v", err)
	}
	others[1].Pause(5 * time.Second)
	if c.Put(leader, 1) != 0 || !learner.Member().Learner {
		t.Error("the leader and a learner committed a write")
	}
	others[0].Start()
	c.Finish()
}

func TestEveryMemberIsReplacedUnderLoadUnnoticed(t *testing.T) {
	c := founded(t, Config{Spares: 5, Load: Load{Every: ms, MaxOutstanding: 1000, ValueBytes: 64, Stock: 0.3, HedgeAfter: 10 * ms, FollowsMembers: true}})
	for _, next := range c.Machines[5:] {
		replace(t, c, c.Leader(), next)
		c.Run(200 * ms)
	}
	c.Finish()
	for _, op := range c.clients.history {
		// A refusal sends a stock client elsewhere, which those simulated here do not follow up.
		if op.Outcome == checker.Unknown || op.Done-op.Sent > 500*ms {
			t.Fatalf("%v", &op)
		}
	}
}

func TestTheLastVoterServesThoughTheLeaderGoesOffAtItsRemoval(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Spares: 1})
	leader, last := c.Machines[0], c.Machines[1]
	add(t, c, last, false)
	last.Start()
	within(t, c, 5*time.Second, "the promotion", func() bool { return !last.Member().Learner })
	want := mustPut(t, c, leader, 1)

	// It goes off as soon as it knows, and what it had sent is lost.
	removed := func() bool {
		return leader.process == nil || strings.Contains(leader.Status().Waiting, "has been removed")
	}
	c.overhear = func(from, _ *Machine, m *wire.Message) {
		if from == leader && removed() {
			m.Reset()
		}
	}
	c.Link(leader, last).Delay = 20 * ms
	c.Remove(leader, func(error) {})
	within(t, c, 10*time.Second, "the removal", removed)
	leader.PowerOff()
	c.Run(3 * time.Second)
	if got, _ := c.Get(last, 1); got != want {
		t.Errorf("read %d, want %d%s", got, want, c.describe())
	}
}
