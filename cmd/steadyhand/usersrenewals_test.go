package main

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/local"
)

// A renewal that is denied in its set, or is costly to check there, is logged again as a command.
func TestEachUsersRenewalCanBecomeACommand(t *testing.T) {
	s := startSecuredWith(t, local.Config{Replicas: 1})
	root := s.connect(clientv3.New, clientv3.Config{Endpoints: s.Endpoints(), TLS: s.as("root")})
	lease, err := root.Grant(patient(t), 600)
	must(t, err)
	s.do(root.Put(patient(t), "root/k", "v", clientv3.WithLease(lease.ID)))
	for _, user := range []string{"ann", "bob"} {
		s.addUser(user)
		cli := s.connect(clientv3.New, clientv3.Config{Endpoints: s.Endpoints(), TLS: s.as(user)})
		if _, err := cli.KeepAliveOnce(patient(t), lease.ID); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("%s got %v", user, err)
		}
	}
}
