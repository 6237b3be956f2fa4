package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// play runs commands that must print what is given.
func (s *script) play(t *testing.T, commands string, want ...string) {
	t.Helper()
	if got := strings.TrimSpace(s.runBlock(commands)); got != strings.Join(want, "\n") {
		t.Fatalf("%s\nprinted %q, want %q", commands, got, want)
	}
}

// submitAs sends a user's write to r1.
func (s *script) submitAs(user string, client uint64, op api.Op, request proto.Message, done func(service.Answer)) {
	body, err := proto.Marshal(request)
	must(err)
	n := s.node("r1")
	n.replica.Submit(&service.Call{Command: &api.Command{Op: op, Body: body, Credential: api.Vouch(user)}, Client: client, Done: done}, store.Write, n.now)
}

func (s *script) asRoot(op api.Op, request proto.Message) {
	answered := false
	s.submitAs("root", 0, op, request, func(a service.Answer) { must(a.Err); answered = true })
	s.waitFor("root's request", func() bool { return answered })
}

// withUsers starts three replicas, whose disks all know that root and admin have the root role, and guest has none.
func withUsers(t *testing.T) *script { return withUsersAfter(t, "cluster size=3") }

func withUsersAfter(t *testing.T, setUp string) *script {
	s := newScript(t)
	s.play(t, setUp)
	for _, name := range []string{"root", "admin", "guest"} {
		s.asRoot(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}})
		if name != "guest" {
			s.asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: name, Role: "root"})
		}
	}
	s.asRoot(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})
	s.play(t, "run 2s")
	return s
}

func (s *script) acceptsRisk(name, user string) bool {
	n := s.node(name)
	return n.replica.AcceptRisk(api.Vouch(user), 0, n.now) == nil
}

// goesOnForRoot asks members in turn, as the command does, and waits for the first of them to serve.
func (s *script) goesOnForRoot(t *testing.T, names ...string) {
	t.Helper()
	if !slices.ContainsFunc(names, func(name string) bool { return s.acceptsRisk(name, "root") }) {
		t.Fatal("root was refused")
	}
	s.waitFor("a leader", func() bool { return s.node(names[0]).replica.Status().Serving })
}

func TestAnEmptyReplicaLetsNobodyAcceptRisk(t *testing.T) {
	s := withUsers(t)
	s.play(t, "isolate r1 \n isolate r3 \n restart r2 \n wipe r3 \n run 1s")
	if err := s.node("r3").replica.RequireRoot(nil); err == nil {
		t.Error("before it has heard a peer, it takes a stranger for root")
	}
	s.play(t, "heal \n isolate r1 \n run 1s")
	if s.acceptsRisk("r3", "") || s.acceptsRisk("r2", "") || s.acceptsRisk("r2", "guest") {
		t.Error("the risk was accepted without root")
	}
	if !s.acceptsRisk("r2", "root") {
		t.Error("root was refused")
	}
}

func TestAnOldDiskDoesNotLetADeletedUserAcceptRisk(t *testing.T) {
	s := withUsers(t)
	s.play(t, "isolate r3")
	s.asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "admin"})
	s.play(t, "run 2s \n heal \n isolate r1 \n restart r2 r3 \n run 1s")
	if s.acceptsRisk("r2", "admin") || s.acceptsRisk("r3", "admin") {
		t.Error("the risk was accepted by a deleted user")
	}
	if !s.acceptsRisk("r2", "root") {
		t.Error("root was refused")
	}
}

func TestAForgottenWriteIsKnownNotToHaveRunOnlyIfEveryCopyWasSeen(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3 tail-bytes=1024")
	frontend := "r2"
	write := func(sequence, lowest, born uint64) *service.Answer {
		answer, n := new(service.Answer), s.node(frontend)
		body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k")})
		command := &api.Command{Op: api.Op_OP_PUT, Body: body, Session: 7, Sequence: sequence, LowestUnanswered: lowest, Born: born}
		n.replica.Submit(&service.Call{Command: command, Done: func(a service.Answer) { *answer = a }}, store.Write, n.now)
		s.settle()
		return answer
	}
	write(9, 9, 1)
	if a := write(1, 1, 1); a.Err != api.ErrForgotten || !a.NotRun {
		t.Errorf("the only copy got %+v", a)
	}
	if a := write(10, 10, 1<<40); a.Err != api.ErrForgotten || a.NotRun {
		t.Errorf("one that may be valid later got %+v", a)
	}
	s.play(t, "drop type=forward")
	a := write(2, 1, 1)
	if s.play(t, "heal \n run 1s"); a.Err != api.ErrForgotten || !a.NotRun {
		t.Errorf("one that was sent again got %+v", a)
	}

	// This one runs and is forgotten in the stretch that its frontend then skips by copying the state.
	s.play(t, "drop to=r2")
	a = write(11, 11, 1)
	frontend = "r1"
	if later := write(12, 12, 1); later.Err != nil || later.Body == nil {
		t.Fatalf("a later one got %+v", later)
	}
	s.play(t, "put r1 missed times=20 \n run 100ms", "r1: put missed: acknowledged")
	if s.play(t, "heal \n run 1s"); a.Err != api.ErrForgotten || a.NotRun {
		t.Errorf("one that ran unseen got %+v", a)
	}
}

