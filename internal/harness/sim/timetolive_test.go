package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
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
