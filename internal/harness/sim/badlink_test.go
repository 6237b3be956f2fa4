package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// eventCounter is a watch sink that counts the responses with events.
type eventCounter struct {
	responses int
	ended     error
}

func (e *eventCounter) Send(_, events []byte) bool {
	if len(events) > 0 {
		e.responses++
	}
	return true
}

func (e *eventCounter) End(err error) { e.ended = err }

func watchKey(m *Machine, key []byte) *eventCounter { return watchRange(m, key, nil) }

func watchRange(m *Machine, key, end []byte) *eventCounter {
	counter := new(eventCounter)
	p := m.process
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: end}}
	p.onStateLoop(func(loop *state.Loop) {
		stream := loop.OpenWatch(counter)
		if stream != nil {
			stream.Request(&pb.WatchRequest{RequestUnion: create})
		}
	})
	return counter
}

// A client that knows only one replica keeps a lease and a watch there, while that replica's link
// to the leader is down.
func TestOneBadLinkCostsNoLeaseAndSilencesNoWatch(t *testing.T) {
	cuts := map[string]struct{ toLeader, fromLeader bool }{
		"to the leader":   {toLeader: true},
		"from the leader": {fromLeader: true},
		"both ways":       {toLeader: true, fromLeader: true},
	}
	for _, replicas := range []int{3, 5} {
		for name, cut := range cuts {
			t.Run(fmt.Sprint(replicas, " replicas, ", name), func(t *testing.T) {
				c := founded(t, Config{Replicas: replicas})
				leader, follower := c.Leader(), followers(c)[0]
				const lease, ttlSeconds = 7, 3
				err := settle(t, c, follower, command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: lease, TTL: ttlSeconds}))
				if err != nil {
					t.Fatal(err)
				}
				c.Link(follower, leader).Cut = cut.toLeader
				c.Link(leader, follower).Cut = cut.fromLeader
				events := watchKey(follower, []byte("k000001"))

				const rounds = 4 * ttlSeconds
				for round := range rounds {
					renew := command(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: lease})
					renewal := offer(c, follower, service.Call{Command: renew})
					offer(c, leader, service.Call{Command: putOf(1, 1)})
					c.Run(time.Second)
					var response pb.LeaseKeepAliveResponse
					if !renewal.done || proto.Unmarshal(renewal.Body, &response) != nil || response.TTL != ttlSeconds {
						t.Fatalf("renewal %d got %+v%s", round, renewal, c.describe())
					}
				}
				if events.responses != rounds || events.ended != nil {
					t.Errorf("the watch saw %d of %d writes, and ended with %v", events.responses, rounds, events.ended)
				}
				if c.Leader() != leader {
					t.Error("the leader changed")
				}
				if via := follower.Status().Members[leader.index].Via; via == 0 {
					t.Error("the follower's status does not show the bad link")
				}

				c.Link(follower, leader).Cut = false
				c.Link(leader, follower).Cut = false
				within(t, c, 10*time.Second, "the direct link to be used again", func() bool {
					return follower.Status().Members[leader.index].Via == 0 && leader.Status().Members[follower.index].Via == 0
				})
			})
		}
	}
}

// A replica that pauses is silent on every link at once, and is heard again on all at about once.
func TestAPauseIsNoBadLink(t *testing.T) {
	c := founded(t, Config{})
	for _, pause := range []time.Duration{250 * ms, 320 * ms, 700 * ms, 3 * time.Second} {
		followers(c)[0].Pause(pause)
		c.Run(pause + time.Second)
	}
	if n := c.Reached["message sent by a detour"]; n > 0 {
		t.Errorf("%d messages took a detour", n)
	}
}

// A starved process serves its connections in turn, so each is silent for a while.
func TestAStarvedReplicaIsNoBadLink(t *testing.T) {
	c := founded(t, Config{})
	starved := followers(c)[0]
	repeat(c, 100*ms, func() { starved.Pause(90 * ms) })
	c.Run(time.Second)
	c.Link(starved, c.Leader()).FrozenUntil = c.Now() + 2*time.Second
	c.Run(2 * time.Second)
	if n := c.Reached["message sent by a detour"]; n > 0 {
		t.Errorf("%d messages took a detour", n)
	}
}

// A replica dies while it accuses another, which recovers. Two of that one's links break later.
func TestTheDeadKeepNoLinkFromItsDetour(t *testing.T) {
	c := founded(t, Config{Replicas: 5})
	leader, rest := c.Leader(), followers(c)
	rest[0].Pause(time.Second)
	c.Run(800 * ms)
	rest[1].Kill()
	c.Run(5 * time.Second)
	for _, m := range []*Machine{leader, rest[2]} {
		c.Link(rest[0], m).Cut, c.Link(m, rest[0]).Cut = true, true
	}
	c.Run(2 * time.Second)
	if c.Leader() != leader || leader.Status().Members[rest[0].index].Via == 0 {
		t.Errorf("the link has no detour%s", c.describe())
	}
}

func TestALeaderSaysWhileALargeWriteIsCrossing(t *testing.T) {
	c := founded(t, Config{})
	leader, said := c.Leader(), false
	c.overhear = func(from, _ *Machine, m *wire.Message) {
		if from == leader && m.Report != nil {
			said = m.Report.LongWrite
		}
	}
	for _, bytes := range []int{100 << 10, 1 << 10} {
		if err := settle(t, c, leader, putOf(1, bytes)); err != nil {
			t.Fatal(err)
		}
		if c.Run(200 * ms); said != (bytes > 64<<10) {
			t.Errorf("after a write of %d bytes it says %v", bytes, said)
		}
		c.Run(time.Second)
	}
}
