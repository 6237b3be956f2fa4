package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestAnEmptiedMembersRecordSpeaksAgainstOldDisks(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Records: true})
	c.Run(time.Second)
	s, old := seats(c), cloneDisks(c)
	s[2].Kill()
	mustPut(t, c, s[0], 1)
	c.Run(time.Second)
	s[0].CopyBack(vfs.NewMem())
	s[1].Replace(old[s[1].index])
	startAll(s...)
	c.Run(3 * time.Second)
	requireWaiting(t, s[2], "no voter present has")
}

func TestAnOldDiskIsMarkedThoughTheOtherIsDown(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 4, Records: true})}
	s.grow()
	s.Run(time.Second)
	old := cloneDisks(s.Cluster)
	for range 3 {
		s.grow()
	}
	s.Run(time.Second)
	killAll(s.Machines...)
	for _, m := range s.Machines[:2] {
		m.CopyBack(old[m.index])
		m.Start()
		s.Run(time.Second)
		m.PowerOff()
	}
	startAll(s.Machines[:2]...)
	s.Run(3 * time.Second)
	requireWaiting(t, s.Machines[0], "found to be old")
}

func TestATrialsFolderDoesNotServeBesideTheClustersRecord(t *testing.T) {
	trial := founded(t, Config{Seed: 2, Replicas: 1})
	trial.Run(time.Second)
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2, Records: true})}
	s.grow()
	s.grow()
	killAll(s.Machines...)
	s.stopChecking() // the ledger knows only one history
	s.Machines[0].CopyBack(cloneDisks(trial)[0])
	s.Machines[0].Start()
	s.Run(3 * time.Second)
	requireWaiting(t, s.Machines[0], "not of the cluster")
}

func TestASoleVoterHeedsALearnerThatIsAhead(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Spares: 1})
	voter, learner := c.Machines[0], c.Machines[1]
	add(t, c, learner, true)
	learner.Start()
	c.Run(2 * time.Second)
	old := cloneDisks(c)[0]
	mustPut(t, c, voter, 1)
	c.Run(time.Second)
	voter.Replace(old)
	voter.listenFirst = 200 * ms
	voter.Start()
	c.Run(3 * time.Second)
	requireWaiting(t, voter, "a learner has writes")
}

// formerVoters grows three to five while the third is down. It returns with the three down, and old disks in the first two.
func formerVoters(t *testing.T) (s *forkStory, former []*Machine) {
	s = &forkStory{Cluster: founded(t, Config{Replicas: 3, Spares: 2})}
	s.Run(time.Second)
	old, former := cloneDisks(s.Cluster), s.Machines[:3]
	former[2].Kill()
	s.write(former[0], trueKey, 1)
	for _, m := range s.Machines[3:] {
		add(t, s.Cluster, m, false)
		m.Start()
		s.await("a promotion", func() bool { return !m.Member().Learner })
	}
	s.written = s.write(former[0], trueKey, 1)
	s.Run(time.Second)
	killAll(former[0], former[1], s.Machines[4])
	s.stopChecking()
	for i, m := range former[:2] {
		m.Replace(old[i])
	}
	return s, former
}

func nameInFlags(m *Machine, named ...*Machine) {
	for _, other := range named {
		if other != m {
			m.named = append(m.named, &wire.Member{Name: other.name})
		}
	}
}

func TestThreeFormerVotersRememberThatTheyWereCalled(t *testing.T) {
	for name, called := range map[string][]int{"both old disks": {0, 1}, "one old disk": {0}, "the one that was away": {2}} {
		t.Run(name, func(t *testing.T) {
			s, former := formerVoters(t)
			for _, i := range called {
				former[i].Start()
				s.Run(2 * time.Second)
				requireWaiting(t, former[i], "r5")
				former[i].PowerOff()
			}
			killAll(s.Machines...)
			startAll(former...)
			s.Run(3 * time.Second)
			for _, m := range former {
				requireWaiting(t, m, "r4, r5")
			}
			startAll(s.Machines...)
			s.requireTrueHistory(s.Machines)
		})
	}
}

func TestThreeFormerVotersHeedFlagsThatNameFive(t *testing.T) {
	s, former := formerVoters(t)
	nameInFlags(former[0], s.Machines...)
	killAll(s.Machines...)
	startAll(former...)
	s.Run(3 * time.Second)
	requireWaiting(t, former[2], "names r4, r5")
	startAll(s.Machines...)
	s.requireTrueHistory(s.Machines)
}

func TestFlagsEditedAheadOfAGrowthStopNoRestart(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 2, Records: true})
	voters := c.Machines[:3]
	c.Run(time.Second)
	for _, m := range voters {
		nameInFlags(m, c.Machines[:4]...)
	}
	powerCycle(voters)
	within(t, c, 3*time.Second, "a reboot with a fourth in the flags", serve(voters...))
	c.Run(time.Second)
	for _, m := range voters {
		nameInFlags(m, c.Machines[4])
	}
	killAll(voters...)
	startAll(voters[:2]...)
	within(t, c, 3*time.Second, "a restart with a fifth in the flags", serve(voters[:2]...))
}

func TestALoggedPromotionSpeaksAgainstAnOldDisk(t *testing.T) {
	s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2})}
	s.grow()
	s.Run(time.Second)
	leader, follower, newcomer := s.Machines[0], s.Machines[1], s.Machines[2]
	follower.Fsync *= 3
	add(t, s.Cluster, newcomer, false)
	s.Run(time.Second)
	old := cloneDisks(s.Cluster)[0]
	newcomer.Start()
	s.await("the promotion", func() bool { return len(members.Voters(follower.process.roster)) == 3 })
	follower.PowerOff() // before it hears that the promotion is committed
	s.written = s.write(leader, trueKey, 1)
	newcomer.Kill()
	s.stopChecking()
	leader.Replace(old)
	startAll(leader, follower)
	s.Run(3 * time.Second)
	requireWaiting(t, leader, "the promotion of r3")
	newcomer.Start()
	s.requireTrueHistory(s.Machines)
}
