package sim

import (
	"fmt"
	"testing"
	"time"
)

func cutEveryLink(c *Cluster, d time.Duration) {
	isolate(c, true, c.Machines...)
	c.After(d, func() { isolate(c, false, c.Machines...) })
}

// The holder renews between the two outages, is due again as the second begins, and takes a while to come back after it.
func TestASecondOutageDoesNotUseUpALease(t *testing.T) {
	const second = 9 * time.Second
	for name, outage := range map[string]struct {
		begin      func(*Cluster, time.Duration)
		holderAway time.Duration
	}{
		"no network":   {cutEveryLink, 4 * time.Second},
		"hung disks":   {hangLogs, 2 * time.Second},
		"frozen links": {freezeEveryLink, 4 * time.Second},
	} {
		for _, first := range []time.Duration{1300 * ms, 3 * time.Second, 6 * time.Second, 9 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", first), func(t *testing.T) {
				c := founded(t, Config{})
				grant(t, c, 6)
				outage.begin(c, first)
				c.Run(first + 2*time.Second)
				renewal := renew(c, c.Leader(), 1)
				within(t, c, time.Second, "the renewal", func() bool { return renewal.done })
				c.Run(5500*ms - outage.holderAway)

				outage.begin(c, second)
				c.Run(second + outage.holderAway)
				if leases(c) == 0 {
					t.Fatal("the outage counted against the lease")
				}
				within(t, c, second, "the expiry", func() bool { return leases(c) == 0 })
			})
		}
	}
}
