package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func hangLogs(c *Cluster, d time.Duration) {
	for _, m := range c.Machines {
		m.logHungUntil = c.Now() + d
	}
}

func TestSlowCommitsDoNotSlowTheLeaseClock(t *testing.T) {
	for name, slow := range map[string]func(*Cluster){
		"slow disks":      func(c *Cluster) { slowDisks(c, 700*ms) },
		"repeated stalls": func(c *Cluster) { repeat(c, 2*time.Second, func() { hangLogs(c, 1800*ms) }) },
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{})
			grant(t, c, 60)
			slow(c)
			if c.Run(60 * time.Second); leases(c) == 0 {
				t.Fatal("the lease expired early")
			}
			var late error
			if !c.RunUntil(6*time.Second, func() bool { return leases(c) == 0 }) {
				late = errors.New("a lease of 60 s was still there after 66 s")
			}
			knownbug.Expect(t, "B154", late)
		})
	}
}

func TestChangesOfLeaderDoNotSlowTheLeaseClock(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 20)
	slowDisks(c, 60*ms)
	elections := c.Elections()
	repeat(c, time.Second, func() {
		if c.Leader() != nil {
			_ = moveLeader(c, followers(c)[0])
		}
	})
	if c.Run(20500 * ms); leases(c) == 0 || c.Elections() < elections+15 {
		t.Fatalf("%d leases are left after %d elections", leases(c), c.Elections()-elections)
	}
	within(t, c, 1500*ms, "the expiry", func() bool { return leases(c) == 0 })
}

// The holder waits for each answer, so it sends next to nothing during the outage.
func TestALeaseThatIsRenewedOutlastsAnOutage(t *testing.T) {
	for name, begin := range map[string]func(*Cluster, time.Duration){
		"hung disks": hangLogs,
		"hung disks and a new leader": func(c *Cluster, d time.Duration) {
			hangLogs(c, d)
			leader := c.Leader()
			c.After(d-100*ms, func() { isolate(c, true, leader) })
		},
		"no network": func(c *Cluster, d time.Duration) {
			isolate(c, true, c.Machines...)
			c.After(d, func() { isolate(c, false, c.Machines...) })
		},
	} {
		for _, length := range []time.Duration{4 * time.Second, 70 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				c := founded(t, Config{})
				grant(t, c, 2)
				door := followers(c)[0]
				c.After(time.Second, func() { begin(c, length) })
				for end := c.Now() + length + 25*time.Second; c.Now() < end; c.Run(700 * ms) {
					renewal := renew(c, door, 1)
					within(t, c, time.Minute, "an answer", func() bool { return renewal.done })
				}
				if leases(c) == 0 {
					t.Fatal("the lease expired")
				}
				within(t, c, 2600*ms, "the expiry, once it was abandoned", func() bool { return leases(c) == 0 })
			})
		}
	}
}

func TestAStallDoesNotProlongALeaseThatIsGrantedAfterIt(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 2)
	hangLogs(c, 4*time.Second)
	c.Run(4100 * ms)
	if err := settle(t, c, c.Leader(), command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 2, TTL: 2})); err != nil {
		t.Fatal(err)
	}
	within(t, c, 3300*ms, "the expiry", func() bool { return leases(c) == 0 })
}

// Package etcdapi reads no more of a LeaseKeepAlive stream while 64 of its renewals are unanswered.
func TestLeasesThatShareAStreamOutlastSlowCommits(t *testing.T) {
	const held, pipelined, ttl = 500, 64, 10
	c := founded(t, Config{})
	door := followers(c)[0]
	for id := range int64(held) {
		offer(c, door, service.Call{Command: command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: id + 1, TTL: ttl})})
	}
	within(t, c, time.Second, "the grants", func() bool { return leases(c) == held })
	var sent, read int64
	var pipeline []*offering
	repeat(c, ttl*time.Second/3, func() { sent += held })
	repeat(c, ms, func() {
		for len(pipeline) > 0 && pipeline[0].done {
			pipeline = pipeline[1:]
		}
		for ; read < sent && len(pipeline) < pipelined; read++ {
			pipeline = append(pipeline, renew(c, door, read%held+1))
		}
	})
	c.Run(time.Second)
	slowDisks(c, time.Second)
	if c.Run(40 * time.Second); leases(c) != held {
		t.Fatalf("%d leases of %d expired", held-leases(c), held)
	}
}

func TestALeaseLastsAsLongAsTimeToLiveSaysDuringAStall(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 20)
	hangLogs(c, 4500*ms)
	c.Run(4 * time.Second)
	asked := c.Now()
	question := offer(c, c.Leader(), service.Call{Command: command(api.Op_OP_LEASE_TIME_TO_LIVE, &pb.LeaseTimeToLiveRequest{ID: 1})})
	within(t, c, 400*ms, "an answer during the stall", func() bool { return question.done })
	if question.Err != nil {
		t.Fatal(question.Err)
	}
	said := time.Duration(decode(question.Body, new(pb.LeaseTimeToLiveResponse)).TTL) * time.Second
	within(t, c, 25*time.Second, "the expiry", func() bool { return leases(c) == 0 })
	if lasted := c.Now() - asked; lasted < said {
		t.Fatalf("TimeToLive said %v, and the lease lasted %v", said, lasted)
	}
}
