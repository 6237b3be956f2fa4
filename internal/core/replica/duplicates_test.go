package replica_test

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// On narrow links a large write takes seconds to reach the followers, and its hedge almost as long to reach the leader.
func TestAHedgeIsNotLoggedWhileItsWriteIsCrossing(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3\nhold from=r1")
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), Value: []byte("the hedged value")})
	answers := 0
	for _, name := range []string{"r1", "r2"} {
		n, command := s.node(name), &api.Command{Op: api.Op_OP_PUT, Body: body, Session: 7, Sequence: 1, Born: 1}
		n.replica.Submit(&service.Call{Command: command, Done: func(a service.Answer) { must(a.Err); answers++ }}, store.Write, n.now)
		s.play(t, "trickle 500ms from=r1 to=(r2,r3)")
	}
	copies := 0
	for _, p := range s.held {
		if p.to == "r3" {
			copies += bytes.Count(p.data, body) + gapsLongerThan(len(body), p.data)
		}
	}
	if copies != 1 {
		t.Errorf("the leader sent a follower %d copies", copies)
	}
	s.play(t, "heal\ndeliver any from=r1")
	s.waitFor("both answers", func() bool { return answers == 2 })
}

func gapsLongerThan(size int, message []byte) (n int) {
	m := new(wire.Message)
	must(m.UnmarshalVTUnsafe(message))
	for _, e := range m.Raft.GetEntries() {
		for _, g := range e.Gaps {
			if int(g.Size) > size {
				n++
			}
		}
	}
	return n
}
