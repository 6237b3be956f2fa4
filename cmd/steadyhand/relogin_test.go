package main

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// processorTime returns how much a replica has used. A busy machine or a slow disk does not add to that.
func processorTime(t *testing.T, c *local.Cluster, i int) time.Duration {
	t.Helper()
	_, page := overHTTP(t, http.MethodGet, strings.TrimPrefix(c.MetricsURL(i), "http://")+"/metrics", "")
	_, rest, _ := strings.Cut(page, "\nprocess_cpu_seconds_total ")
	var seconds float64
	must(t, failure(fmt.Sscan(rest, &seconds)))
	return time.Duration(seconds * float64(time.Second))
}

// etcd's client logs in before each stream of renewals, so a queue for bcrypt costs leases.
func TestTheClientsOfAKilledReplicaLogInElsewhereWithoutBcrypt(t *testing.T) {
	t.Parallel()
	const users = 12
	c := localtest.StartWith(t, local.Config{Replicas: 3, Metrics: true, Flags: []string{"--bcrypt-cost", "12"}})
	at := func(i int) pb.AuthClient { return pb.NewAuthClient(connectGRPC(t, c.Endpoints()[i])) }
	for i := range users {
		must(t, failure(at(0).UserAdd(patient(t), &pb.AuthUserAddRequest{Name: fmt.Sprint(i), Password: "right"})))
	}
	s := enableUsers(t, c, 1)
	logAllIn := func(replica int) (cost time.Duration) {
		auth, before := at(replica), processorTime(t, c, replica)
		for i := range users {
			must(t, failure(auth.Authenticate(patient(t), &pb.AuthenticateRequest{Name: fmt.Sprint(i), Password: "right"})))
		}
		return processorTime(t, c, replica) - before
	}
	first := logAllIn(0)
	c.Kill(2)
	must(t, c.Restart(2))
	s.settle()
	time.Sleep(time.Second)
	c.Kill(0)
	for _, i := range []int{1, 2} {
		eventually(t, func() error { return failure(s.root.Put(patient(t), "k", "v")) })
		if again := logAllIn(i); again > first/2 {
			t.Errorf("the logins cost %v at first, and %v at replica %d", first, again, i)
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
	if last := logAllIn(0); last > first/users/2 {
		t.Errorf("once all had stopped, the logins cost %v, where one with bcrypt costs %v", last, first/users)
	}
}
