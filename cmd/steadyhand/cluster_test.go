package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func endpointsFlag(c *local.Cluster) string { return "--endpoints=" + strings.Join(c.Endpoints(), ",") }

// awaitStatus runs `steadyhand status` until it ends with the given code and says all of wants.
func awaitStatus(t *testing.T, c *local.Cluster, wantCode int, wants ...string) {
	t.Helper()
	eventually(t, func() error {
		out, _, code := steadyhand(t, "status", endpointsFlag(c))
		if code != wantCode || slices.ContainsFunc(wants, func(want string) bool { return !strings.Contains(out, want) }) {
			return fmt.Errorf("status: exit code %d, want %d and %q in:\n%s", code, wantCode, wants, out)
		}
		return nil
	})
}

func TestEverySizeWorksAndSurvivesAMinority(t *testing.T) {
	for _, n := range []int{1, 2, 3, 4, 5, 7} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			c := localtest.Start(t, n)
			check := plant(t, c)
			check()
			leader, err := c.Leader(patient(t))
			must(t, err)
			for i := range (n - 1) / 2 {
				c.Kill((leader + i) % n)
			}
			_, err = connect(t, c.Endpoints()...).Put(patient(t), "meanwhile", "")
			must(t, err)
			for i := range max((n-1)/2, 1) {
				must(t, c.Restart((leader+i)%n))
			}
			check()
		})
	}
}

func TestNoFlagsAtAll(t *testing.T) {
	binary := localtest.Binary(t)
	for _, address := range []string{"localhost:2379", "localhost:2380"} {
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Skip("a default port is taken:", err)
		}
		l.Close()
	}
	serve := exec.CommandContext(patient(t), binary, "serve")
	var log strings.Builder
	serve.Dir, serve.Stderr = t.TempDir(), &log
	must(t, serve.Start())
	eventually(t, func() error {
		if out, _, code := steadyhand(t, "status"); code != 0 || !strings.Contains(out, "default leads") {
			return errors.New(out)
		}
		return nil
	})
	_, err := connect(t, "localhost:2379").Put(patient(t), "k", "v")
	must(t, err)
	must(t, serve.Process.Signal(syscall.SIGTERM))
	if err := serve.Wait(); err != nil {
		t.Errorf("after SIGTERM: %v\n%s", err, &log)
	}
	_, err = os.Stat(filepath.Join(serve.Dir, "default.steadyhand"))
	must(t, err)
}

// The clients never stop, so the writes in flight at each kill are retried across it.
func TestKillingAllUnderLoadLosesNoAcknowledgedWrite(t *testing.T) { killAllUnderLoad(t) }

func TestRebootingAllUnderLoadLosesNoAcknowledgedWrite(t *testing.T) { killAllUnderLoad(t, rebooting) }

func killAllUnderLoad(t *testing.T, flags ...string) {
	const replicas, writers, kills, writesBetween = 5, 32, 3, 1000
	c := localtest.Start(t, replicas, flags...)
	ctx, stop := context.WithCancel(t.Context())
	var (
		wg        sync.WaitGroup
		revisions sync.Map // of each acknowledged key
		count     atomic.Int64
	)
	defer wg.Wait()
	defer stop()
	for w := range writers {
		cli := connect(t, c.Endpoints()...)
		wg.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprintf("w/%d/%d", w, i)
				if resp, err := cli.Put(ctx, key, key); err == nil {
					revisions.Store(key, resp.Header.Revision)
					count.Add(1)
				}
			}
		})
	}
	awaitWrites := func() {
		goal := count.Load() + writesBetween
		eventually(t, func() error {
			if n := count.Load(); n < goal {
				return fmt.Errorf("only %d writes of %d were acknowledged", n, goal)
			}
			return nil
		})
	}
	for range kills {
		awaitWrites()
		for i := range replicas {
			must(t, c.Pause(i)) // Killing takes a while, which the survivors must not get to use.
		}
		for i := range replicas {
			c.Kill(i)
		}
		for i := range replicas {
			must(t, c.Restart(i))
		}
	}
	awaitWrites()
	stop()
	wg.Wait()

	for _, endpoint := range c.Endpoints() {
		resp, err := connect(t, endpoint).Get(patient(t), "w/", clientv3.WithPrefix())
		must(t, err)
		found := int64(0)
		for _, kv := range resp.Kvs {
			revision, acknowledged := revisions.Load(string(kv.Key))
			if kv.Version != 1 || string(kv.Value) != string(kv.Key) || acknowledged && revision != kv.ModRevision {
				t.Fatalf("%s has %v, which was written once and acknowledged at revision %v", endpoint, kv, revision)
			}
			if acknowledged {
				found++
			}
		}
		if found != count.Load() {
			t.Errorf("%s has %d of %d acknowledged writes", endpoint, found, count.Load())
		}
	}
}

