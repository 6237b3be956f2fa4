package main

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAWaitOutlivesItsJWTBehindTwoRelays(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, 1, jwtFlag(issue(t, newAuthority(t), "signer"))+",ttl=6s", "--bcrypt-cost", "4"), patient(t)
	endpoint := c.Endpoints()[0]
	for _, name := range []string{"inner", "outer"} {
		relay, err := c.StartRelayTo([]string{endpoint}, name)
		must(t, err)
		t.Cleanup(relay.Close)
		must(t, relay.WaitServing(ctx))
		endpoint = relay.Endpoint()
	}
	cli := connect(t, c.Endpoints()...)
	req := lockRequest(t, cli)
	must(t, failure(cli.UserAdd(ctx, "root", "secret")))
	must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	must(t, failure(cli.AuthEnable(ctx)))
	login, err := cli.Authenticate(ctx, "root", "secret")
	must(t, err)

	service, ended := v3lockpb.NewLockClient(connectGRPC(t, endpoint)), make(chan error, 1)
	go func() {
		ended <- failure(service.Lock(metadata.AppendToOutgoingContext(ctx, "token", login.Token), req))
	}()
	time.Sleep(8 * time.Second)
	root, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret"})
	must(t, err)
	defer root.Close()
	must(t, failure(root.Delete(ctx, "l/holder")))
	must(t, <-ended)
}
