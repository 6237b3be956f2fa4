package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// timeToReplace returns how long it takes until some other replica leads.
func timeToReplace(c *Cluster, leader *Machine, limit time.Duration) time.Duration {
	began := c.Now()
	c.RunUntil(limit, func() bool { return c.Leader() != nil && c.Leader() != leader })
	return c.Now() - began
}

// spendBudget causes changes of leader that do not help, until no more are made at once.
func spendBudget(t *testing.T, c *Cluster) {
	t.Helper()
	for range 6 {
		c.Leader().Pause(200 * ms)
		c.Run(300 * ms)
	}
	// Let the verdicts lapse, and the pauses stop counting as the machines' noise.
	c.Run(9 * time.Second)
	if c.Elections() != 7 {
		t.Fatalf("six pauses cost %d changes of leader", c.Elections()-1)
	}
}

func TestAFrozenLeaderIsReplacedBeforeAnyVerdict(t *testing.T) {
	for seed := range uint64(40) {
		t.Run("", func(t *testing.T) {
			cfg := busy()
			cfg.Seed, cfg.Latency = seed+1, 300*time.Microsecond
			c, _ := warm(t, cfg)
			// A follower that has paused itself must not conclude that every machine does.
			for _, m := range followers(c)[:2] {
				m.Pause(20 * ms)
				c.Run(100 * ms)
			}
			leader := c.Leader()
			leader.Pause(time.Second)
			if took := timeToReplace(c, leader, time.Second); took > 18*ms {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestAFaultThatMovesIsAnsweredAtOnceEveryTime(t *testing.T) {
	c, _ := warm(t, busy())
	for i := range 4 {
		leader := c.Leader()
		leader.Fsync = 40 * ms
		if took := timeToReplace(c, leader, 10*time.Second); took > time.Second {
			t.Fatalf("fault %d: the slow disk led for %v", i, took)
		}
		c.Run(1200 * ms)
		leader.Fsync = ms
		c.Run(300 * ms)
	}
}

func TestASpentBudgetProtectsNoGrosslySlowLeader(t *testing.T) {
	for name, fault := range map[string]func(*Cluster, *Machine){
		"frozen":       func(_ *Cluster, m *Machine) { m.Pause(time.Minute) },
		"300 ms fsync": func(_ *Cluster, m *Machine) { m.Fsync = 300 * ms },
		"little gets through": func(c *Cluster, m *Machine) {
			from := c.Now()
			repeat(c, ms, func() { delayLinks(c, m, 2*(c.Now()-from)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := warm(t, busy())
			spendBudget(t, c)
			leader := c.Leader()
			fault(c, leader)
			if took := timeToReplace(c, leader, 5*time.Second); took > 1200*ms {
				t.Errorf("it led for %v", took)
			}
		})
	}
}

// The successor's disk has gone slow too recently for a verdict.
func TestAnElectionDoesNotWaitForADiskThatHasJustGoneSlow(t *testing.T) {
	for seat := 1; seat < 5; seat++ {
		t.Run("", func(t *testing.T) {
			c, _ := warm(t, busy())
			leader := c.Leader()
			seats(c)[seat].Fsync = 300 * ms
			c.Run(20 * ms)
			leader.Pause(time.Second)
			if took := timeToReplace(c, leader, time.Second); took > 20*ms {
				t.Errorf("with a slow disk in seat %d, it took %v", seat, took)
			}
		})
	}
}

// A leader that wakes while the followers are agreeing must be kept by all of them, or by none.
func TestAPauseAtTheLimitLeavesNobodyWithoutALeader(t *testing.T) {
	for pause := 5 * ms; pause < 12*ms; pause += ms / 10 {
		t.Run(pause.String(), func(t *testing.T) {
			cfg := busy()
			cfg.Latency = ms / 2
			c, _ := warm(t, cfg)
			c.Leader().Pause(pause)
			c.Run(35 * ms)
			for _, m := range c.Machines {
				if m.Status().Leader == 0 {
					t.Errorf("%s has no leader%s", m.name, c.describe())
				}
			}
		})
	}
}

func TestALeaderWithASlowDiskHandsOverUnforced(t *testing.T) {
	c, _ := warm(t, busy())
	leader, began := c.Leader(), c.Now()
	leader.Fsync = 300 * ms
	within(t, c, 5*time.Second, "a new leader", func() bool { return c.Leader() != nil && c.Leader() != leader })
	if took := c.Now() - began; took > 200*ms {
		t.Errorf("it took %v, so the followers must have forced it", took)
	}
}

func TestAPauseOfEveryMachineChangesNoLeader(t *testing.T) {
	c, _ := warm(t, busy())
	for _, m := range c.Machines {
		m.Pause(60 * ms)
	}
	c.Leader().Pause(61 * ms)
	c.Run(time.Second)
	if c.Elections() > 1 || verdicts(c) > 0 {
		t.Errorf("%d changes of leader, and %d verdicts", c.Elections()-1, verdicts(c))
	}
}

// Nothing stops the leader, and its replies are within the margin, but p99 is over twice the healthy one.
func TestAProcessorThatSimplyRunsSlowlyIsFound(t *testing.T) {
	cfg := busy()
	cfg.Load.Every = ms
	c, healthy := warm(t, cfg)
	c.Leader().CPU = 40
	requireRecovery(t, c, healthy)
}

// The least of these delays just doubles p99, and only the greatest is enough for the rule on standing delay.
func TestAMildDelayIsLeftBehind(t *testing.T) {
	for _, micros := range []time.Duration{750, 1000, 1100, 1250} {
		for slow := 1; slow <= 2; slow++ {
			delay := micros * time.Microsecond
			t.Run(fmt.Sprint(delay, " on ", slow), func(t *testing.T) {
				c, healthy := warm(t, busy())
				for _, m := range seats(c)[:slow] {
					delayLinks(c, m, delay)
				}
				requireRecovery(t, c, healthy)
				c.Run(30 * time.Second)
				if p99 := c.Measure(time.Second); p99 > 2*healthy || c.Elections() > 3 {
					t.Errorf("much later p99 is %v, after %d changes of leader", p99, c.Elections()-1)
				}
			})
		}
	}
}

func TestAMildDelayOnEveryLinkDrawsNoVerdict(t *testing.T) {
	c, _ := warm(t, busy())
	for _, m := range c.Machines {
		delayLinks(c, m, 500*time.Microsecond)
	}
	if c.RunUntil(5*time.Second, func() bool { return verdicts(c) > 0 }) {
		t.Errorf("%d verdicts%s", verdicts(c), c.describe())
	}
}

func TestAReplicaThatHasAlwaysBeenFurtherAwayCostsAtMostOneChange(t *testing.T) {
	for _, delay := range []time.Duration{ms, 3 * ms, 30 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, busy())
			distant := c.Machines[0] // which would found the cluster
			delayLinks(c, distant, delay)
			c.Run(20 * time.Second)
			if c.Elections() > 2 || c.Put(distant, 1) == 0 {
				t.Errorf("%d changes of leader, or it takes no write%s", c.Elections()-1, c.describe())
			}
			if delay == ms && verdicts(c) > 0 {
				t.Errorf("%d verdicts", verdicts(c))
			}
		})
	}
}

// Without the leader, an election would have to wait for one of the slow disks.
func TestWithTwoSlowDisksALeaderMayPauseBriefly(t *testing.T) {
	c, _ := warm(t, busy())
	for _, m := range followers(c)[:2] {
		m.Fsync = 300 * ms
	}
	c.Run(time.Second)
	c.Leader().Pause(20 * ms)
	if p99 := c.Measure(300 * ms); p99 > 25*ms || c.Elections() > 1 {
		t.Errorf("p99 is %v, after %d changes of leader", p99, c.Elections()-1)
	}
}

// Its clients stay with it, so it must not wait for its disk to be sent the new leader's entries.
func TestAReplicaWithASlowDiskKeepsUpAcrossAChangeOfLeader(t *testing.T) {
	c, _ := warm(t, busy())
	leader, follower := c.Leader(), followers(c)[1]
	leader.Fsync, follower.Fsync = 300*ms, 300*ms
	within(t, c, 5*time.Second, "a new leader", func() bool { return c.Leader() != nil && c.Leader() != leader })
	for range 50 {
		applied := c.Leader().Status().Applied
		c.Run(20 * ms)
		if behind := min(leader.Status().Applied, follower.Status().Applied); behind < applied {
			t.Fatalf("after 20 ms a slow disk's replica has applied %d of %d", behind, applied)
		}
	}
	for _, m := range c.Leader().Status().Members {
		if m.Slow != "" && !m.Harmless {
			t.Errorf("clients are told to avoid %s, which %s", m.Name, m.Evidence)
		}
	}
}

func TestWhereMachinesPauseBrieflyALeaderMayPauseLonger(t *testing.T) {
	for seed := range uint64(10) {
		t.Run("", func(t *testing.T) {
			cfg := busy()
			cfg.Seed = seed + 1
			c, _ := warm(t, cfg)
			for range 3 {
				followers(c)[0].Pause(5 * ms)
				c.Run(100 * ms)
			}
			c.Leader().Pause(15 * ms)
			if c.Run(time.Second); c.Elections() > 1 {
				t.Errorf("a healthy leader was replaced%s", c.describe())
			}
		})
	}
}

func TestPathsThatAllGrowLongerAccuseNobody(t *testing.T) {
	for seed := range uint64(24) {
		t.Run("", func(t *testing.T) {
			cfg := busy()
			cfg.Seed, cfg.Fsync = seed+1, ms/10
			c, _ := warm(t, cfg)
			for _, m := range c.Machines {
				for _, other := range c.Machines {
					if m.index/2 != other.index/2 {
						c.Link(m, other).Delay = 2 * ms
					}
				}
			}
			if c.Run(time.Second); verdicts(c) > 0 {
				t.Errorf("%d verdicts", verdicts(c))
			}
		})
	}
}

// The second leader is slow from its first moment, as if the load were to blame. But two may be slow.
func TestASpentBudgetKeepsNoMildlySlowLeaderForLong(t *testing.T) {
	for seed := range uint64(4) {
		for slow, calm := range map[int]time.Duration{1: 2 * time.Second, 2: 8 * time.Second} {
			t.Run(fmt.Sprint(slow, " slow, seed ", seed+1), func(t *testing.T) {
				cfg := busy()
				cfg.Seed = seed + 1
				c, healthy := warm(t, cfg)
				for range 6 {
					c.Leader().Pause(200 * ms)
					c.Run(300 * ms)
				}
				c.Run(calm)
				began := c.Now()
				for range slow {
					leader := c.Leader()
					delayLinks(c, leader, 5*ms)
					timeToReplace(c, leader, 4*time.Second)
				}
				c.Run(max(0, began+4*time.Second-c.Now()))
				if p99 := c.Measure(time.Second); p99 > 2*healthy || c.Now() > began+5*time.Second {
					t.Errorf("after %v p99 is %v, against %v when healthy%s", c.Now()-began, p99, healthy, c.describe())
				}
			})
		}
	}
}

// Until the pause ends it looks like a freeze, which must be over sooner. Nor has any machine paused before.
func TestTheFirstPauseOfAllReplacesNoLeader(t *testing.T) {
	t.Parallel()
	var replaced error
	for seed := uint64(1); seed <= 8 && replaced == nil; seed++ {
		cfg := busy()
		cfg.Seed = seed
		c := founded(t, cfg)
		c.Run(500 * ms)
		c.Leader().Pause(15 * ms)
		if c.Run(100 * ms); c.Elections() > 1 {
			replaced = errors.New("one pause of 15 ms replaced a new cluster's leader")
		}
	}
	knownbug.Expect(t, "B85", "replaced", replaced)
}

func TestTheFirstPauseOfAllCostsAtMostOneChangeOfLeader(t *testing.T) {
	t.Parallel()
	const pause = 15 * ms
	for seed := uint64(1); seed <= 8; seed++ {
		cfg := busy()
		cfg.Seed = seed
		c := founded(t, cfg)
		c.Run(200 * ms)
		healthy := c.Measure(300 * ms)
		c.Leader().Pause(pause)
		during, after := c.Measure(100*ms), c.Measure(2*time.Second)
		if c.Elections() > 2 || during > pause+2*healthy || after > 2*healthy {
			t.Errorf("seed %d: %d changes, and p99 went from %v to %v and %v", seed, c.Elections()-1, healthy, during, after)
		}
	}
}

// A fault that follows the leader looks like load, for which TestLeaderChangesAreBounded allows no change every 5 s.
func TestAFaultThatHasFollowedTheLeaderIsLeftBehindOnceItSettles(t *testing.T) {
	c, _ := warm(t, busy())
	var kept error
	for i := 0; i < 6 && kept == nil; i++ {
		leader := c.Leader()
		delayLinks(c, leader, 5*ms)
		if timeToReplace(c, leader, 5*time.Second); c.Leader() == leader {
			kept = fmt.Errorf("after %d changes, a slow leader stayed for 5 s", i)
		}
		delayLinks(c, leader, 0)
	}
	knownbug.Expect(t, "B84", "a slow leader stayed", kept)
}