func TestAMissingMemberIsNamedAndAcceptRiskGoesOn(t *testing.T) {
	c := localtest.Start(t, 3)
	check := plant(t, c)
	awaitStatus(t, c, 0, "The cluster is healthy")
	mustRefuse(t, "not waiting for an operator", "accept-risk", "--yes", "--data-dir", c.DataDir(0), endpointsFlag(c))

	for i := range 3 {
		c.PowerOff(i)
	}
	must(t, c.Restart(0))
	awaitStatus(t, c, 1, "waiting for a majority: r2, r3 cannot be reached")
	mustRefuse(t, "waiting for a majority", "accept-risk", "--yes", "--data-dir", c.DataDir(0), endpointsFlag(c))

	must(t, c.Restart(1))
	awaitStatus(t, c, 1, "There is no leader", "r1, r2 say: waiting for r3", "steadyhand accept-risk")
	out, stderr, code := steadyhand(t, "accept-risk", "--yes", "--data-dir", c.DataDir(0), endpointsFlag(c))
	for _, want := range []string{"waiting for r3", "may be lost", "Empty the data folder", "now leads"} {
		if code != 0 || !strings.Contains(out, want) {
			t.Fatalf("accept-risk: exit code %d, want 0 and %q in:\n%s%s", code, want, out, stderr)
		}
	}
	_, err := connect(t, c.Endpoints()...).Put(patient(t), "without", "r3")
	must(t, err)

	must(t, c.Wipe(2))
	must(t, c.Restart(2))
	check()
	awaitStatus(t, c, 0, "The cluster is healthy")
}

// pauseUntilJudged freezes replica i until `steadyhand status` says what the others think of it.
func pauseUntilJudged(t *testing.T, c *local.Cluster, i int) {
	t.Helper()
	must(t, c.Pause(i))
	eventually(t, func() error {
		out, _, code := steadyhand(t, "status", "--json", endpointsFlag(c))
		var report survey.Report
		must(t, json.Unmarshal([]byte(out), &report))
		if code != 1 || len(report.Members) <= i || report.Members[i].Answered || report.Members[i].Slow != "silent" {
			return fmt.Errorf("status: exit code %d: %s", code, out)
		}
		return nil
	})
}

// watchOverGRPC watches key "k" on one replica, on a stream that nothing reopens.
func watchOverGRPC(t *testing.T, endpoint string) (stream pb.Watch_WatchClient) {
	t.Helper()
	eventually(t, func() (err error) {
		if stream, err = pb.NewWatchClient(connectGRPC(t, endpoint)).Watch(patient(t)); err == nil {
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}})
			_, err = stream.Recv()
		}
		return err
	})
	return stream
}

// stutter lets replica i run for a tenth of the time, until ctx ends. One pause, however long,
// would be a hiccup that is over by the time the replica can act on it.
func stutter(ctx context.Context, t *testing.T, c *local.Cluster, i int) {
	for ctx.Err() == nil {
		must(t, c.Pause(i))
		time.Sleep(180 * time.Millisecond)
		must(t, c.Resume(i))
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAPausedReplicaMovesStockClientsAndAdmitsThemAgain(t *testing.T) {
	c := localtest.Start(t, 3)
	ctx := patient(t)
	var slow atomic.Pointer[net.Conn] // the client's first to the replica that will be
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && strings.HasSuffix(c.Endpoints()[0], address) {
			slow.CompareAndSwap(nil, &conn)
		}
		return conn, err
	}
	moving, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}})
	must(t, err)
	defer moving.Close()
	for slow.Load() == nil {
		_, err = moving.Get(ctx, "k")
		must(t, err)
	}
	pauseUntilJudged(t, c, 0)
	lasting, end := context.WithCancel(ctx)
	go func() {
		defer end()
		for n := 0; ctx.Err() == nil && (*slow.Load()).SetWriteDeadline(time.Time{}) == nil; n++ { // until the client has hung up
			_, _ = moving.Get(ctx, fmt.Sprint(n))
		}
	}()
	stutter(lasting, t, c, 0)
	must(t, ctx.Err())
	must(t, c.WaitServing(patient(t), 0)) // It asks over gRPC.
	awaitStatus(t, c, 0, "The cluster is healthy")
}

func TestASlowReplicaServesThoseWhoKnowNoOther(t *testing.T) {
	c := localtest.Start(t, 3)
	ctx, stream := patient(t), watchOverGRPC(t, c.Endpoints()[0])
	stock, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints()[:1], Logger: zap.NewNop()})
	must(t, err)
	defer stock.Close()
	plain := pb.NewKVClient(connectGRPC(t, c.Endpoints()[0]))
	pauseUntilJudged(t, c, 0)
	lasting, end := context.WithCancel(ctx)
	go func() {
		defer end()
		for began := time.Now(); time.Since(began) < 4*time.Second && ctx.Err() == nil; {
			_, stockErr := stock.Put(ctx, "k", time.Now().String())
			_, plainErr := plain.Range(ctx, &pb.RangeRequest{Key: []byte("k")}, grpc.WaitForReady(false))
			_, watchErr := stream.Recv()
			if err := errors.Join(stockErr, plainErr, watchErr); err != nil {
				t.Error(err)
				return
			}
		}
	}()
	stutter(lasting, t, c, 0)
}

func TestSheddingCanBeTurnedOff(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	stream := watchOverGRPC(t, c.Endpoints()[0])
	pauseUntilJudged(t, c, 0)
	lasting, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	stutter(lasting, t, c, 0)
	awaitStatus(t, c, 0, "The cluster is healthy")
	_, err := connect(t, c.Endpoints()...).Put(patient(t), "k", "v")
	must(t, err)
	if resp, err := stream.Recv(); err != nil || len(resp.Events) != 1 {
		t.Errorf("the watch on the slow replica got %v, %v", resp, err)
	}
}
