package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/replica"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/wire"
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

func leases(c *Cluster) int { return c.ledger.store.Leases() }

// delayForwarding makes the way to the leader long, which holds the doors to a few renewals a round trip.
func delayForwarding(c *Cluster) {
	for _, m := range c.Machines {
		for _, link := range c.Links(m) {
			link.Delay = 20 * ms
		}
	}
}

func TestExpiryWaitsForRenewalsThatQueue(t *testing.T) {
	c := withShortLease(t)
	delayForwarding(c)
	c.Run(1500 * ms)
	for _, door := range c.Machines {
		for range 1000 {
			renew(c, door, 2)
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
						renew(c, door, 2)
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
