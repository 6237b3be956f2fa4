package relay_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// dialPlain connects as a client in another language would: it resumes nothing, and never logs in again.
func dialPlain(t *testing.T, url string) *grpc.ClientConn {
	conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func creation(key string) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}
}

func watchPlain(ctx context.Context, t *testing.T, conn *grpc.ClientConn, keys ...string) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	must(t, err)
	for _, key := range keys {
		must(t, stream.Send(creation(key)))
		_, err := stream.Recv()
		must(t, err)
	}
	return stream
}

func expectEvent(t *testing.T, stream pb.Watch_WatchClient, id int64) {
	t.Helper()
	if resp, err := stream.Recv(); err != nil || resp.WatchId != id || len(resp.Events) != 1 {
		t.Fatalf("got %v and %v, want an event for watch %d", resp, err, id)
	}
}

// waitInLine returns once a call of Lock stands behind the key NAME/holder.
func waitInLine(ctx context.Context, t *testing.T, cli *clientv3.Client, conn *grpc.ClientConn, name string) <-chan error {
	_, err := cli.Put(patient(t), name+"/holder", "")
	must(t, err)
	lease, err := cli.Grant(patient(t), 600)
	must(t, err)
	done := make(chan error, 1)
	go func() {
		_, err := v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(lease.ID)})
		done <- err
	}()
	for ; len(done) == 0; time.Sleep(10 * time.Millisecond) {
		line, err := cli.Get(patient(t), name+"/", clientv3.WithPrefix())
		if must(t, err); line.Count == 2 {
			break
		}
	}
	return done
}

// restartEach leaves no watch where it was.
func restartEach(t *testing.T, c *local.Cluster) {
	for i := range c.Endpoints() {
		c.Kill(i)
		must(t, c.Restart(i))
		must(t, c.WaitServing(patient(t)))
	}
}

func compactNow(t *testing.T, cli *clientv3.Client) {
	var revision int64
	for range 3 {
		resp, err := cli.Put(patient(t), "other", "")
		must(t, err)
		revision = resp.Header.Revision
	}
	_, err := cli.Compact(patient(t), revision)
	must(t, err)
}

func TestStreamsAndWaitersOutliveTheirVoters(t *testing.T) {
	for _, size := range []int{1, 3} { // Alone, a voter leaves them nowhere to go for a while.
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c, ctx := localtest.Start(t, size), patient(t)
			url, _ := startRelay(t, c)
			cli, conn := connect(t, client.New, url, ""), dialPlain(t, url)
			locked := waitInLine(ctx, t, cli, conn, "lock")
			awaitWatches(t, c, 1) // before there are two streams, which the relay soon makes one
			stream := watchPlain(ctx, t, conn, "a", "b")
			compactNow(t, cli)
			restartEach(t, c)
			for id, key := range []string{"a", "b"} {
				_, err := cli.Put(ctx, key, "")
				must(t, err)
				expectEvent(t, stream, int64(id))
			}
			_, err := cli.Delete(ctx, "lock/holder")
			must(t, err)
			must(t, <-locked)
		})
	}
}

func TestOnAStrandedRelayAWatchWaitsUnlessItRequiresALeader(t *testing.T) {
	c, ctx := localtest.Start(t, 1), patient(t)
	url, _ := startRelay(t, c)
	conn := dialPlain(t, url)
	waits, leaves := watchPlain(ctx, t, conn, "k"), watchPlain(clientv3.WithRequireLeader(ctx), t, conn, "k")
	c.Kill(0)
	if _, err := leaves.Recv(); rpctypes.Error(err) != rpctypes.ErrNoLeader {
		t.Errorf("a watch that requires a leader ended with %v", err)
	}
	time.Sleep(2 * time.Second) // by when the relay has let go of the clients that resume
	must(t, c.Restart(0))
	_, err := connect(t, client.New, url, "").Put(ctx, "k", "")
	must(t, err)
	expectEvent(t, waits, 0)
}