func TestALearnerWithNewerUsersDoesNotBlockAcceptingRisk(t *testing.T) {
	s := withUsersAfter(t, "cluster size=3 \n add-member r1 learner \n run 2s")
	s.play(t, "isolate r3")
	s.asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "guest"})
	s.play(t, "run 2s \n heal \n isolate r1 \n wipe r2 \n restart r3 \n run 1s")
	s.goesOnForRoot(t, "r3", "r4")
}

func TestAUserWhoseDeletionOnlyALearnerKnowsCannotAcceptRisk(t *testing.T) {
	s := withUsersAfter(t, "cluster size=3 \n add-member r1 learner \n run 2s")
	s.play(t, "isolate r3")
	s.asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "admin"})
	s.play(t, "run 2s \n heal \n isolate r1 \n wipe r2 \n restart r3 \n run 1s")
	if s.acceptsRisk("r2", "admin") || s.acceptsRisk("r3", "admin") || s.acceptsRisk("r4", "admin") {
		t.Error("the risk was accepted by a deleted user")
	}
	s.play(t, "isolate r4 \n run 2s")
	s.goesOnForRoot(t, "r3")
}

func withUsersOnlyAtALearner(t *testing.T) *script {
	s := newScript(t)
	s.play(t, "cluster size=3 \n add-member r1 learner \n run 2s")
	s.asRoot(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: "root", Options: &authpb.UserAddOptions{NoPassword: true}})
	s.asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
	s.play(t, "run 2s \n isolate r3")
	s.asRoot(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})
	s.play(t, "run 2s \n heal \n isolate r1 \n wipe r2 \n restart r3 \n run 1s")
	return s
}

func TestALearnerThatAloneSawAuthEnabledDoesNotBlockAcceptingRisk(t *testing.T) {
	s := withUsersOnlyAtALearner(t)
	if s.acceptsRisk("r2", "") || s.acceptsRisk("r3", "") || s.acceptsRisk("r4", "") {
		t.Error("the risk was accepted by a stranger")
	}
	s.goesOnForRoot(t, "r3", "r4")
}

func TestAVoterThatLacksAnAbsentLearnersUsersNamesTheWayOut(t *testing.T) {
	s := withUsersOnlyAtALearner(t)
	s.play(t, "isolate r4 \n run 2s")
	n := s.node("r3")
	if err := n.replica.AcceptRisk(nil, 0, n.now); err == nil || !strings.Contains(err.Error(), "restart this one") {
		t.Errorf("a stranger got %v", err)
	}
	s.play(t, "restart r2 r3 \n run 1s")
	if !s.acceptsRisk("r3", "root") {
		t.Error("root was refused even by a voter that has not heard the learner")
	}
}

// A hedge is refused at r1 while r2's copy is on its way to the leader. Neither refusal is kept in the session.
func TestAnotherDoorsRefusalDoesNotSpeakForACopyOnItsWay(t *testing.T) {
	for _, tc := range []struct {
		name       string
		credential []byte
		refusal    error
	}{
		{"bad token", []byte("void"), rpctypes.ErrGRPCInvalidAuthToken},
		{"no token", nil, rpctypes.ErrGRPCUserEmpty},
		{"another user's session", api.Vouch("admin"), api.ErrNotOwner},
	} {
		for _, turnedOff := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, authentication turned off %v", tc.name, turnedOff), func(t *testing.T) {
				s := withUsers(t)
				write := func(frontend string, sequence uint64, credential []byte) *service.Answer {
					answer, n := &service.Answer{Outcome: service.Unknown}, s.node(frontend)
					body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k")})
					command := &api.Command{Op: api.Op_OP_PUT, Body: body, Session: 7, Sequence: sequence, Born: 1, Credential: credential}
					n.replica.Submit(&service.Call{Command: command, Done: func(a service.Answer) { *answer = a }}, store.Write, n.now)
					s.play(t, "run 10ms")
					return answer
				}
				must(write("r1", 1, api.Vouch("root")).Err)
				s.play(t, "hold type=forward")
				slow := write("r2", 2, tc.credential)
				if hedge := write("r1", 2, tc.credential); hedge.Err != tc.refusal {
					t.Fatalf("the hedge got %+v", hedge)
				}
				want := tc.refusal
				if turnedOff {
					s.asRoot(api.Op_OP_AUTH_DISABLE, &pb.AuthDisableRequest{})
					want = nil
				}
				if s.play(t, "heal \n deliver \n run 10ms"); slow.Outcome != service.Final || slow.Err != want {
					t.Errorf("the slow copy got %+v, want the error %v", slow, want)
				}
			})
		}
	}
}
