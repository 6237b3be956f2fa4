package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A learner answers calls, so its clients need the verdict. That takes no voter's place in the minority that may have one.
func TestASlowLearnerHasAVerdictBesideASlowVoter(t *testing.T) {
	c := founded(t, Config{Replicas: 3, Spares: 1})
	leader, voter, learner := c.Leader(), followers(c)[0], c.Machines[3]
	add(t, c, learner, true)
	repeat(c, 20*ms, func() { offer(c, leader, service.Call{Command: putOf(1, 1)}) })
	seen := func(by, of *Machine) service.Member { return by.Status().Members[of.index] }
	c.Run(3 * time.Second)
	if slow := seen(leader, learner).Slow; slow != "" {
		t.Errorf("a learner that has never run is slow: %s", slow)
	}
	learner.Start()
	c.Run(5 * time.Second)

	delayLinks(c, learner, 40*ms)
	delayLinks(c, voter, 40*ms)
	within(t, c, 3*time.Second, "both verdicts", func() bool {
		return seen(learner, learner).Lasting && seen(leader, learner).Lasting && seen(leader, voter).Lasting
	})
	delayLinks(c, learner, 0)
	delayLinks(c, voter, 0)
	within(t, c, 10*time.Second, "the end of the probation", func() bool {
		return seen(learner, learner).Slow == "" && seen(leader, learner).Slow == ""
	})
	if c.Leader() != leader {
		t.Error("the leader changed")
	}
}
