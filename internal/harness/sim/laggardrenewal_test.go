package sim

import (
	"testing"
	"time"
)

func TestARenewalAtALaggardDelaysNoExpiryAfterASlowCommit(t *testing.T) {
	c := founded(t, Config{})
	hangLogs(c, 2*time.Second)
	c.Run(6 * time.Second)
	grant(t, c, 2)
	laggard := followers(c)[0]
	for _, m := range c.Machines {
		c.Link(m, laggard).Delay = 10 * time.Second
	}
	renew(c, laggard, 99)
	within(t, c, 4*time.Second, "the expiry", func() bool { return leases(c) == 0 })
}
