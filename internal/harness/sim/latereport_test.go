package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// B1890. The witness has logged the promotion, and hears no more of the swap. Its link from the standby stalls, and later
// delivers reports from before the swap. Only one voter's disk is lost, beside that of the former voter.
// The cluster runs version 4, since from version 5 on no swap ends while the witness knows so little.
func TestAStandbysLateReportElectsNoFormerVoters(t *testing.T) {
	for stall := 2 * time.Second; stall < 3*time.Second; stall += 200 * ms { // The reports must come just before a campaign.
		c := founded(t, Config{Replicas: 3, Spares: 1, OldPrograms: 4})
		standbys := c.StartStandbys(1)
		setSwaps(t, c, &api.SwapRequest{DelayMs: 2000})
		setSwaps(t, c, &api.SwapRequest{Paused: new(true)})
		leader, leaving, witness, standby := c.Leader(), followers(c)[0], followers(c)[1], standbys[0]
		for _, m := range c.Machines {
			m.Fsync = 5 * ms
		}
		c.Run(time.Second)
		oldLeader, oldLeaving := leader.Disk.Clone(), leaving.Disk.Clone()
		c.Link(standby, witness).FrozenUntil = c.Now() + stall
		c.Run(100 * ms)

		c.SetSwaps(&api.SwapRequest{From: leaving.id}, func(error) {})
		within(t, c, time.Second, "the intent", func() bool { return standby.Member().WantsVote })
		c.Run(8 * ms) // the promotion has been sent, and is not yet committed
		for _, m := range []*Machine{leader, leaving, standby} {
			c.Link(m, witness).Cut = true
		}
		c.Link(witness, standby).Cut = true
		awaitStandby(t, c, leaving)
		written := c.Put(leader, 1)

		formerVoters := []*Machine{leader, leaving, witness}
		setCut(c, true, formerVoters...)
		leader.Replace(oldLeader)
		leaving.Replace(oldLeaving)
		leader.Start()
		leaving.Start()
		requireNoLeader(t, c, []*Machine{leader, leaving}, standby.name+" was being given a vote")
		if waiting := witness.Status().Waiting; !strings.Contains(waiting, "the log has the promotion of "+standby.name) {
			t.Fatalf("the witness has not logged the promotion, or has applied it%s", c.describe())
		}

		setCut(c, false, formerVoters...)
		within(t, c, 5*time.Second, "their return", c.Whole)
		if got, _ := c.Get(witness, 1); written == 0 || got != written {
			t.Errorf("after a stall of %v: read %d, want %d", stall, got, written)
		}
		c.Finish()
	}
}

// beforePromotion returns a cluster of an even number of voters, which are listed with the leader first, and a learner that is in step.
func beforePromotion(t *testing.T, size int) (s *forkStory, voters []*Machine, newcomer *Machine) {
	s = &forkStory{Cluster: founded(t, Config{Replicas: size - 1, Spares: 2})}
	s.grow()
	s.Run(time.Second)
	voters, newcomer = append([]*Machine{s.Leader()}, followers(s.Cluster)[:size-1]...), s.Machines[size]
	for _, m := range voters {
		m.Fsync = 10 * ms
	}
	add(t, s.Cluster, newcomer, true)
	newcomer.Start()
	s.Run(time.Second)
	return s, voters, newcomer
}

// keepDisks returns a function that restarts the machines with the disks that they have now.
func keepDisks(machines []*Machine) (goBack func()) {
	var disks []*vfs.Mem
	for _, m := range machines {
		disks = append(disks, m.Disk.Clone())
	}
	return func() {
		for i, m := range machines {
			m.Replace(disks[i])
		}
		startAll(machines...)
	}
}

