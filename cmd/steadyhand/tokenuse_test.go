package main

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
	err = dialAndRenew(time.Time{})
	if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		must(t, err)
	}
	knownbug.Expect(t, "B286", "invalid auth token", err)
}
