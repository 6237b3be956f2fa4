//go:build unix

package client_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/local/localtest"
)

func TestAProgramMayChangeItsClientsPassword(t *testing.T) {
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4"), patience(t)
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	cli, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop(), Username: "root", Password: "first"})
	check(t, err)
	defer cli.Close()
	if cli.Username != "root" || cli.Password != "first" || cli.Token != "" {
		t.Errorf("the client has the name %q, the password %q and the token %q", cli.Username, cli.Password, cli.Token)
	}
	snapshot := func() (any, error) {
		backup, err := cli.SnapshotWithVersion(ctx)
		if err != nil {
			return nil, err
		}
		return nil, backup.Snapshot.Close()
	}
	must(snapshot()) // with authentication off
	must(cli.UserAdd(ctx, "root", "first"))
	must(cli.UserGrantRole(ctx, "root", "root"))
	must(cli.AuthEnable(ctx))
	for password, call := range map[string]func() (any, error){
		"for a native call": func() (any, error) { return cli.Put(ctx, "k", "v") },
		"for a gRPC call":   func() (any, error) { return cli.UserList(ctx) },
		"for a gRPC stream": snapshot,
	} {
		must(cli.UserChangePassword(ctx, "root", password))
		cli.Password = password
		if _, err := call(); err != nil {
			t.Fatalf("with a new password %s: %v", password, err)
		}
	}
}
