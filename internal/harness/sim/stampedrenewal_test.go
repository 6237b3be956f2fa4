package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// renewByTwoCopies sends one renewal of a user's lease twice, as a replica does that begins to forward.
func renewByTwoCopies(t *testing.T, keys int) error {
	c := founded(t, Config{Replicas: 3})
	setup := []*api.Command{
		command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 10}),
		command(api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: "worker"}),
		command(api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, &pb.AuthRoleGrantPermissionRequest{
			Name: "worker", Perm: &authpb.Permission{Key: []byte("k"), RangeEnd: []byte("l"), PermType: authpb.Permission_READWRITE},
		}),
	}
	for i := range keys {
		setup = append(setup, command(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Appendf(nil, "k%06d", i), Lease: 1}))
	}
	for _, name := range []string{"root", "worker"} {
		setup = append(setup,
			command(api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, Options: &authpb.UserAddOptions{NoPassword: true}}),
			command(api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: name, Role: name}))
	}
	for _, step := range append(setup, command(api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})) {
		if err := settle(t, c, c.Leader(), step); err != nil {
			t.Fatal(err)
		}
	}
	for range 2 {
		renewal := service.RenewalOf(1)
		renewal.Session, renewal.Sequence, renewal.Credential = 7, 1, api.Vouch("worker")
		o := offer(c, c.Leader(), service.Call{Command: renewal})
		if c.Run(7 * time.Second); !o.done || o.Err != nil {
			t.Fatalf("the renewal gave %v", o.Err)
		}
	}
	if leases(c) > 0 {
		return errors.New("it counted twice")
	}
	return nil
}

func TestAForwardedRenewalOfALeaseWithManyKeysCountsOnce(t *testing.T) {
	for _, keys := range []int{1, 20, 300} {
		if err := renewByTwoCopies(t, keys); err != nil {
			t.Errorf("with %d keys %v", keys, err)
		}
	}
}
