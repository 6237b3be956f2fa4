package sim

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

const returnOfTheLead = "handing over to the zone that should lead"

func TestSeedsWithNamedZones(t *testing.T) {
	seed := func(seed uint64, trace io.Writer, verbose bool) Result {
		return seedWithSwaps(seed, trace, verbose, strings.Split(strings.Repeat([]string{"abc", "abcacb", "ab"}[seed%3], 7), ""))
	}
	testSeeds(t, seed, cmp.Or(*seedCount, seedsToRun(10)/4+1), []string{returnOfTheLead, "SWAP_STATE_FINISHED"})
}

// inZones has a letter for the zone of each voter, and of each standby. The delay before a swap is 2 s.
func inZones(t *testing.T, voters, standbys string) *Cluster {
	t.Helper()
	c := founded(t, Config{Replicas: len(voters), Spares: len(standbys), Zones: strings.Split(voters+standbys, "")})
	c.StartStandbys(len(standbys))
	setSwaps(t, c, &api.SwapRequest{DelayMs: 2000})
	c.Run(3 * time.Second) // A standby that has just caught up is on probation.
	return c
}

func TestAVoteGoesToAStandbyInTheSameZone(t *testing.T) {
	c := inZones(t, "abc", "db")
	c.Machines[1].PowerOff()
	if awaitStandby(t, c, c.Machines[1]); c.Machines[4].Member().Learner {
		t.Errorf("the swaps are %v", c.Swaps())
	}
}

func TestNoSwapGivesAZoneAQuorum(t *testing.T) {
	c := inZones(t, "aabbc", "b")
	inA, inB, standby := c.Machines[0], c.Machines[2], c.Machines[5]
	const refusal = "a vote for r6 would give the zone b a quorum"
	err := answer(t, c, func(done func(error)) { c.SetSwaps(&api.SwapRequest{From: inA.id, To: standby.id}, done) })
	if err == nil || !strings.Contains(err.Error(), refusal) {
		t.Errorf("an operator's swap: %v", err)
	}
	inA.PowerOff()
	c.Run(10 * time.Second)
	if obstacle := c.Leader().process.replica.Status().SwapObstacle; len(c.Swaps().Recent) > 0 || !strings.Contains(obstacle, refusal) {
		t.Fatalf("the obstacle is %q, and the swaps are %v", obstacle, c.Swaps())
	}
	inB.Fsync = 200 * ms // The silent voter, which would go first, does not hold this one up.
	within(t, c, 10*time.Second, "the other swap", func() bool { return inB.Member().Standby })
}

func TestZonesOutlastAnUpgrade(t *testing.T) {
	zones := []string{"a", "b", "c"}
	c := founded(t, Config{Replicas: 3, OldPrograms: 3, Zones: zones})
	install(t, c, newProgram, c.Machines...)
	if err := answer(t, c, c.Finalize); err != nil {
		t.Fatal(err)
	}
	c.Run(time.Second)
	for i, m := range c.Machines {
		if got := m.Member().Zone; got != zones[i] {
			t.Errorf("r%d is in the zone %q", i+1, got)
		}
	}
	c.Machines[0].Zone = ""
	c.Machines[0].Kill()
	install(t, c, newProgram, c.Machines[0])
	within(t, c, time.Second, "the end of a zone", func() bool { return c.Machines[0].Member().Zone == "" })
}

// leadFrom names the zone of a follower as the one to lead, and returns that follower once it does.
func leadFrom(t *testing.T, c *Cluster) *Machine {
	t.Helper()
	m := followers(c)[0]
	setSwaps(t, c, &api.SwapRequest{LeaderZone: &m.Zone})
	within(t, c, 3*time.Second, "the move to the zone", func() bool { return c.Leader() == m })
	return m
}

func TestTheLeadLeavesASlowZoneAndReturnsOnceItIsWell(t *testing.T) {
	c := inZones(t, "abcde", "")
	m := leadFrom(t, c)
	m.Fsync = 50 * ms
	within(t, c, 3*time.Second, "its replacement", func() bool { return c.Leader() != nil && c.Leader() != m })
	term := c.Leader().Status().Term
	if c.Run(time.Minute); c.Leader().Status().Term != term {
		t.Fatalf("the lead moved while the zone was slow%s", c.describe())
	}
	m.Fsync = c.cfg.Fsync
	if c.Run(4 * time.Second); c.Leader() == m {
		t.Fatal("the lead returned before twice the delay")
	}
	within(t, c, 10*time.Second, "the return", func() bool { return c.Leader() == m })

	setSwaps(t, c, &api.SwapRequest{LeaderZone: new("")})
	other := followers(c)[0]
	m.MoveLeader(other)
	if c.Run(time.Minute); c.Leader() != other || members.LeaderZone(c.ledger.roster()) != "" {
		t.Errorf("the lead returned to a zone that is no longer named%s", c.describe())
	}
	c.Finish()
}

