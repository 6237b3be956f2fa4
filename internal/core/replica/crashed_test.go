package replica_test

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAUserDeletedJustBeforeACrashCannotAcceptRisk(t *testing.T) {
	s := withUsers(t)
	s.asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "admin"})
	s.play(t, "isolate r1 \n restart r2 r3 \n run 1s")
	if s.acceptsRisk("r2", "admin") || s.acceptsRisk("r3", "admin") {
		t.Error("the risk was accepted by a deleted user")
	}
	s.goesOnForRoot(t, "r2", "r3")
}

func TestAChangeOfUsersThatOneLogHasJudgesTheRiskEverywhere(t *testing.T) {
	s := withUsers(t)
	s.play(t, "isolate r3")
	s.asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "admin"})
	s.play(t, "isolate r1 \n restart r2 r3 \n heal \n isolate r1 \n run 1s")
	if s.acceptsRisk("r2", "admin") || s.acceptsRisk("r3", "admin") {
		t.Error("the risk was accepted by a deleted user")
	}
	s.goesOnForRoot(t, "r2")
}

func TestAuthEnabledJustBeforeACrashKeepsStrangersFromAcceptingRisk(t *testing.T) {
	s := newScript(t)
	s.play(t, "cluster size=3")
	s.asRoot(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: "root", Options: &authpb.UserAddOptions{NoPassword: true}})
	s.asRoot(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
	s.asRoot(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})
	s.play(t, "isolate r1 \n restart r2 r3 \n run 1s")
	if s.acceptsRisk("r2", "") || s.acceptsRisk("r3", "") {
		t.Error("the risk was accepted by a stranger")
	}
	s.goesOnForRoot(t, "r2", "r3")
}

func TestADeniedChangeInTheLogMakesNobodyRoot(t *testing.T) {
	s := withUsers(t)
	answered := false
	s.submitAs("guest", 0, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "guest", Role: "root"}, func(service.Answer) { answered = true })
	s.waitFor("the denial", func() bool { return answered })
	s.play(t, "isolate r1 \n restart r2 r3 \n run 1s")
	if s.acceptsRisk("r2", "guest") || s.acceptsRisk("r3", "guest") {
		t.Error("the risk was accepted by a guest")
	}
}
