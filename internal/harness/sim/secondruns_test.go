package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

func TestSeedsWithSecondRuns(t *testing.T) {
	testSeeds(t, SeedWithSecondRuns, seedsToRun(20), []string{
		"a second run took over", "another process was let in as this member, so this one must be confirmed again",
		"report of a resumed run", "unanimous vote asked", "log reset to copied state",
	})
}

// setApart cuts some machines off from all the others, and heals every other link.
func setApart(c *Cluster, side ...*Machine) {
	c.setCuts(func(from, to *Machine) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func withSecondMachine(t *testing.T) (c *Cluster, leader, witness, first, second *Machine) {
	t.Helper()
	c = founded(t, Config{Replicas: 3, Doubles: 1, Records: true, Latency: 5 * ms})
	c.Run(time.Second)
	s := seats(c)
	s[2].pairWith(c.doubles()[0])
	return c, s[0], s[1], s[2], s[2].double
}

func requireOneMajority(t *testing.T, c *Cluster, witness, first *Machine) {
	t.Helper()
	setApart(c, witness, first)
	mustPut(t, c, first.double, 1)
	if c.RunUntil(5*time.Second, func() bool { return c.Leader() == witness || c.Leader() == first }) || c.Put(witness, 0) != 0 {
		t.Fatalf("both sides have a majority%s", c.describe())
	}
}

func TestAResumedRunIsOustedOnceASecondIsLetIn(t *testing.T) {
	c, leader, witness, first, second := withSecondMachine(t)
	killAll(witness, first)
	first.Start()
	within(t, c, 5*time.Second, "resuming", func() bool { return first.process.witness.resumed })
	setApart(c, first)
	startAll(witness, second)
	within(t, c, 10*time.Second, "the move", serve(leader, witness, second))
	requireOneMajority(t, c, witness, first)
}

// A follower's acknowledgement commits the entry before the follower can know that.
func TestAWitnessThatMissedTheCommitOustsTheFirstRun(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, leader, witness, first, second := withSecondMachine(t)
		setApart(c, first)
		c.Link(second, witness).Cut, c.Link(witness, second).Cut = true, true
		c.overhear = func(_, to *Machine, m *wire.Message) {
			for _, logged := range m.Raft.GetEntries() {
				if e := new(wire.Entry); to == witness && e.UnmarshalVTUnsafe(logged.Data) == nil && e.Rejoins != nil {
					c.Link(leader, witness).Cut = true
				}
			}
		}
		second.Start()
		within(t, c, 5*time.Second, "the move", serve(second))
		if restarts {
			witness.Kill()
			witness.Start()
		}
		requireOneMajority(t, c, witness, first)
	}
}

// The leader could commit no entry that lets the stray in, so it must not shut out the run that it needs.
func TestAStrayBesideABareMajorityOustsNobody(t *testing.T) {
	c, leader, witness, first, stray := withSecondMachine(t)
	witness.Kill()
	c.Run(time.Second)
	setApart(c, first)
	stray.Start()
	c.Run(3 * time.Second)
	setApart(c)
	within(t, c, 5*time.Second, "a write", func() bool { return c.Put(leader, 0) != 0 })
}

// Such a floor comes from another history, or from a campaign that its voters have forgotten.
func TestAFloorAheadOfTheTermShutsNobodyOut(t *testing.T) {
	for seat := range 3 {
		c, _, _, member, _ := withSecondMachine(t)
		s := seats(c)
		floors := &wire.RejoinMarks{List: []*wire.RejoinMark{{Member: member.id, At: &wire.Mark{Term: 1000, Incarnation: 1}}}}
		s[seat].process.post(input{from: s[(seat+1)%3].id, message: &wire.Message{RejoinMarks: floors}})
		c.Run(time.Second)
		within(t, c, 5*time.Second, "a write", func() bool { return c.Whole() && c.Put(member, 0) != 0 })
	}
}

// The first run led, so its log ends in entries that were replaced. The ledger fails the test if it applies one.
func TestAHeartbeatForTheSecondRunCommitsNothingAtTheFirst(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Doubles: 1, Records: true})
	first, second := c.Leader(), c.doubles()[0]
	c.Run(time.Second)
	first.pairWith(second)
	setApart(c, first)
	for range 100 {
		offer(c, first, service.Call{Command: putOf(0, 1)})
		c.Run(5 * ms)
	}
	applied := first.Status().Applied
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	c.Run(time.Second)
	c.setCuts(func(from, to *Machine) bool { return from == first || to == second })
	if c.Run(time.Second); first.Status().Applied != applied {
		t.Errorf("the first run went on from %d%s", applied, c.describe())
	}
}

func TestARunThatTrustedItsDiskIsOustedToo(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Doubles: 1, Records: true, TrustDisk: true})
	witness, first := seats(c)[1], seats(c)[2]
	first.Kill()
	first.Start()
	c.Run(time.Second)
	first.pairWith(c.doubles()[0])
	setApart(c, first)
	first.double.Start()
	within(t, c, 5*time.Second, "the move", serve(first.double))
	requireOneMajority(t, c, witness, first)
}

func TestTheVotersInAFailedRiskHearTheOneThatWentOnWithoutThem(t *testing.T) {
	c, candidate, stay, away := awaitOperator(t, 5)
	term := stay[0].Status().Term
	c.overhear = func(from, _ *Machine, _ *wire.Message) {
		if from == candidate && candidate.Status().Term > term+1000 {
			setApart(c, candidate, stay[0])
		}
	}
	candidate.Fsync = 50 * ms // so that its requests leave after that
	if err := candidate.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 5*time.Second, "one vote", func() bool { return stay[0].Status().Term > term+1000 })
	c.overhear = nil
	startAll(away...)
	within(t, c, 5*time.Second, "going on", serve(stay[1], away[0], away[1]))
	setApart(c)
	within(t, c, 10*time.Second, "their return", c.Whole)
}

func TestAFloorOfAFailedRiskErasesNoneOfThisEra(t *testing.T) {
	c, leader, witness, first, second := withSecondMachine(t)
	setApart(c, first)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(second))
	c.Run(time.Second)
	floors := &wire.RejoinMarks{List: []*wire.RejoinMark{{Member: first.id, At: &wire.Mark{Term: lineage.NextEpoch(0, c.rand), Incarnation: 1}}}}
	witness.process.post(input{from: leader.id, message: &wire.Message{RejoinMarks: floors}})
	c.Run(time.Second)
	requireOneMajority(t, c, witness, first)
}

func TestAHealStopsNoClusterThatAStrayKeptGoing(t *testing.T) {
	c, leader, witness, rightful, stray := withSecondMachine(t)
	setApart(c, rightful)
	stray.Start()
	within(t, c, 5*time.Second, "letting the stray in", serve(stray))
	witness.Kill()
	mustPut(t, c, leader, 1)
	setApart(c)
	c.Run(10 * time.Second)
	var err error
	if c.Put(leader, 1) == 0 {
		err = errors.New(leader.Status().Waiting)
	}
	knownbug.Expect(t, "B1248", "waiting for "+witness.name, err)
	witness.Start()
	within(t, c, 5*time.Second, "the third's return", c.Whole)
}

// This seed found B1251.
func TestARunThatIsOustedAmidAReplacementDoesNotLead(t *testing.T) {
	if v := SeedWithSecondRuns(609, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}
