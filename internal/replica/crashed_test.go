package replica_test

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/knownbug"
)

func TestAUserDeletedJustBeforeACrashCannotAcceptRisk(t *testing.T) {
	s := withUsers(t)
	s.asRoot(api.Op_OP_AUTH_USER_DELETE, &pb.AuthUserDeleteRequest{Name: "admin"})
	s.play(t, "isolate r1 \n restart r2 r3 \n run 1s")
	var err error
	if s.acceptsRisk("r2", "admin") {
		err = errors.New("the risk was accepted by a deleted user")
	}
	knownbug.Expect(t, "B110", err)
}