func TestASecondWatchLeavesTheFirstAlone(t *testing.T) {
	c, ctx := localtest.Start(t, 1), patient(t)
	url, _ := startRelay(t, c)
	clients := []*clientv3.Client{connect(t, clientv3.New, url, ""), connect(t, clientv3.New, url, "")}
	watches := []clientv3.WatchChan{clients[0].Watch(ctx, "k"), clients[1].Watch(ctx, "k")}
	awaitWatches(t, c, 1)
	compactNow(t, clients[0])
	for _, cli := range clients { // The first leaves a feed that it shares, and the second is alone on it.
		<-cli.Watch(ctx, "second", clientv3.WithCreatedNotify())
	}
	_, err := clients[0].Put(ctx, "k", "v")
	must(t, err)
	for _, watch := range watches {
		next(t, watch, 1)
	}
}

func TestWatchesWaitForAVoterWithRoom(t *testing.T) {
	c, ctx := localtest.Start(t, 3, "--max-concurrent-streams", "2"), patient(t)
	url, _ := startRelay(t, c)
	var streams []pb.Watch_WatchClient
	for len(streams) < 6 { // It is refused until the relay has reached all three.
		stream, err := pb.NewWatchClient(dialPlain(t, url)).Watch(ctx)
		must(t, err)
		must(t, stream.Send(creation(fmt.Sprint(len(streams)))))
		if _, err := stream.Recv(); err == nil {
			streams = append(streams, stream)
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
	c.Kill(0)
	must(t, c.Restart(0))
	cli := connect(t, client.New, url, "")
	for i, stream := range streams {
		_, err := cli.Put(ctx, fmt.Sprint(i), "")
		must(t, err)
		expectEvent(t, stream, 0)
	}
}

func TestStreamsAndWaitersOutliveTheirTokens(t *testing.T) {
	checkStreamsAndWaiters(t, "--auth-token-ttl=5")
}

func TestStreamsAndWaitersOutliveTheirJWTs(t *testing.T) { checkStreamsAndWaiters(t, briefJWTs(t)) }

func checkStreamsAndWaiters(t *testing.T, flag string) {
	t.Parallel()
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4", flag), patient(t)
	url, _ := startRelay(t, c)
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	admin := connect(t, clientv3.New, url, "")
	check(admin.UserAdd(ctx, "root", "root"))
	check(admin.UserGrantRole(ctx, "root", "root"))
	check(admin.AuthEnable(ctx))
	cli, conn := connect(t, client.New, url, "root"), dialPlain(t, url)
	login, err := cli.Authenticate(ctx, "root", "root")
	must(t, err)
	old := metadata.AppendToOutgoingContext(ctx, "token", login.Token)
	impatient, giveUp := context.WithCancel(old)
	defer giveUp()
	stream, locked := watchPlain(old, t, conn, "k"), waitInLine(old, t, cli, conn, "lock")
	waitInLine(impatient, t, cli, conn, "left")
	observed, err := v3electionpb.NewElectionClient(conn).Observe(old, &v3electionpb.LeaderRequest{Name: []byte("lock")})
	must(t, err)
	check(observed.Recv())
	token, _ := api.ParseToken([]byte(login.Token))
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)

	restartEach(t, c)
	check(cli.Put(ctx, "k", ""))
	expectEvent(t, stream, 0)
	check(cli.Delete(ctx, "lock/holder"))
	must(t, <-locked)
	leader, err := observed.Recv()
	must(t, err)
	check(cli.Put(ctx, string(leader.Kv.Key), "proclaimed", clientv3.WithIgnoreLease())) // a key that was not watched before the expiry
	check(observed.Recv())
	left := cli.Watch(ctx, "left/", clientv3.WithPrefix())
	giveUp()
	next(t, left, 1)

	read := func() error {
		_, err := pb.NewKVClient(conn).Range(old, &pb.RangeRequest{Key: []byte("k")})
		return rpctypes.Error(err)
	}
	want := rpctypes.ErrInvalidAuthToken
	if !token.IsJWT() { // The only replica has restarted, and learns that it is in use when its receipt is next renewed.
		want = nil
		for ctx.Err() == nil && read() != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	if err := read(); err != want {
		t.Errorf("a new call with the old token got %v, and not %v", err, want)
	}
	check(cli.UserChangePassword(ctx, "root", "root"))
	if resp, err := stream.Recv(); err == nil {
		t.Errorf("with its token revoked, the stream got %v", resp)
	}
}
