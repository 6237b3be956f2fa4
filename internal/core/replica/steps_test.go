package replica_test

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// Nothing leaves a replica during a step, so a leader that logged a whole backlog in one would seem to have stopped (B1830).
func TestALeaderLogsOneFullEntryInAStep(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=5 batch-bytes=1024\nhold type=forward")
	leader, value, answers := s.node("r1"), bytes.Repeat([]byte("v"), 8<<10), 0
	for _, n := range s.nodes[1:] {
		s.submit(n, api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: value}, store.Write, func(a service.Answer) { must(a.Err); answers++ })
	}
	for _, p := range s.held {
		m := new(wire.Message)
		must(m.UnmarshalVTUnsafe(p.data))
		leader.replica.Receive(s.node(p.from).id, m, leader.now)
	}
	for step := 1; step <= 4; step++ {
		next, logged := leader.replica.Step(leader.now), 0
		for _, record := range leader.records {
			for _, e := range record.Entries {
				logged += bytes.Count(e.Data, value)
			}
		}
		if logged != step || step < 4 && next > leader.now {
			t.Fatalf("%d steps have logged %d puts, and the next is due after %v", step, logged, next-leader.now)
		}
	}
	s.play(t, "heal")
	s.waitFor("the answers", func() bool { return answers == 4 })
}
