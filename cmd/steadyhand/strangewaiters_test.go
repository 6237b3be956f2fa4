package main

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// Each waiter has logged in at a replica, so the relay takes it for a stranger at first. They are more than strangers have room for.
func TestWaitersWithTokensFromElsewhereDoNotFillTheStrangersShare(t *testing.T) {
	c := localtest.Start(t, 1, "--bcrypt-cost", "4")
	t.Setenv("GOMEMLIMIT", "64MiB")
	relay, err := c.StartRelay("relay")
	must(t, err)
	t.Cleanup(relay.Close)
	must(t, relay.WaitServing(patient(t)))
	cli := connect(t, c.Endpoints()...)
	must(t, failure(cli.UserAdd(patient(t), "root", "secret")))
	must(t, failure(cli.UserGrantRole(patient(t), "root", "root")))
	must(t, failure(cli.Put(patient(t), "l/holder", "")))
	must(t, failure(cli.AuthEnable(patient(t))))
	root, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret"})
	must(t, err)
	defer root.Close()

	const waiters = 160
	joined, ended := root.Watch(t.Context(), "l/", clientv3.WithPrefix()), make(chan error, waiters)
	for i := range waiters {
		user := fmt.Sprint("user", i)
		must(t, failure(root.UserAdd(patient(t), user, "secret")))
		must(t, failure(root.UserGrantRole(patient(t), user, "root")))
		login, err := root.Authenticate(patient(t), user, "secret")
		must(t, err)
		lease, err := root.Grant(patient(t), 600)
		must(t, err)
		service := v3lockpb.NewLockClient(connectGRPC(t, relay.Endpoint()))
		go func() {
			ctx := metadata.AppendToOutgoingContext(t.Context(), "token", login.Token)
			ended <- failure(service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("l"), Lease: int64(lease.ID)}))
		}()
		select {
		case <-joined:
		case err := <-ended:
			t.Fatalf("with %d waiting, one failed: %v", i, err)
		case <-time.After(time.Minute):
			t.Fatalf("with %d waiting, the next has not joined", i)
		}
	}
}
