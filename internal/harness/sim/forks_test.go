package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

var rareForks = []string{
	"one disk went back", "two disks went back", "three disks went back", "OP_MEMBER_REMOVE done",
	"fork cut short", "fork grew", "fork stopped", "old disk caught up", "majority restarted",
}

func TestSeedsWithForks(t *testing.T) { testSeeds(t, SeedWithForks, seedsToRun(20), rareForks) }

func TestSeedsWithEvidenceOfALaterCluster(t *testing.T) {
	testSeeds(t, SeedWithEvidence, max(seedsToRun(10)/4, 1), []string{
		"one disk went back", "two disks went back", "three disks went back", "a record is the evidence", "flags are the evidence", "old disk caught up",
	})
}

func TestAnOldDiskRemembersThatItWasCalled(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2})}
	s.write(s.Machines[0], trueKey, 2)
	old := cloneDisks(s.Cluster)[0]
	s.grow()
	s.grow()
	founder := s.Machines[0]
	s.intact, s.written = s.Machines[1:], s.write(founder, trueKey, 1)
	s.cut(true, founder)
	founder.Replace(old)
	founder.Start()
	founder.process.replica.Receive(s.intact[0].id, &wire.Message{Roster: s.ledger.roster()}, founder.process.clock())
	s.Run(100 * ms)
	powerCycle(s.Machines[:1])
	s.Run(2 * time.Second)
	requireWaiting(t, founder, "waiting for a majority: r2, r3")
	if err := datadir.ForgetRoster(founder.Disk); err != nil {
		t.Fatal(err)
	}
	founder.Kill()
	founder.Start()
	s.Run(2 * time.Second)
	requireWaiting(t, founder, "found to be old")
	s.cut(false, founder)
	s.requireTrueHistory(s.Members())
}

func TestAForkThatHasStoppedStaysStoppedWhenItIsCutOffAgain(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2})}
	s.copyDisks()
	s.grow()
	s.grow()
	s.goBack()
	founder := s.old[0]
	founder.Start()
	s.awaitService("the fork", s.old)
	s.cut(false, founder)
	s.Run(time.Second)
	s.cut(true, founder)
	powerCycle(s.old)
	s.Run(2 * time.Second)
	requireWaiting(t, founder, "waiting for an operator", "found to be old")

	if err := founder.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, s.Cluster, time.Second, "going on with the fork", serve(founder))
}

// The disk is from when there were three, and a removed member tells it of the time when it was alone.
func TestAnOldDiskThatHearsItWasOnceAloneElectsNobody(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 3, Spares: 2})}
	old := cloneDisks(s.Cluster)
	s.shrink()
	s.shrink()
	last := s.Members()[0]
	s.grow()
	s.grow()
	s.intact = s.Members()[1:]
	s.written = s.write(last, trueKey, 1)
	s.cut(true, last)
	last.Replace(old[last.index])
	last.Start()
	s.Run(2 * time.Second)
	requireWaiting(t, last, "older than")
	s.cut(false, last)
	s.requireTrueHistory(s.Members())
}

func TestRestartsOfASoleMemberAreOneHistory(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 1})}
	id := s.Leader().Status().HistoryID
	for range manyRestarts {
		powerCycle(s.Members())
		s.awaitService("a restart", s.Members())
	}
	s.grow()
	for _, m := range s.Members() {
		if got := m.Status().HistoryID; got != id {
			t.Errorf("%s has the history %x, want %x", m.name, got, id)
		}
	}
}

func TestAFounderWhoseMachineStayedUpKnowsThatItsFolderWentBack(t *testing.T) {
	for _, restarts := range []int{0, manyRestarts} {
		s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2, Records: true})}
		s.write(s.Machines[0], trueKey, 2)
		founder, old := s.Machines[0], cloneDisks(s.Cluster)[0]
		s.grow()
		s.grow()
		for range restarts {
			powerCycle(s.Members())
			s.awaitService("a restart", s.Members())
		}
		isolate(s.Cluster, true, founder)
		founder.CopyBack(old)
		founder.Start()
		s.Run(2 * time.Second)
		requireWaiting(t, founder, "older copy")
	}
}

func TestALearnerThatMissedManyRestartsAndAPromotionCatchesUp(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2})}
	founder, learner, voter := s.Machines[:1], s.Machines[1], s.Machines[2]
	add(t, s.Cluster, learner, true)
	learner.Start()
	s.awaitService("the learner", s.Members())
	s.write(founder[0], trueKey, 3)
	learner.PowerOff()
	for range manyRestarts {
		powerCycle(founder)
		s.awaitService("a restart", founder)
	}
	add(t, s.Cluster, voter, false)
	voter.Start()
	s.await("the promotion", func() bool { return !voter.Member().Learner })
	s.written = s.write(founder[0], trueKey, 1)
	learner.Start()
	s.requireTrueHistory(s.Members())
}
