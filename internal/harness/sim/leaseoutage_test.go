package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// The holder is cut off too, and takes a few seconds to come back.
func TestAnOutageAfterSlowCommitsDoesNotUseUpALease(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 10)
	hangLogs(c, 1300*ms)
	c.Run(5 * time.Second)
	renewal := renew(c, c.Leader(), 1)
	within(t, c, time.Second, "the renewal", func() bool { return renewal.done })
	c.Run(time.Second)

	isolate(c, true, c.Machines...)
	c.Run(10 * time.Second)
	isolate(c, false, c.Machines...)
	if c.Run(8 * time.Second); leases(c) == 0 {
		t.Fatal("the outage counted against the lease")
	}
	within(t, c, 4*time.Second, "the expiry", func() bool { return leases(c) == 0 })
}

func TestSilencesThatRecurDoNotSlowTheLeaseClock(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 60)
	repeat(c, 2*time.Second, func() {
		for _, m := range c.Machines {
			for _, link := range c.Links(m) {
				link.FrozenUntil = c.Now() + 900*ms
			}
		}
	})
	if c.Run(60 * time.Second); leases(c) == 0 {
		t.Fatal("the lease expired early")
	}
	var late error
	if !c.RunUntil(6*time.Second, func() bool { return leases(c) == 0 }) {
		late = errors.New("a lease of 60 s was still there after 66 s")
	}
	knownbug.Expect(t, "B381", "still there", late)
	within(t, c, 50*time.Second, "the expiry", func() bool { return leases(c) == 0 })
}
