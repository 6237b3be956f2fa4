package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// busy is a cluster with the default limits. Its clients never hedge, so they escape a slow
// replica only by the verdicts.
func busy() Config { return Config{Load: Load{Every: 3 * ms, MaxOutstanding: 100_000}} }

// warm returns a cluster that has settled, and its p99.
func warm(t *testing.T, cfg Config) (*Cluster, time.Duration) {
	if testing.Short() {
		t.Skip("it simulates many seconds of load")
	}
	t.Parallel()
	c := founded(t, cfg)
	c.Run(200 * ms)
	return c, c.Measure(time.Second)
}

// seats names the machines by role: seat 0 leads, and the rest follow in order.
func seats(c *Cluster) []*Machine { return append([]*Machine{c.Leader()}, followers(c)...) }

// convicted returns the resource that a majority says makes m slow, if one does.
func convicted(c *Cluster, m *Machine) string {
	votes := map[string]int{}
	for _, judge := range c.Machines {
		if votes[judge.blames(m)]++; votes[judge.blames(m)] > len(c.Machines)/2 {
			return judge.blames(m)
		}
	}
	return ""
}

func verdicts(c *Cluster) (n int) {
	for path, count := range c.Reached {
		if strings.HasPrefix(path, "replica is slow") {
			n += count
		}
	}
	return n
}

// The promise allows five seconds. These tests measure the fifth.
func requireRecovery(t *testing.T, c *Cluster, healthy time.Duration) {
	t.Helper()
	c.Run(4 * time.Second)
	if p99 := c.Measure(time.Second); p99 > 2*healthy {
		t.Errorf("p99 is %v, against %v when healthy%s", p99, healthy, c.describe())
	}
}

func TestNoRequestWaitsForOneMachine(t *testing.T) {
	const frozen = 5 * time.Second
	freeze := func(name string, f func(c *Cluster, seat []*Machine)) {
		t.Run(name, func(t *testing.T) {
			c, healthy := warm(t, busy())
			f(c, seats(c))
			requireRecovery(t, c, healthy)
			if c.Elections() > 3 {
				t.Errorf("the leader changed %d times", c.Elections()-1)
			}
			c.Finish()
		})
	}
	for i := range 5 {
		freeze(fmt.Sprint("replica ", i), func(_ *Cluster, seat []*Machine) { seat[i].Pause(frozen) })
		freeze(fmt.Sprint("disk ", i), func(_ *Cluster, seat []*Machine) { seat[i].HangDisk(frozen) })
		for j := range 5 {
			if i < j {
				freeze(fmt.Sprint("replicas ", i, j), func(_ *Cluster, seat []*Machine) { seat[i].Pause(frozen); seat[j].Pause(frozen) })
				freeze(fmt.Sprint("disks ", i, j), func(_ *Cluster, seat []*Machine) { seat[i].HangDisk(frozen); seat[j].HangDisk(frozen) })
			}
			if i != j {
				freeze(fmt.Sprint("link ", i, j), func(c *Cluster, seat []*Machine) { c.Link(seat[i], seat[j]).FrozenUntil = c.Now() + frozen })
			}
		}
	}
}

// repeat calls f every period for the rest of the run.
func repeat(c *Cluster, period time.Duration, f func()) {
	f()
	c.After(period, func() { repeat(c, period, f) })
}

func delayLinks(c *Cluster, m *Machine, d time.Duration) {
	for _, l := range c.Links(m) {
		l.Delay = d
	}
}

var slownesses = []struct {
	name, resource string
	caughtIn       time.Duration
	start          func(c *Cluster, m *Machine)
}{
	{"10 ms fsync", "disk", 2 * time.Second, func(_ *Cluster, m *Machine) { m.Fsync = 10 * ms }},
	{"1% loss", "network", 2 * time.Second, func(c *Cluster, m *Machine) {
		for _, l := range c.Links(m) {
			l.PacketLoss = 0.01
		}
	}},
	{"5 ms each way", "network", 2 * time.Second, func(c *Cluster, m *Machine) { delayLinks(c, m, 5*ms) }},
	{"half the processor", "cpu", time.Second, func(c *Cluster, m *Machine) { repeat(c, 100*ms, func() { m.Pause(50 * ms) }) }},
	{"20 ms lost in 200", "cpu", 3 * time.Second, func(c *Cluster, m *Machine) { repeat(c, 200*ms, func() { m.Pause(20 * ms) }) }},
	{"100 ms lost a second", "cpu", 2 * time.Second, func(c *Cluster, m *Machine) { repeat(c, time.Second, func() { m.Pause(100 * ms) }) }},
	{"slow to send", "network", time.Second, func(c *Cluster, m *Machine) {
		for _, other := range c.Machines {
			c.Link(m, other).Delay = 20 * ms
		}
	}},
	{"slow to receive", "network", time.Second, func(c *Cluster, m *Machine) {
		for _, other := range c.Machines {
			c.Link(other, m).Delay = 20 * ms
		}
	}},
	{"network decays", "network", 7 * time.Second, func(c *Cluster, m *Machine) {
		from := c.Now()
		repeat(c, 10*ms, func() { delayLinks(c, m, (c.Now()-from)/2000) })
	}},
	{"disk decays", "disk", 7 * time.Second, func(c *Cluster, m *Machine) { repeat(c, 100*ms, func() { m.Fsync += ms / 10 }) }},
}

