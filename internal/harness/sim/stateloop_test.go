package sim

import (
	"testing"
	"time"
)

func staged() Config {
	cfg := busy()
	cfg.Replicas = 5
	cfg.StateDelay = 50 * time.Microsecond
	return cfg
}

// Its consensus loop still acknowledges, heartbeats and reports at once.
func TestAReplicaWithAStuckStateLoopIsFoundSlow(t *testing.T) {
	for name, seat := range map[string]int{"leader": 0, "follower": 1} {
		for how, stall := range map[string]time.Duration{"stuck": time.Minute, "stuttering": 90 * ms} {
			t.Run(name+" "+how, func(t *testing.T) {
				c, healthy := warm(t, staged())
				m := seats(c)[seat]
				for i := range 100 {
					c.After(time.Duration(i)*100*ms, func() { m.StallState(stall) })
				}
				shunned := func() bool { return convicted(c, m) != "" && c.Leader() != nil && c.Leader() != m }
				began := c.Now()
				if c.RunUntil(time.Second, shunned); !shunned() {
					t.Fatalf("%s still passes for healthy, or leads%s", m.name, c.describe())
				}
				t.Logf("found slow (%s) after %v", convicted(c, m), c.Now()-began)
				requireRecovery(t, c, healthy)
			})
		}
	}
}

func TestAReplicaSaysThatItIsStuckUntilItsStateLoopRunsAgain(t *testing.T) {
	c, _ := warm(t, staged())
	m := seats(c)[1]
	m.StallState(22 * time.Second)
	stuck := func() bool { return m.Status().Stuck }
	if c.RunUntil(15*time.Second, stuck); stuck() {
		t.Fatal("it asks for a restart too soon")
	}
	if c.RunUntil(6*time.Second, stuck); !stuck() {
		t.Fatalf("%s passes for alive%s", m.name, c.describe())
	}
	if c.RunUntil(2*time.Second, func() bool { return !stuck() }); stuck() {
		t.Error("it runs again, and still asks for a restart")
	}
}

// Near its limit, a state loop that also exports a checkpoint takes long steps, one straight after another.
func TestABusyStateLoopIsNotSlow(t *testing.T) {
	for _, step := range []time.Duration{10 * ms, 20 * ms} {
		t.Run(step.String(), func(t *testing.T) {
			cfg := staged()
			cfg.Load.Every = 500 * time.Microsecond
			c, _ := warm(t, cfg)
			leader := c.Leader()
			repeat(c, step+37*time.Microsecond, func() { leader.StallState(step - 100*time.Microsecond) })
			c.Run(2 * time.Second)
			if verdicts(c) > 0 || c.Elections() > 1 {
				t.Errorf("there were %d verdicts and %d changes of leader", verdicts(c), c.Elections()-1)
			}
		})
	}
}

func TestAReplicaWithAStuckStateLoopForwardsUnlessAllHaveOne(t *testing.T) {
	for name, seat := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			c, _ := warm(t, staged())
			all := seats(c)
			behind := func() bool { return all[seat].Status().Behind }
			all[seat].StallState(2 * time.Second)
			within(t, c, 1500*ms, "forwarding", behind)
			within(t, c, 3*time.Second, "serving itself", func() bool { return !behind() })
			for _, m := range all {
				m.StallState(2 * time.Second)
			}
			if c.RunUntil(1900*ms, behind) {
				t.Error("it forwards to replicas that are no better off")
			}
		})
	}
}
