package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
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

func freezeEveryLink(c *Cluster, d time.Duration) {
	for _, m := range c.Machines {
		for _, link := range c.Links(m) {
			link.FrozenUntil = c.Now() + d
		}
	}
}

// Stalls of under a second tend to end with a new leader.
func TestSilencesThatRecurDoNotSlowTheLeaseClock(t *testing.T) {
	for _, stall := range []time.Duration{500 * ms, 700 * ms, 900 * ms, 1100 * ms, 1400 * ms} {
		t.Run(stall.String(), func(t *testing.T) {
			c := founded(t, Config{})
			grant(t, c, 60)
			granted := c.Now()
			repeat(c, 2*time.Second, func() { freezeEveryLink(c, stall) })
			if c.Run(60 * time.Second); leases(c) == 0 {
				t.Fatal("the lease expired early")
			}
			within(t, c, 60*time.Second, "the expiry", func() bool { return leases(c) == 0 })
			lasted := c.Now() - granted
			t.Logf("it lasted %v", lasted.Round(100*ms))
			if lasted > 66*time.Second {
				t.Error("a lease of 60 s was still there after 66 s")
			}
		})
	}
}

// The holder of lease 1 waits for each answer. Lease 2 is abandoned, and only asked about.
func TestNoLeaseEndsEarlyWhenStallsEndWithNewLeaders(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 2)
	if err := settle(t, c, c.Leader(), command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 2, TTL: 30})); err != nil {
		t.Fatal(err)
	}
	stalls, elections, frontend := 0, c.Elections(), followers(c)[0]
	repeat(c, 2*time.Second, func() {
		stalls++
		freezeEveryLink(c, 700*ms+time.Duration(stalls%5)*100*ms)
	})
	promised := c.Now() + 30*time.Second
	repeat(c, 70*ms, func() {
		if leases(c) < 2 && c.Now() < promised {
			t.Fatalf("the abandoned lease ended %v early", promised-c.Now())
		}
		asked := c.Now()
		question := offer(c, frontend, service.Call{Command: command(api.Op_OP_LEASE_TIME_TO_LIVE, &pb.LeaseTimeToLiveRequest{ID: 2})})
		c.After(1500*ms, func() {
			if question.done && question.Err == nil {
				said := decode(question.Body, new(pb.LeaseTimeToLiveResponse)).TTL
				promised = max(promised, asked+time.Duration(said)*time.Second)
			}
		})
	})
	for end := c.Now() + 36*time.Second; c.Now() < end; c.Run(700 * ms) {
		renewal := renew(c, frontend, 1)
		within(t, c, 10*time.Second, "an answer", func() bool { return renewal.done })
	}
	if leases(c) != 1 || c.Elections() < elections+5 {
		t.Fatalf("%d leases are left after %d elections", leases(c), c.Elections()-elections)
	}
}