func TestSlownessIsCaught(t *testing.T) {
	for _, s := range slownesses {
		for seat, role := range []string{"leader", "follower"} {
			t.Run(s.name+"/"+role, func(t *testing.T) {
				c, healthy := warm(t, busy())
				m := seats(c)[seat]
				s.start(c, m)
				within(t, c, s.caughtIn, "the verdict", func() bool { return convicted(c, m) == s.resource })
				c.After(4*time.Second, func() {
					if !m.Status().Members[m.index].Lasting {
						t.Error("it would still keep etcd's own clients in the fifth second")
					}
				})
				requireRecovery(t, c, healthy)
				if changes := c.Elections() - 1; c.Leader() == m || changes != 1-seat {
					t.Errorf("%d changes of leader%s", changes, c.describe())
				}
			})
		}
		t.Run(s.name+"/from boot", func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, busy())
			m := c.Machines[0] // which would found the cluster
			s.start(c, m)
			within(t, c, time.Second+s.caughtIn, "the verdict", func() bool {
				return convicted(c, m) == s.resource && c.Leader() != nil && c.Leader() != m
			})
		})
	}
}

func TestAHealedReplicaReturnsToService(t *testing.T) {
	c, _ := warm(t, busy())
	m := c.Leader()
	m.Pause(time.Second)
	within(t, c, 100*ms, "the verdict", func() bool { return convicted(c, m) != "" })
	within(t, c, 5*time.Second, "the release", func() bool { return convicted(c, m) == "" })
}

// hiccup gives m the pauses measured on healthy machines.
func hiccup(c *Cluster, m *Machine, mean, length time.Duration) {
	c.After(c.gap(mean), func() {
		m.Pause(length)
		hiccup(c, m, mean, length)
	})
}

func TestNobodyIsAccusedInGoodHealth(t *testing.T) {
	for _, fsync := range []time.Duration{ms / 10, 10 * ms} {
		for _, betweenZones := range []time.Duration{0, ms, 2 * ms} {
			t.Run(fmt.Sprintf("fsync %v, zones %v apart", fsync, betweenZones), func(t *testing.T) {
				cfg := busy()
				cfg.Fsync = fsync
				c, _ := warm(t, cfg)
				for _, m := range c.Machines {
					hiccup(c, m, 3*time.Second, 5*ms)
					hiccup(c, m, time.Minute, 15*ms)
					for _, other := range c.Machines {
						if m.index/2 != other.index/2 {
							c.Link(m, other).Delay = betweenZones
						}
					}
				}
				if c.Run(20 * time.Second); verdicts(c) > 0 || c.Elections() > 1 {
					t.Errorf("%d verdicts, and %d changes of leader", verdicts(c), c.Elections()-1)
				}
			})
		}
	}
}

func TestADistantReplicaDoesNotLead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, busy())
	distant := c.Machines[0]
	delayLinks(c, distant, 30*ms)
	for range 5 {
		c.Run(2 * time.Second)
		leader := c.Leader()
		if leader == nil || leader == distant {
			t.Fatalf("no nearby leader%s", c.describe())
		}
		leader.Stop(leader.Start)
	}
}

func TestLeaderChangesAreBounded(t *testing.T) {
	for _, test := range []struct {
		name  string
		most  int // in a minute
		start func(c *Cluster)
	}{
		{"the fault follows the leader", 9, func(c *Cluster) {
			repeat(c, 100*ms, func() {
				if leader := c.Leader(); leader != nil {
					leader.Pause(60 * ms)
				}
			})
		}},
		{"three disks are slow", 1, func(c *Cluster) {
			for _, m := range seats(c)[:3] {
				m.Fsync = 100 * ms
			}
		}},
		{"three networks are slow", 2, func(c *Cluster) {
			for _, m := range seats(c)[:3] {
				delayLinks(c, m, 40*ms)
			}
		}},
		{"three processors are slow", 9, func(c *Cluster) {
			for _, m := range seats(c)[:3] {
				c.After(c.upTo(100*ms), func() { repeat(c, 100*ms, func() { m.Pause(80 * ms) }) })
			}
		}},
		{"overload", 0, func(c *Cluster) {
			for _, m := range c.Machines {
				m.CPU = 100
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, _ := warm(t, busy())
			test.start(c)
			c.Run(time.Minute)
			if changes := c.Elections() - 1; changes > test.most {
				t.Errorf("%d changes of leader, want at most %d", changes, test.most)
			}
			if !slices.ContainsFunc(c.Machines, func(m *Machine) bool { return c.Put(m, 1) != 0 }) {
				t.Errorf("no write gets through%s", c.describe())
			}
		})
	}
}

func TestAStoppingLeaderHandsOver(t *testing.T) {
	c, _ := warm(t, busy())
	old, stopped := c.Leader(), false
	old.Stop(func() { stopped = true })
	worst := c.Measure(200 * ms) // of fewer than a hundred
	if !stopped || c.Leader() == nil || worst > 50*ms {
		t.Errorf("stopped: %v, with requests taking up to %v%s", stopped, worst, c.describe())
	}
	old.Start()
	c.Finish()
}
