package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

func hangLogs(c *Cluster, d time.Duration) {
	for _, m := range c.Machines {
		m.logHungUntil = c.Now() + d
	}
}

func delayEveryLink(c *Cluster, d time.Duration) {
	for _, m := range c.Machines {
		for _, link := range c.Links(m) {
			link.Delay = d
		}
	}
}

func TestSlowCommitsDoNotSlowTheLeaseClock(t *testing.T) {
	for name, slow := range map[string]func(*Cluster){
		"slow disks":      func(c *Cluster) { slowDisks(c, 700*ms) },
		"slow links":      func(c *Cluster) { delayEveryLink(c, 400*ms) },
		"repeated stalls": func(c *Cluster) { repeat(c, 2*time.Second, func() { hangLogs(c, 1800*ms) }) },
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{})
			grant(t, c, 60)
			slow(c)
			if c.Run(60 * time.Second); leases(c) == 0 {
				t.Fatal("the lease expired early")
			}
			within(t, c, 6*time.Second, "the expiry", func() bool { return leases(c) == 0 })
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

// Package etcdapi reads a LeaseKeepAlive stream however many of its renewals are unanswered.
func TestLeasesThatShareAStreamOutlastSlowCommits(t *testing.T) {
	const held, ttl = 5000, 10
	c := founded(t, Config{})
	door := followers(c)[0]
	for id := range int64(held) {
		offer(c, door, service.Call{Command: command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: id + 1, TTL: ttl})})
	}
	within(t, c, time.Second, "the grants", func() bool { return leases(c) == held })
	repeat(c, ttl*time.Second/3, func() {
		for id := range int64(held) {
			renew(c, door, id+1)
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
	checkTimeToLiveDuringAStall(t, c)
}

func checkTimeToLiveDuringAStall(t *testing.T, c *Cluster) {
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

func TestChangesOfLeaderDuringSlowCommitsDoNotSlowTheLeaseClock(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 60)
	slowDisks(c, 700*ms)
	granted, elections := c.Now(), c.Elections()
	repeat(c, 100*ms, func() {
		if leader := c.Leader(); leader != nil && !leader.process.replica.NewInOffice(leader.process.clock()) { // as a server waits
			_ = moveLeader(c, followers(c)[0])
		}
	})
	c.Run(20 * time.Second) // The first long wait is an outage, which does not count.
	left := 60*time.Second - time.Duration(c.ledger.store.Clock())*ms
	expired := func() bool { return leases(c) == 0 }
	c.RunUntil(left, expired) // It may end sooner, since the clock has yet to count an election that is under way.
	lasted, counted := c.Now()-granted, time.Duration(c.ledger.store.Clock())*ms
	early := expired() && min(lasted, counted) < 60*time.Second+lease.SlackMillis*ms
	if early || c.Elections() < elections+8 {
		t.Fatalf("%d leases are left after %v and %d elections, and the clock reads %v", leases(c), lasted, c.Elections()-elections, counted)
	}
	within(t, c, 12*time.Second, "the expiry", expired)
}

// The tick that follows the renewal is mostly for time before it.
func TestALeaseLastsItsTTLFromARenewalDuringALongTick(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 20)
	hangLogs(c, 3*time.Second) // so that the next stall counts
	c.Run(4 * time.Second)
	hangLogs(c, 4*time.Second)
	c.Run(3500 * ms)
	renewal := renew(c, c.Leader(), 1)
	if c.Run(20 * time.Second); renewal.Err != nil || leases(c) == 0 {
		t.Fatalf("the renewal gave %v, and %d leases are left a TTL later", renewal.Err, leases(c))
	}
	within(t, c, 2*time.Second, "the expiry", func() bool { return leases(c) == 0 })
}

func TestALeaseLastsItsTTLFromARenewalAnywhereInRepeatedStalls(t *testing.T) {
	answered := 0
	for offset := time.Duration(0); offset < 8*time.Second; offset += 1500 * ms {
		c := founded(t, Config{})
		grant(t, c, 40)
		repeat(c, 8*time.Second, func() { hangLogs(c, 7900*ms) })
		c.Run(32*time.Second + offset)
		sent := c.Now()
		renewal := renew(c, c.Leader(), 1)
		within(t, c, time.Minute, "the expiry", func() bool { return leases(c) == 0 })
		if renewal.Err != nil {
			continue
		}
		if answered++; c.Now()-sent < 40*time.Second {
			t.Errorf("renewed %v into a stall, the lease lasted %v", offset, c.Now()-sent)
		}
	}
	if answered == 0 {
		t.Error("no renewal was answered")
	}
}

func TestALeaseLastsAsLongAsTimeToLiveSaysDuringAStallThatCounts(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 20)
	hangLogs(c, 3*time.Second)
	c.Run(4 * time.Second)
	checkTimeToLiveDuringAStall(t, c)
}

