package replica_test

import (
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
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

func TestChangesWithoutPermissionAreDeniedLikeOtherWrites(t *testing.T) {
	const flood = 200
	s := withUsers(t)
	before, denied := s.node("r1").status.Applied, 0
	for range flood {
		s.submitAs("guest", 1, api.Op_OP_MEMBER_REMOVE, &pb.MemberRemoveRequest{ID: 2}, func(a service.Answer) {
			if errors.Is(a.Err, rpctypes.ErrGRPCPermissionDenied) {
				denied++
			}
		})
	}
	s.asRoot(api.Op_OP_MEMBER_ADD, &pb.MemberAddRequest{PeerURLs: []string{"http://r4:2380"}})
	s.waitFor("the denials", func() bool { return denied == flood })
	if entries := s.node("r1").status.Applied - before; entries > flood/10 {
		t.Errorf("%d denials and one change took %d entries", flood, entries)
	}
}

func TestAChangeThatMustWaitIsNotSentAgainAtEveryCommit(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3 \n hang-disk r3")
	before := s.node("r1").status.Applied
	s.play(t, "remove r1 r2", "r1: remove r2: etcdserver: unhealthy cluster")
	if entries := s.node("r1").status.Applied - before; entries > 250 {
		t.Errorf("a wait of two seconds took %d entries", entries)
	}
}

func TestALearnerThatHasJustBeenMovedIsNotPromoted(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=1 \n add-member r1 learner \n await serving r2 \n run 1s")
	must(s.move("r2"))
	s.play(t, "promote r1 r2 \n await answers", "r1: promote r2: etcdserver: can only promote a learner member which is in sync with leader")
	s.play(t, "heal \n run 1s \n promote r1 r2 \n await answers", "r1: promote r2: acknowledged")
}
