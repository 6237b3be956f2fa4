package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// withShortLease returns a cluster with small windows, and a lease of two seconds, numbered 1.
func withShortLease(t *testing.T) *Cluster {
	limits := replica.DefaultLimits()
	limits.BatchBytes = 1 << 10
	c := founded(t, Config{Limits: limits})
	grant := command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 2})
	if err := settle(t, c, c.Leader(), grant); err != nil {
		t.Fatal(err)
	}
	return c
}

func renew(c *Cluster, door *Machine, id int64) *offering {
	return offer(c, door, service.Call{Command: command(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: id})})
}

// renewMany offers a renewal of twenty leases that do not exist, which takes about 500 bytes of the window.
func renewMany(c *Cluster, door *Machine) {
	offer(c, door, service.Call{Command: service.RenewalOf(slices.Repeat([]int64{2}, 20)...)})
}

func leases(c *Cluster) int { return c.ledger.store.Leases() }

// delayForwarding makes the way to the leader long, which holds the frontends to a few renewals a round trip.
func delayForwarding(c *Cluster) { delayEveryLink(c, 20*ms) }

func TestExpiryWaitsForRenewalsThatQueue(t *testing.T) {
	t.Run("at every replica", func(t *testing.T) { queueRenewals(t, func(c *Cluster) []*Machine { return c.Machines }) })
	t.Run("at one", func(t *testing.T) { queueRenewals(t, func(c *Cluster) []*Machine { return followers(c)[:1] }) })
}

func queueRenewals(t *testing.T, at func(*Cluster) []*Machine) {
	c := withShortLease(t)
	delayForwarding(c)
	c.Run(1500 * ms)
	for _, door := range at(c) {
		for range 1000 {
			renewMany(c, door)
		}
	}
	sent := c.Now()
	renewal := renew(c, followers(c)[0], 1)
	within(t, c, 7*time.Second, "the renewal", func() bool { return renewal.done })
	if took := renewal.at - sent; took < 2*time.Second {
		t.Fatalf("the renewal took only %v, so it was not late", took)
	}
	if renewal.Err != nil || decode(renewal.Body, new(pb.LeaseKeepAliveResponse)).TTL != 2 {
		t.Errorf("the lease was lost while its renewal waited for %v: %+v", renewal.at-sent, renewal.Answer)
	}
}

func TestAFloodOfRenewalsPutsOffExpiryOnlySoLong(t *testing.T) {
	for name, flood := range map[string]struct {
		renewals int
		hinder   func(*Cluster)
	}{
		"more than get through": {400, delayForwarding},
		"far more":              {600, delayForwarding},
		"none gets through":     {1, func(c *Cluster) { c.tamper = func(m *wire.Message) { m.Forward = nil } }},
	} {
		t.Run(name, func(t *testing.T) {
			c := withShortLease(t)
			flood.hinder(c)
			repeat(c, 100*ms, func() {
				for _, door := range c.Machines {
					for range flood.renewals {
						renewMany(c, door)
					}
				}
			})
			c.Run(4 * time.Second)
			if leases(c) == 0 {
				t.Fatal("the flood did not delay expiry")
			}
			within(t, c, 4500*ms, "the lease to expire", func() bool { return leases(c) == 0 })
		})
	}
}

func TestAMinorityOfDoorsCannotPutOffExpiry(t *testing.T) {
	c := withShortLease(t)
	for _, door := range followers(c)[:(len(c.Machines)-1)/2] {
		c.Link(c.Leader(), door).Delay = 5 * time.Second
		renew(c, door, 2)
	}
	within(t, c, 3300*ms, "the lease to expire", func() bool { return leases(c) == 0 })
}

func TestOthersLargeWritesDoNotCrowdOutARenewal(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.BatchBytes, limits.WindowBytes = 4<<10, 64<<10
	c := founded(t, Config{Limits: limits})
	grant(t, c, 3)
	slowDisks(c, 200*ms)
	quiet := followers(c)[0]
	for _, l := range c.Links(quiet) {
		l.Delay = ms // The others are always first to fill the window.
	}
	var writes [8][]*offering
	repeat(c, ms, func() {
		for i, door := range c.Machines {
			writes[i] = slices.DeleteFunc(writes[i], func(o *offering) bool { return o.done })
			if door != quiet && len(writes[i]) < 4 {
				writes[i] = append(writes[i], offer(c, door, service.Call{Command: putOf(i, 64<<10)}))
			}
		}
	})
	for range 20 {
		renewal := renew(c, quiet, 1)
		if c.Run(time.Second); !renewal.done || renewal.Err != nil || leases(c) == 0 {
			t.Fatalf("after a second the renewal had %+v, and there were %d leases", renewal, leases(c))
		}
	}
}

// grant makes a lease numbered 1.
func grant(t *testing.T, c *Cluster, seconds int64) {
	t.Helper()
	if err := settle(t, c, c.Leader(), command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: seconds})); err != nil {
		t.Fatal(err)
	}
}

func slowDisks(c *Cluster, sync time.Duration) {
	for _, m := range c.Machines {
		m.Fsync = sync
	}
}

// B2490. A standby serves every call, so a relay may send it all its renewals.
func TestExpiryWaitsForRenewalsOnTheirWayToAStandbyUnlessItIsSlow(t *testing.T) {
	const lasts, waited = 3 * time.Second, 2 * time.Second
	for delay, lag := range map[time.Duration]time.Duration{0: waited, 300 * ms: 0} {
		c, standbys := withStandbys(t, 3, 1)
		for _, l := range c.Links(standbys[0]) {
			l.Delay = delay
		}
		c.Run(3 * time.Second)
		if err := settle(t, c, c.Leader(), command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 2})); err != nil {
			t.Fatal(err)
		}
		granted := c.Now()
		repeat(c, 500*ms, func() { offer(c, standbys[0], service.Call{Command: service.RenewalOf(2), RelayWait: waited}) })
		within(t, c, 10*time.Second, "the lease's end", func() bool { return leases(c) == 0 })
		if lasted := c.Now() - granted; (lasted - lasts - lag).Abs() > 600*ms {
			t.Errorf("with the standby's links %v late, the lease lasted %v, want %v", delay, lasted, lasts+lag)
		}
	}
}