// With a fixed wait the lead would move over 100 times.
func TestTheLeadReturnsEverMoreRarelyToAZoneThatIsSlowWhenItLeads(t *testing.T) {
	t.Parallel()
	c := inZones(t, "abc", "")
	m, tenures := leadFrom(t, c), 0
	for end := c.Now() + 5*time.Minute; c.RunUntil(end-c.Now(), func() bool { return c.Leader() == m }); tenures++ {
		m.Fsync = 50 * ms
		within(t, c, 5*time.Second, "its replacement", func() bool { return c.Leader() != nil && c.Leader() != m })
		m.Fsync = c.cfg.Fsync
	}
	if t.Logf("it led %d times", tenures); tenures < 5 || tenures > 7 { // The waits are 4 s, 8 s, and so on to 128 s.
		t.Fail()
	}
}

func TestTheWaitIsShortAgainOnceTheZoneHasLedForLong(t *testing.T) {
	t.Parallel()
	c := inZones(t, "abc", "")
	m := leadFrom(t, c)
	waitAfter := func(tenure time.Duration) time.Duration {
		c.Run(tenure)
		m.MoveLeader(followers(c)[0])
		c.Run(time.Second)
		began := c.Now() - time.Second
		within(t, c, time.Minute, "the return", func() bool { return c.Leader() == m })
		return (c.Now() - began).Round(time.Second)
	}
	got := []time.Duration{waitAfter(time.Second), waitAfter(time.Second), waitAfter(10*time.Minute + time.Second)}
	if !slices.Equal(got, []time.Duration{4 * time.Second, 8 * time.Second, 2 * time.Second}) {
		t.Errorf("the waits were %v", got)
	}
}

// Each attempt holds writes up.
func TestALeaderSoonStopsInvitingAZoneThatNeverTakesOver(t *testing.T) {
	c := inZones(t, "abc", "")
	leader, m := c.Leader(), followers(c)[0]
	m.ignores = func(m *wire.Message) bool { return m.Invitation != nil }
	setSwaps(t, c, &api.SwapRequest{LeaderZone: &m.Zone})
	if c.Run(2 * time.Minute); c.Leader() != leader || c.Reached[returnOfTheLead] < 2 || c.Reached[returnOfTheLead] > 7 {
		t.Errorf("there were %d attempts%s", c.Reached[returnOfTheLead], c.describe())
	}
}

func TestAReplicaCatchesUpAndIsFedFromItsOwnZone(t *testing.T) {
	t.Parallel()
	for near := range 2 { // Without zones, one of them would not be chosen.
		f := newFeeding(t, 5, 1)
		m, donor := f.standbys[0], followers(f.Cluster)[near]
		m.Zone, donor.Zone = "a", "a"
		donor.Kill()
		install(t, f.Cluster, newProgram, donor)
		f.Run(3 * time.Second)
		fedBy := func(why string, want bool) {
			t.Helper()
			f.serve(500*ms, m)
			if f.serve(500*ms, m); slices.Equal(f.feeders(m), []*Machine{donor}) != want {
				t.Fatalf("%s: %s is in its zone, and its first feeder is %s", why, donor.name, f.feeders(m)[0].name)
			}
		}
		m.Kill()
		f.serve(500*ms, donor)
		install(t, f.Cluster, newProgram, m)
		for _, from := range f.feeders(m) {
			if n, near := f.entries[[2]*Machine{from, m}], f.entries[[2]*Machine{donor, m}]; from != donor && n > near/10 {
				t.Errorf("%s gave it %d entries, and %s in its zone %d", from.name, n, donor.name, near)
			}
		}
		f.Run(3 * time.Second)
		fedBy("at first", true)
		donor.Pause(2 * time.Second)
		fedBy("in a pause", false)
		f.Run(10 * time.Second)
		fedBy("afterwards", true)
	}
}
