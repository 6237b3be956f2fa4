package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// Two leases of 3 s are abandoned, of which a relay renewed one. That relay falls silent at once.
func TestOnlyALeaseBehindASilentRelayIsSparedAndOnlySoLong(t *testing.T) {
	const relay = 7
	tell := func(c *Cluster, news func(*lease.Relays, uint64, time.Duration)) {
		for _, m := range c.Machines {
			p := m.process
			p.post(input{do: func(now time.Duration) { news(p.replica.Relays(), relay, now) }})
		}
	}
	for name, each := range map[string]struct {
		then func(*Cluster)
		gain time.Duration
	}{
		"it stays frozen":    {func(*Cluster) {}, 5 * time.Second},
		"the leader changes": {func(c *Cluster) { _ = moveLeader(c, followers(c)[0]) }, 5 * time.Second},
		"it is killed":       {func(c *Cluster) { tell(c, (*lease.Relays).Gone) }, 0},
		"it wakes": {func(c *Cluster) {
			c.After(3300*ms, func() { repeat(c, 100*ms, func() { tell(c, (*lease.Relays).Heard) }) })
		}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, Config{Replicas: 3})
			for id := range int64(2) {
				renewal := service.RenewalOf(1 + id)
				renewal.Session, renewal.Sequence = relay+uint64(id), 1
				granting := command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1 + id, TTL: 3})
				if settle(t, c, c.Leader(), granting) != nil || settle(t, c, c.Leader(), renewal) != nil {
					t.Fatal("a lease was not granted and renewed")
				}
			}
			tell(c, (*lease.Relays).Heard)
			each.then(c)
			within(t, c, 4300*ms, "the other lease's end", func() bool { return leases(c) < 2 })
			due := c.Now()
			within(t, c, each.gain+300*ms, "the end of the relay's lease", func() bool { return leases(c) == 0 })
			if gained := c.Now() - due; gained < each.gain-300*ms {
				t.Errorf("it gained %v, want %v", gained, each.gain)
			}
		})
	}
}

// A follower that is starved, or that the relay cannot reach, finds silent a relay that is well.
func TestAFollowerDoesNotHaveARelaySparedThatTheLeaderHears(t *testing.T) {
	const relay = 7
	c := founded(t, Config{Replicas: 3})
	ping := func(m *Machine) {
		p := m.process
		p.post(input{do: func(now time.Duration) { p.replica.Relays().Heard(relay, now) }})
	}
	renewal := service.RenewalOf(1)
	renewal.Session, renewal.Sequence = relay, 1
	granting := command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 3})
	if settle(t, c, c.Leader(), granting) != nil || settle(t, c, c.Leader(), renewal) != nil {
		t.Fatal("a lease was not granted and renewed")
	}
	ping(followers(c)[0])
	repeat(c, lease.RelayPingInterval, func() { ping(c.Leader()) })
	within(t, c, 4300*ms, "the lease's end", func() bool { return leases(c) == 0 })
}