func TestALateCopyOfARenewalDoesNotProlongItsLease(t *testing.T) {
	c := founded(t, Config{})
	grant(t, c, 5)
	send := func(sequence uint64) {
		renewal := service.RenewalOf(1)
		renewal.Session, renewal.Sequence = 7, sequence
		if err := settle(t, c, followers(c)[0], renewal); err != nil {
			t.Fatal(err)
		}
	}
	send(1)
	send(2)
	c.Run(4 * time.Second)
	send(1)
	send(2)
	within(t, c, 2300*ms, "the expiry", func() bool { return leases(c) == 0 })
}

func TestALateCopyOfARenewalIsKnownWhateverCameBetween(t *testing.T) {
	renewalBy := func(session uint64) *api.Command {
		renewal := service.RenewalOf(1)
		renewal.Session, renewal.Sequence = session, 1
		return renewal
	}
	for name, between := range map[string][]*api.Command{
		"other senders": {renewalBy(8), service.RenewalOf(1), renewalBy(9)},
		"a new lease with the same ID": {
			command(api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: 1}),
			command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 5}),
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{})
			grant(t, c, 5)
			send := func(commands ...*api.Command) {
				for _, command := range commands {
					if err := settle(t, c, followers(c)[0], command); err != nil {
						t.Fatal(err)
					}
				}
			}
			send(renewalBy(7))
			send(between...)
			c.Run(4 * time.Second)
			send(renewalBy(7))
			within(t, c, 2300*ms, "the expiry", func() bool { return leases(c) == 0 })
		})
	}
}

// With authentication off, a lock may be any one of a crowd that looks just like it. So all must end in time.
func TestALockAmidLeasesWithKeysEndsInTime(t *testing.T) {
	const crowd, ttl = 60_000, 5
	c := founded(t, Config{Replicas: 3})
	for id := int64(1); id <= crowd; id++ {
		offer(c, c.Leader(), service.Call{Command: command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: id, TTL: ttl})})
		put := offer(c, c.Leader(), service.Call{Command: command(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Appendf(nil, "crowd/%06d", id), Lease: id})})
		if id%1000 == 0 {
			within(t, c, time.Second, "the puts", func() bool { return put.done })
		}
	}
	if leases(c) != crowd {
		t.Fatalf("there are %d leases", leases(c))
	}
	slowDisks(c, 200*ms)
	within(t, c, (ttl+1+5)*time.Second, "the expiry", func() bool { return leases(c) == 0 })
}

func TestAWatchedLockEndsAheadOfItsCrowd(t *testing.T) { checkWatchedLock(t, nil) }

func TestALockInAWatchedRangeEndsAheadOfItsCrowd(t *testing.T) {
	checkWatchedLock(t, []byte("crowd/020001"))
}

func checkWatchedLock(t *testing.T, rangeEnd []byte) {
	const crowd, lock = 40_000, 20_000
	c, name := founded(t, Config{Replicas: 3}), func(id int64) []byte { return fmt.Appendf(nil, "crowd/%06d", id) }
	slowDisks(c, 5*ms)
	for id := int64(1); id <= crowd; id++ {
		offer(c, c.Leader(), service.Call{Command: command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: id, TTL: 10})})
		put := offer(c, c.Leader(), service.Call{Command: command(api.Op_OP_PUT, &pb.PutRequest{Key: name(id), Lease: id})})
		if id%1000 == 0 {
			within(t, c, time.Second, "the puts", func() bool { return put.done })
		}
	}
	var ids []int64
	for id := int64(1); id <= crowd; id++ {
		ids = append(ids, id)
	}
	for set := range slices.Chunk(ids, 1000) { // so that all run out together
		offer(c, c.Leader(), service.Call{Command: service.RenewalOf(set...)})
	}
	waiter := watchRange(followers(c)[0], name(lock), rangeEnd)
	within(t, c, 15*time.Second, "the lock's end", func() bool { return waiter.responses > 0 })
	if left := leases(c); left < crowd/2 {
		t.Errorf("it waited until only %d leases were left", left)
	}
}
