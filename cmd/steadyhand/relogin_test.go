package main

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// etcd's client logs in before each stream of renewals, so a queue for bcrypt costs leases.
func TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt(t *testing.T) {
	t.Parallel()
	const users = 12
	c := localtest.Start(t, 3, "--bcrypt-cost", "12")
	at := func(i int) pb.AuthClient { return pb.NewAuthClient(connectGRPC(t, c.Endpoints()[i])) }
	for i := range users {
		must(t, failure(at(0).UserAdd(patient(t), &pb.AuthUserAddRequest{Name: fmt.Sprint(i), Password: "right"})))
	}
	s := enableUsers(t, c, 1)
	logAllIn := func(auth pb.AuthClient) time.Duration {
		began := time.Now()
		for i := range users {
			must(t, failure(auth.Authenticate(patient(t), &pb.AuthenticateRequest{Name: fmt.Sprint(i), Password: "right"})))
		}
		return time.Since(began)
	}
	first := logAllIn(at(0))
	c.Kill(2)
	must(t, c.Restart(2))
	s.settle()
	time.Sleep(time.Second)
	c.Kill(0)
	for _, i := range []int{1, 2} {
		eventually(t, func() error { return failure(s.root.Put(patient(t), "k", "v")) })
		if again := logAllIn(at(i)); again > first/2 {
			t.Errorf("the logins took %v at first, and %v at replica %d", first, again, i)
		}
		_, err := at(i).Authenticate(patient(t), &pb.AuthenticateRequest{Name: "0", Password: "wrong"})
		if rpctypes.Error(err) != rpctypes.ErrAuthFailed {
			t.Errorf("a wrong password gave %v", err)
		}
	}

	c.Kill(1)
	c.Kill(2)
	must(t, errors.Join(c.Restart(0), c.Restart(1), c.Restart(2)))
	s.settle()
	if took := logAllIn(at(0)); took > users*50*time.Millisecond {
		t.Errorf("once all had stopped, the logins took %v", took)
	}
}
