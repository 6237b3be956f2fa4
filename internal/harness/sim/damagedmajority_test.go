package sim

import (
	"fmt"
	"testing"
	"time"
)

// restartWithoutFile restarts machines at once without a file, lets them wait, and restarts them with it.
func restartWithoutFile(t *testing.T, c *Cluster, name string, machines []*Machine) {
	t.Helper()
	for _, m := range machines {
		m.Kill()
		if m.lost, m.flips = true, 1; m.Disk.Rename(name, "elsewhere") != nil {
			t.Fatalf("%s has no %s", m.name, name)
		}
	}
	isolate(c, false, c.Machines...)
	for _, m := range machines {
		m.Start()
	}
	c.Run(5 * time.Second)
	requireWaiting(t, machines[0], "operator")
	for _, m := range machines {
		m.Kill()
		_ = m.Disk.Rename("elsewhere", name)
		m.Start()
	}
}

// A leader that has lost its quorum goes on saying that it leads for a second or two.
func TestALeaderWithoutAQuorumLeavesADamagedMajorityAlone(t *testing.T) {
	for _, size := range []struct{ replicas, damaged int }{{3, 2}, {5, 3}, {5, 4}} {
		t.Run(fmt.Sprintf("%d of %d", size.damaged, size.replicas), func(t *testing.T) {
			cfg := tight()
			cfg.Replicas, cfg.Load = size.replicas, Load{ValueBytes: 1000}
			cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 1<<20, 1<<20
			c := founded(t, cfg)
			var value uint64
			for range 300 {
				value = mustPut(t, c, c.Leader(), 1)
			}
			restartWithoutFile(t, c, "log-000000000004", followers(c)[:size.damaged])
			within(t, c, 2*time.Second, "the return", c.Whole)
			requireValue(t, c, 1, value)
		})
	}
}

// Without their logs the others forget the term that deposed it, and the write of that term is only in those logs.
func TestADeposedLeaderLeavesADamagedMajorityAlone(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	deposed, others := c.Leader(), followers(c)
	mustPut(t, c, deposed, 1)
	isolate(c, true, deposed)
	within(t, c, 500*ms, "the election", func() bool { return c.Leader() != deposed && c.Leader() != nil })
	value := mustPut(t, c, c.Leader(), 1)
	if deposed.Status().Leader != deposed.id {
		t.Fatal("it has stepped down already, so the test shows nothing")
	}
	restartWithoutFile(t, c, "log-000000000001", others)
	within(t, c, 2*time.Second, "the return", c.Whole)
	requireValue(t, c, 1, value)
}
