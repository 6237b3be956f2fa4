package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// B1890. The witness has logged the promotion, and hears no more of the swap. Its link from the standby stalls, and later
// delivers reports from before the swap. Only one voter's disk is lost, beside that of the former voter.
func TestAStandbysLateReportElectsNoFormerVoters(t *testing.T) {
	for stall := 2 * time.Second; stall < 3*time.Second; stall += 200 * ms { // The reports must come just before a campaign.
		c, standbys := withStandbys(t, 3, 1)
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

// As in TestALoggedPromotionSpeaksAgainstAnOldDisk, but the follower keeps running, and its link from the newcomer stalls.
func TestALearnersLateReportElectsNoEarlierVoters(t *testing.T) {
	var elected error
	for stall := 3 * time.Second; stall < 4*time.Second && elected == nil; stall += 200 * ms {
		s := &forkStory{Cluster: founded(t, Config{Replicas: 1, Spares: 2})}
		s.grow()
		s.Run(time.Second)
		leader, follower, newcomer := s.Machines[0], s.Machines[1], s.Machines[2]
		leader.Fsync, follower.Fsync = 10*ms, 10*ms
		add(t, s.Cluster, newcomer, true)
		newcomer.Start()
		s.Run(time.Second)
		old := leader.Disk.Clone()
		s.Link(newcomer, follower).FrozenUntil = s.Now() + stall
		s.Run(100 * ms)

		s.Promote(newcomer, func(error) {})
		s.Run(8 * ms) // the promotion has been sent, and is not yet committed
		setCut(s.Cluster, true, follower)
		s.Link(follower, leader).Cut = false
		s.await("the promotion", func() bool { return len(members.Voters(leader.process.roster)) == 3 })
		written := s.Put(leader, 1)
		setCut(s.Cluster, true, newcomer)
		s.Link(leader, follower).Cut = false
		s.stopChecking()
		leader.Replace(old)
		leader.Start()
		s.Run(2500 * ms)
		requireWaiting(t, leader, "the promotion of r3")
		s.Run(2 * time.Second)
		if got, answered := s.Get(follower, 1); answered && got != written {
			elected = fmt.Errorf("after a stall of %v: read %d, want %d", stall, got, written)
		}
	}
	knownbug.Expect(t, "B1891", "read 0", elected)
}
