package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// The leader would not count its own pause, but it dies before its next tick. A successor that ran meanwhile counts it.
func TestTimeToLiveAllowsForTimeThatOnlyASuccessorCounts(t *testing.T) {
	for awake := range 2 {
		c := founded(t, Config{Replicas: 3})
		grant(t, c, 30)
		hangLogs(c, 3*time.Second) // so that the next stall counts
		c.Run(4 * time.Second)
		leader, paused := c.Leader(), followers(c)[1-awake]
		hangLogs(c, 4*time.Second)
		c.Run(200 * ms)
		leader.Pause(3 * time.Second)
		paused.Pause(3 * time.Second)
		c.Run(3 * time.Second)

		asked := c.Now()
		question := offer(c, leader, service.Call{Command: command(api.Op_OP_LEASE_TIME_TO_LIVE, &pb.LeaseTimeToLiveRequest{ID: 1})})
		within(t, c, 500*ms, "an answer", func() bool { return question.done })
		if question.Err != nil {
			t.Fatal(question.Err)
		}
		said := time.Duration(decode(question.Body, new(pb.LeaseTimeToLiveResponse)).TTL) * time.Second
		leader.Kill()
		within(t, c, 40*time.Second, "the expiry", func() bool { return leases(c) == 0 })
		if lasted := c.Now() - asked; lasted < said {
			t.Errorf("TimeToLive said %v, and the lease lasted %v", said, lasted)
		}
	}
}

// loseNewTicks loses every append that has a tick of its sender's own term.
func loseNewTicks(m *wire.Message) {
	isNewTick := func(logged *wire.LogEntry) bool {
		var e wire.Entry
		return logged.Term == m.Raft.Term && proto.Unmarshal(logged.Data, &e) == nil && e.Tick != nil
	}
	if slices.ContainsFunc(m.GetRaft().GetEntries(), isNewTick) {
		m.Raft = nil
	}
}

// Each of several leaders is asked, and is deposed before it commits a tick. They differ on how much time has yet to be logged.
func TestTimeToLiveHoldsWhicheverSuccessorTicksFirst(t *testing.T) {
	for name, setApart := range map[string]func(*Cluster, *Machine){
		"some get the last tick late": func(c *Cluster, m *Machine) {
			isolate(c, true, m)
			c.After(3*time.Second, func() { isolate(c, false, m) })
		},
		"some forget the slow commit": func(_ *Cluster, m *Machine) {
			m.Kill()
			m.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for apart := range 3 {
				for deposed := 1; deposed <= 3; deposed++ {
					c := founded(t, Config{})
					grant(t, c, 30)
					hangLogs(c, 3*time.Second) // so that the next stall counts
					c.Run(4 * time.Second)
					for _, m := range followers(c)[apart : apart+2] {
						setApart(c, m)
					}
					c.Run(900 * ms)
					hangLogs(c, 3*time.Second)
					c.Leader().Kill()
					c.Run(3 * time.Second)
					askSuccessors(t, c, deposed)
				}
			}
		})
	}
}

func askSuccessors(t *testing.T, c *Cluster, n int) {
	c.tamper = loseNewTicks
	asked := map[*offering]time.Duration{}
	for range n {
		within(t, c, 5*time.Second, "an election", func() bool { return c.Leader() != nil })
		leader, elections := c.Leader(), c.Elections()
		question := command(api.Op_OP_LEASE_TIME_TO_LIVE, &pb.LeaseTimeToLiveRequest{ID: 1})
		asked[offer(c, leader, service.Call{Command: question})] = c.Now()
		c.Run(50 * ms)
		isolate(c, true, leader)
		within(t, c, 5*time.Second, "the next election", func() bool { return c.Elections() > elections })
		isolate(c, false, leader)
	}
	c.tamper = nil
	within(t, c, 40*time.Second, "the expiry", func() bool { return leases(c) == 0 })
	for question, at := range asked {
		if !question.done || question.Err != nil {
			t.Fatalf("the answer is %+v", question)
		}
		said := time.Duration(decode(question.Body, new(pb.LeaseTimeToLiveResponse)).TTL) * time.Second
		if lasted := c.Now() - at; lasted < said {
			t.Errorf("TimeToLive said %v, and the lease lasted %v", said, lasted)
		}
	}
}

func TestTimeToLiveIsExactAgainAfterAnOutage(t *testing.T) {
	c := founded(t, Config{})
	ask := func() int64 {
		question := offer(c, c.Leader(), service.Call{Command: command(api.Op_OP_LEASE_TIME_TO_LIVE, &pb.LeaseTimeToLiveRequest{ID: 1})})
		within(t, c, time.Second, "an answer", func() bool { return question.done })
		return decode(question.Body, new(pb.LeaseTimeToLiveResponse)).TTL
	}
	c.Run(time.Second)
	hangLogs(c, 4500*ms)
	c.Run(4 * time.Second)
	ask()
	c.Run(time.Second)
	grant(t, c, 10)
	if said := ask(); said < 9 {
		t.Errorf("a new lease of 10 s has %d", said)
	}
}
