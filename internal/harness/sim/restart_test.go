package sim

import (
	"testing"
	"time"
)

// A replica is convicted while it is down, and stays on probation for a while after it is back.
// That is a reason to turn etcd's own clients away only if it has come back slow.
func TestARestartedReplicaTakesStockClientsUnlessItIsSlow(t *testing.T) {
	for name, back := range map[string]struct{ slow, late bool }{
		"well": {}, "slow": {slow: true}, "well, late": {late: true}, "slow, late": {slow: true, late: true},
	} {
		t.Run(name, func(t *testing.T) {
			slow := back.slow
			c, _ := warm(t, busy())
			m := followers(c)[0]
			m.Kill()
			if c.Run(3 * time.Second); slow {
				m.Fsync = 100 * ms
			}
			if m.Start(); back.late {
				m.HangDisk(2 * time.Second) // catching up takes a while
			}
			within(t, c, 5*time.Second, "the restart", func() bool { return m.Status().Serving })
			if slow {
				c.Run(time.Second)
			}
			for _, wait := range []time.Duration{time.Second, 200 * ms} {
				c.Run(wait)
				if self := m.Status().Members[m.index]; self.Slow == "" || self.Lasting != slow {
					t.Errorf("its verdict is %q, and it turns them away: %v%s", self.Slow, self.Lasting, c.describe())
				}
			}
			if c.RunUntil(3*time.Second, func() bool { return m.Status().Members[m.index].Lasting != slow }) {
				t.Errorf("it changed its mind later%s", c.describe())
			}
			c.Finish()
		})
	}
}
