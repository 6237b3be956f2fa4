package sim

import (
	"io"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/members"
)

// harmlessFaults cost no machine its record or its disk.
var harmlessFaults = []string{
	"kill", "graceful stop", "hung disk", "hung log", "slow disk", "slow processor", "pause",
	"isolation", "partition", "one-way partition", "partial partition", "slow network",
}

// SeedWithRestarts lets a cluster get over faults of every kind, and then kills and restarts its processes amid harmless
// ones. At the end a whole minority dies, and the rest must serve without it. In every third seed the members change too.
func SeedWithRestarts(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	cfg.Replicas, cfg.Records, cfg.TrustDisk = max(cfg.Replicas, 3), true, false
	if seed%3 == 0 {
		cfg.Spares = 5
	}
	return play(cfg, trace, verbose, func(c *Cluster) {
		if seed%2 == 0 {
			x := newChaos(c)
			x.end = 2 * time.Second
			x.run()
		}
		if c.RunUntil(10*time.Second, c.Whole) { // or else the load keeps one from catching up
			storm(c)
			c.requireProgressWithoutAMinority()
		}
		c.Finish()
	})
}

func storm(c *Cluster) {
	x := newChaos(c)
	x.end = c.now + x.end/2
	x.kinds = slices.DeleteFunc(x.kinds, func(f fault) bool { return !slices.Contains(harmlessFaults, f.name) })
	x.kinds = append(x.kinds, fault{"kill most", (*chaos).killMost}, fault{"long absence", func(x *chaos, m *Machine, _ time.Duration) {
		m.Kill()
		m.StartAfter(x.end - x.now)
	}})
	x.run()
}

func (c *Cluster) requireProgressWithoutAMinority() {
	roster := c.ledger.roster()
	voters := members.Voters(roster)
	c.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	var dead, left []uint64
	for _, id := range voters {
		if m := c.machine(id); c.canSpare(append(dead, id)) {
			c.trace("--", "%s dies", m.name)
			dead = append(dead, id)
			m.Kill()
			defer m.Start()
		} else {
			left = append(left, id)
		}
	}
	for _, id := range left {
		if m := c.machine(id); c.chance(0.5) {
			m.Kill()
			m.Start()
		}
	}
	c.clients.windDown()
	// A change that was under way may leave the dead more than a minority.
	changed := func() bool { return !slices.Equal(members.Voters(c.ledger.roster()), members.Voters(roster)) }
	for _, id := range left {
		if m := c.machine(id); !c.RunUntil(patience, func() bool { return changed() || m.Status().Serving && c.Put(m, 0) != 0 }) {
			c.fail("a restarted majority goes on", "%s takes no write%s", m.name, c.describe())
		}
	}
	if !changed() && len(dead) > 0 {
		c.Reached["progress without a minority"]++
	}
}

// canSpare reports whether some members are a minority of the voters, and of those before the last change.
// As in plain Raft, the rest may have been killed before they stored the news of its commit.
func (c *Cluster) canSpare(ids []uint64) bool {
	for _, roster := range c.ledger.rosters[max(0, len(c.ledger.rosters)-2):] {
		voters := members.Voters(roster)
		left := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return slices.Contains(ids, id) })
		if 2*len(left) <= len(voters) {
			return false
		}
	}
	return true
}
