package replica_test

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestEachCopyOfAWriteEndsAtItsOwnDeadline(t *testing.T) {
	const ms = time.Millisecond
	s := newScript(t)
	s.play(t, "cluster size=3\nhold from=r2")
	n := s.node("r2")
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k")})
	answers := 0
	for i, timeout := range []time.Duration{800 * ms, 100 * ms, 600 * ms, 300 * ms} {
		deadline := n.now + timeout
		done := func(a service.Answer) {
			answers++
			if late := n.now - deadline; late < 0 || late > 100*ms || a.Outcome != service.Unknown {
				t.Errorf("a call of %v ended %v late, with %+v", timeout, late, a)
			}
		}
		command := &api.Command{Op: api.Op_OP_PUT, Body: body, Session: 7, Sequence: uint64(1 + i/2), Born: 1}
		n.replica.Submit(&service.Call{Command: command, Timeout: timeout, Done: done}, store.Write, n.now)
	}
	s.waitFor("every answer", func() bool { return answers == 4 })
}
