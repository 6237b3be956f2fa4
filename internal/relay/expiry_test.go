package relay_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAnExpiredJWTFinishesARangeStreamAndBeginsNoRead(t *testing.T) {
	checkRangeStreamOutlivesToken(t, briefJWTs(t), rpctypes.ErrGRPCInvalidAuthToken)
}

func TestARangeStreamKeepsItsTokenAlive(t *testing.T) {
	checkRangeStreamOutlivesToken(t, "--auth-token-ttl=5", nil)
}

func checkRangeStreamOutlivesToken(t *testing.T, flag string, newReadGets error) {
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4", flag), patient(t)
	url, _ := startRelay(t, c)
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	admin := connect(t, clientv3.New, url, "")
	const keys = 100
	for i := range keys {
		check(admin.Put(ctx, fmt.Sprint("k", i), strings.Repeat("v", 100<<10)))
	}
	check(admin.UserAdd(ctx, "root", "root"))
	check(admin.UserGrantRole(ctx, "root", "root"))
	check(admin.AuthEnable(ctx))
	// A small window keeps the stream from running ahead of its reader.
	conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer conn.Close()
	login, err := connect(t, client.New, url, "root").Authenticate(ctx, "root", "root")
	must(t, err)
	stream, err := pb.NewKVClient(conn).RangeStream(metadata.AppendToOutgoingContext(ctx, "token", login.Token), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	must(t, err)

	thief, err := net.Dial("tcp", strings.TrimPrefix(c.Endpoints()[0], "http://"))
	must(t, err)
	defer thief.Close()
	frames := api.NewFrameReader(thief, api.MaxServerFrameBytes)
	exchange := func(kind api.Kind, request *api.Request, into proto.Message) {
		check(thief.Write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, request)))
		for {
			got, message, err := frames.Next()
			if must(t, err); got == kind {
				must(t, proto.Unmarshal(message, into))
				return
			}
		}
	}
	check(thief.Write([]byte(api.Preface)))
	body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("k0"), CountOnly: true})
	read := &api.Command{Op: api.Op_OP_RANGE, Body: body, Credential: []byte(login.Token)}
	var given api.Receipt
	var answer api.Answer
	exchange(api.Kind_KIND_RECEIPT, &api.Request{Id: 1, Command: read, WantReceipt: true}, &given)
	token, _ := api.ParseToken(read.Credential)
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	for answer.Id != 2 {
		exchange(api.Kind_KIND_ANSWER, &api.Request{Id: 2, Command: read, Receipt: given.Receipt}, &answer)
	}
	if err := answer.Failure.Err(); !errors.Is(err, newReadGets) {
		t.Errorf("a new read with the expired token and a receipt got %v", err)
	}

	got := 0
	for {
		chunk, err := stream.Recv()
		if err == io.EOF {
			break
		}
		must(t, err)
		got += len(chunk.RangeResponse.Kvs)
	}
	if got != keys {
		t.Errorf("the stream had %d keys", got)
	}
}

// withRoot starts a cluster whose only user is root.
func withRoot(t *testing.T, size int, flags ...string) (*local.Cluster, *clientv3.Client) {
	c, ctx := localtest.Start(t, size, append(flags, "--bcrypt-cost", "4")...), patient(t)
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	admin := connect(t, client.New, c.Endpoints()[0], "root")
	check(admin.UserAdd(ctx, "root", "root"))
	check(admin.UserGrantRole(ctx, "root", "root"))
	check(admin.AuthEnable(ctx))
	return c, admin
}

// briefJWTs returns the flag for JWTs that last 5 s.
func briefJWTs(t *testing.T) string {
	secret := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(secret, []byte("a secret"), 0o600))
	return "--auth-token=jwt,sign-method=HS256,ttl=5s,priv-key=" + secret
}

func TestAStreamOfRenewalsKeepsItsTokenAlive(t *testing.T) {
	checkRenewalsOutliveToken(t, "--auth-token-ttl=5", nil)
}

func TestAStreamOfRenewalsOutlivesItsJWT(t *testing.T) {
	checkRenewalsOutliveToken(t, briefJWTs(t), rpctypes.ErrGRPCInvalidAuthToken)
}

