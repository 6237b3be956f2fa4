package replica_test

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

// move has r1 give a member another address, at which nothing listens.
func (s *script) move(name string) (err error) {
	answered := false
	request := &pb.MemberUpdateRequest{ID: s.node(name).id, PeerURLs: []string{"http://new-" + name + ":2380"}}
	s.submitAs("", 0, api.Op_OP_MEMBER_UPDATE, request, func(a service.Answer) { err, answered = a.Err, true })
	s.waitFor("the move", func() bool { return answered })
	if err == nil {
		s.runBlock(fmt.Sprint("drop to=", name))
	}
	return err
}

func TestASecondMoveWaitsForTheFirstMember(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3")
	must(s.move("r2"))
	if err := s.move("r3"); !errors.Is(err, rpctypes.ErrGRPCUnhealthy) {
		t.Fatalf("the second move gave %v", err)
	}
	s.play(t, "heal")
	must(s.move("r3"))
	s.play(t, "put r1 a \n await answers", "r1: put a: acknowledged")
}