// B1891. As in TestALoggedPromotionSpeaksAgainstAnOldDisk, but the witness keeps running, and its link from the newcomer stalls.
func TestALearnersLateReportElectsNoEarlierVoters(t *testing.T) {
	for _, size := range []int{2, 4} {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			for stall := 3 * time.Second; stall < 4*time.Second; stall += 200 * ms {
				s, voters, newcomer := beforePromotion(t, size)
				leader, lost, witness, ignorant := voters[0], voters[:size/2], voters[size/2], voters[size/2+1:]
				goBack := keepDisks(lost)
				s.Link(newcomer, witness).FrozenUntil = s.Now() + stall
				s.Run(100 * ms)

				setCut(s.Cluster, true, ignorant...)
				s.Promote(newcomer, func(error) {})
				s.Run(8 * ms) // the promotion has been sent, and is not yet committed
				setCut(s.Cluster, true, witness)
				s.Link(witness, leader).Cut = false
				s.await("the promotion", func() bool { return len(members.Voters(leader.process.roster)) > size })
				s.written = s.write(leader, trueKey, 1)
				setCut(s.Cluster, true, voters...)
				s.stopChecking()
				goBack()
				s.Run(2500 * ms)
				requireWaiting(t, leader, "the promotion of "+newcomer.name)
				s.Run(2 * time.Second)
				if got, answered := s.Get(witness, trueKey); answered {
					t.Fatalf("after a stall of %v: read %d without the newcomer, which has %d", stall, got, s.written)
				}

				setCut(s.Cluster, false, voters...)
				s.requireTrueHistory(s.Machines)
			}
		})
	}
}

// B1940. A write follows the promotion, and the newcomer never hears that either is committed. It may fail, but must not be lost.
func TestNoWriteRestsOnANewcomerThatKnowsNothingOfItsVote(t *testing.T) {
	for _, size := range []int{2, 4} {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			s, voters, newcomer := beforePromotion(t, size)
			leader, lost, witness, ignorant := voters[0], voters[:size/2], voters[size/2], voters[size/2+1:]
			witness.Fsync = 40 * ms
			goBack := keepDisks(lost)

			setCut(s.Cluster, true, ignorant...)
			s.Promote(newcomer, func(error) {})
			s.Run(8 * ms) // the promotion has been sent, and is not yet committed
			setCut(s.Cluster, true, witness)
			s.Link(witness, leader).Cut = false
			s.After(20*ms, func() {
				for _, m := range voters {
					s.Link(m, newcomer).Cut = true
				}
			})
			written := s.Put(leader, trueKey)
			if len(members.Voters(leader.process.roster)) == size || len(members.Voters(newcomer.process.roster)) > size {
				t.Fatalf("the leader should know of the promotion, and the newcomer not%s", s.describe())
			}
			s.stopChecking()
			goBack()
			setCut(s.Cluster, false, voters...)
			setCut(s.Cluster, false, newcomer)
			s.awaitService("their return", s.Machines)
			if got, answered := s.Get(witness, trueKey); !answered || written != 0 && got != written {
				t.Errorf("read %d, want %d%s", got, written, s.describe())
			}
		})
	}
}

// The newcomer's disk is the fastest, so it would have the best log if it were sent all that the voters are.
func TestAPowerCutAmidAPromotionNeedsNoOperator(t *testing.T) {
	for after := 4 * ms; after < 30*ms; after += 3 * ms {
		s, voters, newcomer := beforePromotion(t, 2)
		s.Promote(newcomer, func(error) {})
		s.After(after, func() { powerCycle(s.Machines) })
		s.Run(2 * ms)
		s.Put(voters[0], trueKey)
		s.Run(after)
		s.awaitService(fmt.Sprint("a return from a power cut after ", after), s.Machines)
	}
}

func TestTwoVotersElectBesideALearnerThatNeverStarts(t *testing.T) {
	c := founded(t, Config{Replicas: 2, Spares: 1})
	voters := c.Machines[:2]
	add(t, c, c.Machines[2], false)
	written := mustPut(t, c, voters[0], trueKey)
	powerCycle(voters)
	(&forkStory{Cluster: c, written: written}).requireTrueHistory(voters)
}
