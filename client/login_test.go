//go:build unix

package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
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

// withUsers starts a replica with authentication on. Each user's password is its name, and all but "guest" have root's role.
func withUsers(t *testing.T, names ...string) []string {
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4"), patience(t)
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	cli := connect(t, c.Endpoints()...)
	for _, name := range append(names, "root") {
		if must(cli.UserAdd(ctx, name, name)); name != "guest" {
			must(cli.UserGrantRole(ctx, name, "root"))
		}
	}
	must(cli.AuthEnable(ctx))
	return c.Endpoints()
}

func TestAClientGoesOnWritingAsAnotherUser(t *testing.T) {
	cli, err := client.New(clientv3.Config{Endpoints: withUsers(t, "old", "new"), Logger: zap.NewNop(), Username: "old", Password: "old"})
	check(t, err)
	defer cli.Close()
	ctx := patience(t)
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	become := func(name string) {
		cli.Username, cli.Password = name, name
		must(cli.Authenticate(ctx, name, name))
	}
	lease, err := cli.Grant(ctx, 60)
	check(t, err)
	named := metadata.AppendToOutgoingContext(ctx, api.RequestIDKey, "job:1:0")
	must(cli.Put(named, "k", "first"))

	become("new")
	if _, err := cli.Put(named, "k", "first"); !errors.As(err, new(*client.UnknownOutcomeError)) {
		t.Errorf("the retry of a write that ran gave %v", err)
	}
	must(cli.Put(ctx, "k", "second"))
	become("old")
	must(cli.KeepAliveOnce(ctx, lease.ID))
	got, err := cli.Get(ctx, "k")
	if check(t, err); got.Kvs[0].Version != 2 {
		t.Errorf("two writes left %v", got.Kvs)
	}
}

func TestACallRunsAsTheUserWhoseTokenItCarries(t *testing.T) {
	cli, ctx := connect(t, withUsers(t, "guest", "other")...), patience(t)
	as := func(name, key, prefix string) context.Context {
		login, err := cli.Authenticate(ctx, name, name)
		check(t, err)
		return metadata.AppendToOutgoingContext(ctx, key, prefix+login.Token)
	}
	root, other, guest := as("root", "token", ""), as("other", "authorization", "Bearer "), as("guest", "token", "")
	events := cli.Watch(root, "k")
	for _, ctx := range []context.Context{root, other, root} {
		_, err := cli.Put(ctx, "k", "v")
		check(t, err)
	}
	if resp := <-events; len(resp.Events) == 0 {
		t.Errorf("root's watch gave %v", resp.Err())
	}
	_, getErr := cli.Get(guest, "k")
	_, deleteErr := cli.Delete(guest, "k")
	if !errors.Is(getErr, rpctypes.ErrPermissionDenied) || !errors.Is(deleteErr, rpctypes.ErrPermissionDenied) {
		t.Errorf("the guest's read gave %v, and its delete %v", getErr, deleteErr)
	}
	if resp := <-cli.Watch(guest, "k"); resp.Err() == nil || !strings.Contains(resp.Err().Error(), "permission denied") {
		t.Errorf("the guest's watch gave %v", resp.Err())
	}
	if _, err := cli.Put(ctx, "k", "v"); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Errorf("a call with no token gave %v", err)
	}
}

// With no token at all, the error is that the user's name is empty, or the call runs as its certificate's user.
func TestAnEmptyOrHugeTokenIsRefusedAsAToken(t *testing.T) {
	cli, ctx := connect(t, withUsers(t)...), patience(t)
	for _, token := range []string{"", "Bearer ", strings.Repeat("x", 5<<20)} {
		if _, err := cli.Put(metadata.AppendToOutgoingContext(ctx, "token", token), "k", "v"); !errors.Is(err, rpctypes.ErrInvalidAuthToken) {
			t.Errorf("a token of %d bytes gave %v", len(token), err)
		}
	}
}