func checkRenewalsOutliveToken(t *testing.T, flag string, newStreamGets error) {
	c, admin := withRoot(t, 1, flag)
	url, _ := startRelay(t, c)
	ctx := patient(t)
	lease, err := admin.Grant(ctx, 600)
	must(t, err)
	login, err := admin.Authenticate(ctx, "root", "root")
	must(t, err)
	// Not etcd's Go client, whose first renewal may be bounced to see if it has another endpoint.
	conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	open := func() (renew func() error) {
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(metadata.AppendToOutgoingContext(ctx, "token", login.Token))
		must(t, err)
		return func() error {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}) // Recv has the reason.
			_, err := stream.Recv()
			return err
		}
	}
	renew := open()
	must(t, renew())
	token, _ := api.ParseToken([]byte(login.Token))
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)

	if err := renew(); err != nil {
		t.Errorf("the open stream got %v", err)
	}
	if err := open()(); !errors.Is(err, newStreamGets) {
		t.Errorf("a new stream got %v", err)
	}
	_, err = admin.UserChangePassword(ctx, "root", "root")
	must(t, err)
	if err := renew(); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("with its token revoked, the open stream got %v", err)
	}
}

func TestTheLeaseOfThisModulesClientOutlivesAFixedJWT(t *testing.T) {
	checkFixedToken(t, briefJWTs(t), rpctypes.ErrInvalidAuthToken)
}

func TestTheLeaseOfThisModulesClientKeepsAFixedTokenAlive(t *testing.T) {
	checkFixedToken(t, "--auth-token-ttl=5", nil)
}

func checkFixedToken(t *testing.T, flag string, readGets error) {
	t.Parallel()
	for _, through := range []string{"replica", "relay"} {
		t.Run(through, func(t *testing.T) {
			t.Parallel()
			c, admin := withRoot(t, 1, flag)
			url, ctx := c.Endpoints()[0], patient(t)
			if through == "relay" {
				url, _ = startRelay(t, c)
			}
			lease, err := admin.Grant(ctx, 600)
			must(t, err)
			login, err := admin.Authenticate(ctx, "root", "root")
			must(t, err)
			cli, err := client.New(clientv3.Config{Endpoints: []string{url}, Token: login.Token + service.Unconfirmed, Logger: zap.NewNop()})
			must(t, err)
			defer cli.Close()
			renewed, err := cli.KeepAlive(ctx, lease.ID)
			must(t, err)
			<-renewed
			token, _ := api.ParseToken([]byte(login.Token))
			time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)

			if _, err := cli.KeepAliveOnce(ctx, lease.ID); err != nil {
				t.Errorf("a renewal got %v", err)
			}
			if resp := <-cli.Watch(ctx, "k", clientv3.WithCreatedNotify()); (resp.Err() == nil) != (readGets == nil) {
				t.Errorf("a new watch got %v", resp.Err())
			}
			if _, err := cli.Get(ctx, "k"); !errors.Is(err, readGets) {
				t.Errorf("a read got %v", err)
			}
			_, err = admin.UserChangePassword(ctx, "root", "root")
			must(t, err)
			if _, err := cli.KeepAliveOnce(ctx, lease.ID); !errors.Is(err, rpctypes.ErrInvalidAuthToken) {
				t.Errorf("with its token revoked, a renewal got %v", err)
			}
		})
	}
}

func TestALeaseWithAnExpiredFixedTokenOutlivesItsConnectionToARelay(t *testing.T) {
	t.Parallel()
	must(t, renewOnAnotherConnection(t, client.New))
}

func TestALeaseOfEtcdsClientWithAnExpiredFixedTokenOutlivesItsServer(t *testing.T) {
	t.Parallel()
	must(t, renewOnAnotherConnection(t, clientv3.New))
}

// renewOnAnotherConnection keeps a lease alive through a relay until its fixed token has expired, and then renews it through another.
func renewOnAnotherConnection(t *testing.T, dial func(clientv3.Config) (*clientv3.Client, error)) error {
	c, admin := withRoot(t, 1, "--auth-token-ttl", "5")
	first, stopFirst := startRelay(t, c)
	second, _ := startRelay(t, c)
	ctx := patient(t)
	lease, err := admin.Grant(ctx, 600)
	must(t, err)
	login, err := admin.Authenticate(ctx, "root", "root")
	must(t, err)
	cli, err := dial(clientv3.Config{Endpoints: []string{first}, Token: login.Token, Logger: zap.NewNop()})
	must(t, err)
	defer cli.Close()
	renewed, err := cli.KeepAlive(ctx, lease.ID)
	must(t, err)
	<-renewed
	token, _ := api.ParseToken([]byte(login.Token))
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)

	stopFirst()
	cli.SetEndpoints(second)
	_, err = cli.KeepAliveOnce(ctx, lease.ID)
	return err
}
