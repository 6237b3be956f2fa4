//go:build unix

package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestOpenStreamsOutliveTheirJWT(t *testing.T) {
	t.Parallel()
	for name, relayed := range map[string]bool{"at a replica": false, "through a relay": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outliveAJWT(t, relayed)
		})
	}
}

func outliveAJWT(t *testing.T, relayed bool) {
	secret := filepath.Join(t.TempDir(), "secret")
	check(t, os.WriteFile(secret, []byte("a secret"), 0o600))
	c := localtest.Start(t, 1, "--bcrypt-cost", "4", "--auth-token=jwt,sign-method=HS256,ttl=5s,priv-key="+secret)
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	ctx, cli := patience(t), connect(t, c.Endpoints()...)
	for i := range 100 {
		must(cli.Put(ctx, fmt.Sprint("k", i), strings.Repeat("v", 100<<10)))
	}
	endpoints := c.Endpoints()
	if relayed {
		relay, err := c.StartRelayTo(endpoints, "relay")
		check(t, err)
		t.Cleanup(relay.Close)
		check(t, relay.WaitServing(ctx))
		endpoints = []string{relay.Endpoint()}
	}
	must(cli.UserAdd(ctx, "root", "root"))
	must(cli.UserGrantRole(ctx, "root", "root"))
	must(cli.AuthEnable(ctx))
	login, err := cli.Authenticate(ctx, "root", "root")
	check(t, err)
	connectWith := func(cfg clientv3.Config) *clientv3.Client {
		cfg.Endpoints, cfg.Logger = endpoints, zap.NewNop()
		cli, err := client.New(cfg)
		check(t, err)
		t.Cleanup(func() { cli.Close() })
		return cli
	}
	stream, err := connectWith(clientv3.Config{Token: login.Token}).GetStream(ctx, "k", clientv3.WithPrefix())
	check(t, err)
	withToken := metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, login.Token)
	watch := connectWith(clientv3.Config{}).Watch(withToken, "w", clientv3.WithCreatedNotify())
	created := <-watch
	check(t, created.Err())
	token, _ := api.ParseToken([]byte(login.Token))
	time.Sleep(time.Until(token.Expiry()) + time.Second)

	_, err = clientv3.GetStreamToGetResponse(stream)
	check(t, err)

	c.Kill(0) // The watch must be opened again, as it must when it leaves a slow replica.
	check(t, c.Restart(0))
	must(connectWith(clientv3.Config{Username: "root", Password: "root"}).Put(ctx, "w", "v"))
	if next := <-watch; len(next.Events) != 1 {
		t.Errorf("the watch ended: %v", next.Err())
	}
}
