package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// hand hands a machine a command directly, outside the recorded workload.
func hand(m *Machine, op api.Op, request proto.Message, session, sequence uint64, reply func(service.Answer)) {
	body, _ := proto.Marshal(request)
	kind, _ := store.Check(op, body)
	command := &api.Command{Op: op, Body: body, Session: session, Sequence: sequence}
	p := m.process
	p.post(input{bytes: len(body), do: func(now time.Duration) { p.submit(command, kind, false, now, reply) }})
}

// Each costly put is sent through two frontends at once, and the leader is killed while most are deferred.
func TestCostlyCommandsTakeTurnsAndRunOnce(t *testing.T) {
	const puts, valueBytes, session = 200, 1 << 20, 77
	c := founded(t, Config{})
	doors, key := followers(c)[:2], []byte("large")
	hand(doors[0], api.Op_OP_PUT, &pb.PutRequest{Key: key, Value: make([]byte, valueBytes)}, 0, 0, func(service.Answer) {})
	c.Run(time.Second)

	revisions, answers, began := map[uint64]int64{}, 0, c.Now()
	for sequence := uint64(1); sequence <= puts; sequence++ {
		for _, m := range doors {
			hand(m, api.Op_OP_PUT, &pb.PutRequest{Key: key, IgnoreValue: true}, session, sequence, func(a service.Answer) {
				var response pb.PutResponse
				_ = proto.Unmarshal(a.Body, &response)
				revision := response.GetHeader().GetRevision()
				if earlier := revisions[sequence]; a.Err != nil || earlier != 0 && earlier != revision {
					t.Errorf("put %d gave %v, at revision %d after %d", sequence, a.Err, revision, earlier)
				}
				revisions[sequence] = revision
				answers++
			})
		}
	}
	c.Run(100 * ms)
	mustPut(t, c, doors[0], 1)
	if len(revisions) == 0 || len(revisions) > puts/2 {
		t.Errorf("%d costly puts ran within %v, when a cheap one had", len(revisions), c.Now()-began)
	}
	leader := c.Leader()
	leader.Kill()
	within(t, c, 4*time.Second, "the costly puts", func() bool { return answers == 2*puts })

	// These comparisons cost more than an ordinary read may, so the read takes its turn too.
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, KeysOnly: true}}},
	}}
	var response pb.TxnResponse
	for range 127 {
		txn.Compare = append(txn.Compare, &pb.Compare{Key: key, RangeEnd: []byte("largf"), Result: pb.Compare_GREATER})
	}
	const reads = 30
	answers = 0
	for range reads {
		hand(doors[0], api.Op_OP_TXN, txn, 0, 0, func(a service.Answer) {
			if a.Err != nil || proto.Unmarshal(a.Body, &response) != nil {
				t.Fatalf("a read gave %v", a.Err)
			}
			answers++
		})
	}
	within(t, c, time.Second, "the reads", func() bool { return answers == reads })
	if version := response.Responses[0].GetResponseRange().Kvs[0].Version; version != 1+puts {
		t.Errorf("%d puts made %d versions", 1+puts, version)
	}
}
