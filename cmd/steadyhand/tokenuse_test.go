package main

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// Node's client does not log in again for a stream. On etcd its renewals have kept its token alive.
func TestRenewalsGoOnAfterAResetWithTheTokenThatTheyHaveUsed(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4", "--auth-token-ttl", "5"), patient(t)
	cli := connect(t, c.Endpoints()...)
	lease, err := cli.Grant(ctx, 600)
	must(t, err)
	must(t, failure(cli.UserAdd(ctx, "root", "root")))
	must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
	must(t, failure(cli.AuthEnable(ctx)))
	login, err := cli.Authenticate(ctx, "root", "root")
	must(t, err)
	token, _ := api.ParseToken([]byte(login.Token))
	dialAndRenew := func(until time.Time) error {
		conn := connectGRPC(t, c.Endpoints()[0])
		defer conn.Close()
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(metadata.AppendToOutgoingContext(ctx, "token", login.Token))
		for ; err == nil; time.Sleep(200 * time.Millisecond) {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)})
			if _, err = stream.Recv(); time.Now().After(until) {
				break
			}
		}
		return err
	}
	must(t, dialAndRenew(token.Expiry()))
	must(t, dialAndRenew(time.Time{}))
}

func TestATokenInUseAtOneServerIsGoodAtAllAndAnUnusedOneAtNone(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, 3, "--bcrypt-cost", "4", "--auth-token-ttl", "5"), patient(t)
	root, relay := connect(t, c.Endpoints()...), relayFor(t, c.Endpoints())
	must(t, failure(root.RoleAdd(ctx, "k")))
	must(t, failure(root.RoleGrantPermission(ctx, "k", "k", "", clientv3.PermissionType(clientv3.PermReadWrite))))
	for user, role := range map[string]string{"root": "root", "direct": "k", "relayed": "k"} {
		must(t, failure(root.UserAdd(ctx, user, user)))
		must(t, failure(root.UserGrantRole(ctx, user, role)))
	}
	must(t, failure(root.AuthEnable(ctx)))
	logIn := func(user string) string {
		login, err := root.Authenticate(ctx, user, user)
		must(t, err)
		return login.Token
	}
	want := map[string]error{}
	for user, server := range map[string]string{"direct": c.Endpoints()[0], "relayed": relay} {
		token := logIn(user)
		stream, err := pb.NewWatchClient(connectGRPC(t, server)).Watch(metadata.AppendToOutgoingContext(ctx, "token", token))
		must(t, err)
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
		must(t, failure(stream.Recv()))
		want[token] = nil
	}
	unused := logIn("root")
	want[unused] = rpctypes.ErrGRPCInvalidAuthToken
	last, _ := api.ParseToken([]byte(unused))
	time.Sleep(time.Until(last.Expiry()) + 2*time.Second)
	must(t, c.Restart(1))
	must(t, c.WaitServing(ctx))

	for _, server := range []string{c.Endpoints()[1], c.Endpoints()[2], relay} {
		kv := pb.NewKVClient(connectGRPC(t, server))
		for token, refusal := range want {
			if _, err := kv.Put(metadata.AppendToOutgoingContext(ctx, "token", token), &pb.PutRequest{Key: []byte("k")}); !errors.Is(err, refusal) {
				t.Errorf("%s answered %v, and not %v", server, err, refusal)
			}
		}
	}
}
