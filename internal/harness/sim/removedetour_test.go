package sim

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestAMemberThatCarriesANeededDetourIsNotRemoved(t *testing.T) {
	for name, choose := range map[string]func(*testing.T) (c *Cluster, one, other, carrier *Machine){
		"a follower": func(t *testing.T) (c *Cluster, one, other, carrier *Machine) {
			c = founded(t, Config{Replicas: 3})
			return c, c.Leader(), followers(c)[0], followers(c)[1]
		},
		"the leader": func(t *testing.T) (c *Cluster, one, other, carrier *Machine) {
			c = founded(t, Config{Replicas: 3})
			return c, followers(c)[0], followers(c)[1], c.Leader()
		},
		"a learner": func(t *testing.T) (c *Cluster, one, other, carrier *Machine) {
			c = founded(t, Config{Replicas: 2, Spares: 1})
			add(t, c, c.Machines[2], true)
			c.Machines[2].Start()
			within(t, c, 2*time.Second, "the learner's catch-up", c.Whole)
			return c, c.Machines[0], c.Machines[1], c.Machines[2]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, one, other, carrier := choose(t)
			remove := func() error { return answer(t, c, func(done func(error)) { c.Remove(carrier, done) }) }
			c.Link(one, other).Cut, c.Link(other, one).Cut = true, true
			c.Run(8 * time.Second)
			if err := remove(); !errors.Is(err, rpctypes.ErrGRPCUnhealthy) {
				t.Fatalf("the removal gave %v%s", err, c.describe())
			}
			mustPut(t, c, one, 1)
			c.Link(one, other).Cut, c.Link(other, one).Cut = false, false
			c.Run(time.Second)
			if err := remove(); err != nil {
				t.Fatalf("with the link mended, the removal gave %v", err)
			}
			c.Run(time.Second)
			mustPut(t, c, one, 1)
		})
	}
}

func TestAnEndOfABrokenLinkCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := founded(t, Config{Replicas: 3})
	one, other := c.Leader(), followers(c)[0]
	c.Link(one, other).Cut, c.Link(other, one).Cut = true, true
	c.Run(8 * time.Second)
	if err := answer(t, c, func(done func(error)) { c.Remove(other, done) }); err != nil {
		t.Fatal(err)
	}
	mustPut(t, c, one, 1)
}

func TestAMemberThatCarriesADetourRoundAFlappingLinkIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := founded(t, Config{Replicas: 3})
	one, other, carrier := c.Leader(), followers(c)[0], followers(c)[1]
	cut := func(cut bool) { c.Link(one, other).Cut, c.Link(other, one).Cut = cut, cut }
	for i := range 10 {
		at := time.Duration(i) * 2400 * ms
		c.After(at, func() { cut(true) })
		c.After(at+2*time.Second, func() { cut(false) })
	}
	c.Run(8 * time.Second)
	mustPut(t, c, other, 1)
	var wrong error
	switch err := answer(t, c, func(done func(error)) { c.Remove(carrier, done) }); {
	case err == nil:
		wrong = errors.New("the removal was accepted")
	case !errors.Is(err, rpctypes.ErrGRPCUnhealthy):
		t.Fatalf("the removal gave %v%s", err, c.describe())
	}
	if wrong != nil {
		t.Fatal(wrong)
	}
}

func TestNoRemovalLeavesAQuorumOnALinkWithShortOutages(t *testing.T) {
	testRemovalBesideOutages(t, 450*ms, 750*ms)
}

func TestNoRemovalLeavesAQuorumOnALinkWithVeryShortOutages(t *testing.T) {
	testRemovalBesideOutages(t, 250*ms, 500*ms)
	testRemovalBesideOutages(t, 250*ms, 1500*ms)
	testRemovalBesideOutages(t, 160*ms, 400*ms)
}

func testRemovalBesideOutages(t *testing.T, outage, period time.Duration) {
	for _, leaves := range []string{"a follower", "the leader"} {
		t.Run(leaves, func(t *testing.T) {
			t.Parallel()
			c := founded(t, Config{Replicas: 3})
			one, other, third := c.Leader(), followers(c)[0], followers(c)[1]
			if leaves == "the leader" {
				one, third = third, one
			}
			remove := func() error { return answer(t, c, func(done func(error)) { c.Remove(third, done) }) }
			cut := func(cut bool) { c.Link(one, other).Cut, c.Link(other, one).Cut = cut, cut }
			outages := 15 * time.Second / period
			mendedAt := c.Now() + outages*period
			for i := range outages {
				c.After(i*period, func() { cut(true) })
				c.After(i*period+outage, func() { cut(false) })
			}
			c.Run(6 * time.Second)
			if err := remove(); !errors.Is(err, rpctypes.ErrGRPCUnhealthy) {
				t.Fatalf("the removal gave %v%s", err, c.describe())
			}
			c.Run(mendedAt + time.Second - c.Now())
			if err := remove(); err != nil {
				t.Fatalf("with the link mended, the removal gave %v", err)
			}
		})
	}
}

func TestNeitherASteadyDelayNorAPausingMemberBarsARemoval(t *testing.T) {
	for name, fault := range map[string]func(c *Cluster, m *Machine){
		"delay": func(c *Cluster, m *Machine) { c.Link(c.Leader(), m).Delay = 150 * ms },
		"pauses": func(c *Cluster, m *Machine) {
			for i := range time.Duration(30) {
				c.After(i*500*ms, func() { m.Pause(250 * ms) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3})
			stays, leaves := followers(c)[0], followers(c)[1]
			fault(c, stays)
			c.Run(6 * time.Second)
			if err := answer(t, c, func(done func(error)) { c.Remove(leaves, done) }); err != nil {
				t.Fatalf("the removal gave %v%s", err, c.describe())
			}
		})
	}
}
