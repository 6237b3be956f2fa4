//go:build unix

package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/namespace"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// The tests in this file use real replicas.

func connect(t *testing.T, endpoints ...string) *clientv3.Client {
	cli, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	check(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patience ends a test that hangs.
func patience(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestEtcdsPackagesWork(t *testing.T) {
	c := localtest.Start(t, 3)
	for name, test := range map[string]func(*testing.T, context.Context, *local.Cluster){
		"mutex": testMutex, "election": testElection, "stm": testSTM, "namespace": testNamespace, "grpc": testGRPC,
		"named writes": testNamedWrites, "checks at the start": testStartingChecks, "grpc takes turns": testGRPCTakesTurns, "large stream": testLargeStream,
	} {
		t.Run(name, func(t *testing.T) { test(t, patience(t), c) })
	}
	endpoints = c.Endpoints()
	Example_lock()
	ExampleWithIdentity()
}

func newSession(t *testing.T, c *local.Cluster) *concurrency.Session {
	session, err := concurrency.NewSession(connect(t, c.Endpoints()...))
	check(t, err)
	return session
}

func testMutex(t *testing.T, ctx context.Context, c *local.Cluster) {
	var holders atomic.Int32
	var workers sync.WaitGroup
	for range 4 {
		lock := concurrency.NewMutex(newSession(t, c), "/mutex")
		workers.Go(func() {
			for range 10 {
				if err := lock.Lock(ctx); err != nil || holders.Add(1) != 1 {
					t.Errorf("lock: %v, with %d holders", err, holders.Load())
				}
				time.Sleep(time.Millisecond)
				holders.Add(-1)
				lock.Unlock(ctx)
			}
		})
	}
	workers.Wait()
}

func testElection(t *testing.T, ctx context.Context, c *local.Cluster) {
	incumbent := newSession(t, c)
	check(t, concurrency.NewElection(incumbent, "/election").Campaign(ctx, "first"))
	challenger := concurrency.NewElection(newSession(t, c), "/election")
	leaders, won := challenger.Observe(ctx), make(chan error)
	go func() { won <- challenger.Campaign(ctx, "second") }()
	first := (<-leaders).Kvs[0].Value
	check(t, incumbent.Close())
	check(t, <-won)
	if second := (<-leaders).Kvs[0].Value; string(first) != "first" || string(second) != "second" {
		t.Errorf("observed %s, then %s", first, second)
	}
}

func testSTM(t *testing.T, ctx context.Context, c *local.Cluster) {
	var workers sync.WaitGroup
	for range 4 {
		cli := connect(t, c.Endpoints()...)
		workers.Go(func() {
			for range 10 {
				concurrency.NewSTM(cli, func(stm concurrency.STM) error {
					n, _ := strconv.Atoi(stm.Get("/counter"))
					stm.Put("/counter", strconv.Itoa(n+1))
					return nil
				}, concurrency.WithAbortContext(ctx))
			}
		})
	}
	workers.Wait()
	resp, err := connect(t, c.Endpoints()...).Get(ctx, "/counter")
	if check(t, err); string(resp.Kvs[0].Value) != "40" {
		t.Errorf("counter = %s", resp.Kvs[0].Value)
	}
}

func testNamespace(t *testing.T, ctx context.Context, c *local.Cluster) {
	cli := connect(t, c.Endpoints()...)
	plain := cli.KV
	cli.KV, cli.Watcher, cli.Lease = namespace.NewKV(cli.KV, "/ns/"), namespace.NewWatcher(cli.Watcher, "/ns/"), namespace.NewLease(cli.Lease, "/ns/")
	watch := cli.Watch(ctx, "k", clientv3.WithFilterPut(), clientv3.WithPrevKV())
	lease, err := cli.Grant(ctx, 60)
	check(t, err)
	put, err := cli.Put(ctx, "k", "v", clientv3.WithLease(lease.ID))
	check(t, err)
	stream, err := plain.GetStream(ctx, "/ns/", clientv3.WithPrefix())
	check(t, err)
	if got, err := clientv3.GetStreamToGetResponse(stream); err != nil || got.Count != 1 || got.Header.ClusterId == 0 {
		t.Errorf("stream = %v, %v", got, err)
	}
	if ttl, err := cli.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys()); err != nil || string(ttl.Keys[0]) != "k" {
		t.Errorf("time to live = %v, %v", ttl, err)
	}
	revoked, err := cli.Revoke(ctx, lease.ID)
	check(t, err)
	if e := (<-watch).Events[0]; e.Type != clientv3.EventTypeDelete || string(e.Kv.Key) != "k" || string(e.PrevKv.Value) != "v" {
		t.Errorf("event = %v", e)
	}
	_, err = cli.Compact(ctx, revoked.Header.Revision)
	check(t, err)
	if _, err := cli.Get(ctx, "k", clientv3.WithRev(put.Header.Revision)); err != rpctypes.ErrCompacted {
		t.Errorf("a read before the compaction: %v", err)
	}
}

func testNamedWrites(t *testing.T, ctx context.Context, c *local.Cluster) {
	stock, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop()})
	check(t, err)
	defer stock.Close()
	named := metadata.AppendToOutgoingContext(ctx, api.RequestIDKey, "job:1:1")
	for _, cli := range []*clientv3.Client{connect(t, c.Endpoints()...), connect(t, c.Endpoints()...), stock} {
		_, err := cli.Put(named, "/named", "v")
		check(t, err)
		resp, err := cli.Get(named, "/named")
		if check(t, err); resp.Kvs[0].Version != 1 {
			t.Fatalf("it was applied %d times", resp.Kvs[0].Version)
		}
		if _, err := cli.Put(metadata.AppendToOutgoingContext(ctx, api.RequestIDKey, "job"), "/named", "v"); status.Code(err) != codes.InvalidArgument {
			t.Errorf("a malformed name: %v", err)
		}
	}
}

func testStartingChecks(t *testing.T, ctx context.Context, c *local.Cluster) {
	cli, err := client.New(clientv3.Config{
		Endpoints: c.Endpoints()[:1], Logger: zap.NewNop(),
		Username: "root", Password: "secret", RejectOldCluster: true, AutoSyncInterval: time.Millisecond,
	})
	check(t, err)
	defer cli.Close()
	for ; len(cli.Endpoints()) < 3; time.Sleep(time.Millisecond) {
		check(t, ctx.Err())
	}
}

// A replica that cannot serve a gRPC call turns it away, and counts on the retry to go elsewhere.
func testGRPCTakesTurns(t *testing.T, ctx context.Context, c *local.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	kv := clientv3.NewKV(connect(t, c.Endpoints()...))
	for asked := map[uint64]bool{}; len(asked) < 3; time.Sleep(time.Millisecond) {
		resp, err := kv.Get(ctx, "k")
		if err != nil {
			t.Fatalf("after asking %d replicas: %v", len(asked), err)
		}
		asked[resp.Header.MemberId] = true
	}
}

func testLargeStream(t *testing.T, ctx context.Context, c *local.Cluster) {
	// No one response can hold the range, nor as many of its large values as of its small ones.
	cli, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), Logger: zap.NewNop(), MaxCallRecvMsgSize: 1 << 20})
	check(t, err)
	defer cli.Close()
	const keys = 50
	for i := range keys {
		_, err := cli.Put(ctx, fmt.Sprintf("/stream/%02d", i), strings.Repeat("v", min(i/20, 1)*100<<10))
		check(t, err)
	}
	for limit, want := range map[int64]int{0: keys, 33: 33} {
		stream, err := cli.GetStream(ctx, "/stream/", clientv3.WithPrefix(), clientv3.WithLimit(limit))
		check(t, err)
		got, err := clientv3.GetStreamToGetResponse(stream)
		check(t, err)
		if len(got.Kvs) != want || got.Count != keys || got.More != (want < keys) || got.Header.Revision < got.Kvs[want-1].ModRevision {
			t.Errorf("with a limit of %d: %d keys of %d, more = %v, header %v", limit, len(got.Kvs), got.Count, got.More, got.Header)
		}
	}
}

func testGRPC(t *testing.T, ctx context.Context, c *local.Cluster) {
	cli := connect(t, c.Endpoints()[0])
	_, err := cli.Get(ctx, "k")
	if check(t, err); cli.ActiveConnection().GetState() != connectivity.Idle {
		t.Error("gRPC connected before it was needed")
	}
	for ctx.Err() == nil && len(cli.Endpoints()) < 3 { // until the members have heard from each other
		check(t, cli.Sync(ctx))
	}
	if _, err := cli.Status(ctx, cli.Endpoints()[2]); err != nil {
		t.Error(err)
	}
	if !cli.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready) {
		t.Error("gRPC stayed connected")
	}
	_, err = cli.Get(ctx, "k")
	check(t, err)
}

// Every replica fails in turn, so every client loses its home whichever that is.
func TestWritesApplyOnceAndWatchesMissNothingAcrossFaults(t *testing.T) {
	c, ctx := localtest.Start(t, 3), patience(t)
	var watches []clientv3.WatchChan
	var written atomic.Int64
	var stop atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for range 6 {
		watches = append(watches, connect(t, c.Endpoints()...).Watch(ctx, "k"))
	}
	for i := range 6 {
		cli := connect(t, c.Endpoints()...)
		writers.Go(func() {
			for n := 0; !stop.Load(); n++ {
				if _, err := cli.Put(ctx, "k", fmt.Sprint(i, "/", n)); err != nil {
					t.Error(err)
					return
				}
				written.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	awaitWrites := func() {
		for goal := written.Load() + 100; written.Load() < goal; time.Sleep(time.Millisecond) {
			check(t, ctx.Err())
		}
	}
	for i := range 3 {
		check(t, c.Pause(i))
		awaitWrites()
		check(t, c.Resume(i))
		awaitWrites()
		c.Kill(i)
		awaitWrites()
		check(t, c.Restart(i))
		check(t, c.WaitServing(ctx))
	}
	stop.Store(true)
	writers.Wait()

	resp, err := connect(t, c.Endpoints()...).Get(ctx, "k")
	if check(t, err); resp.Kvs[0].Version != written.Load() {
		t.Errorf("%d writes were applied %d times", written.Load(), resp.Kvs[0].Version)
	}
	for _, watch := range watches {
		for version := int64(0); version < written.Load(); {
			resp, open := <-watch
			if !open || resp.Canceled {
				t.Fatalf("a watch ended after version %d: %v", version, resp.Err())
			}
			for _, e := range resp.Events {
				if version++; e.Kv.Version != version {
					t.Fatalf("a watch showed version %d in place of %d", e.Kv.Version, version)
				}
			}
		}
	}
}

func TestUnknownOutcomeIsSettledOnce(t *testing.T) {
	c, ctx := localtest.Start(t, 3), patience(t)
	cli := connect(t, c.Endpoints()...)
	_, err := cli.Put(ctx, "other", "")
	check(t, err)
	for i := range 3 {
		check(t, c.Pause(i))
	}
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err = cli.Put(brief, "k", "v")
	unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok {
		t.Fatalf("err = %v", err)
	}
	for i := range 3 {
		check(t, c.Resume(i))
	}
	var revisions []int64
	for _, endpoint := range c.Endpoints() {
		_, err := cli.Put(ctx, "other", "")
		check(t, err)
		resp, err := connect(t, endpoint).Put(client.WithIdentity(ctx, unknown.Identity), "k", "v")
		check(t, err)
		revisions = append(revisions, resp.Header.Revision)
	}
	resp, err := cli.Get(ctx, "k")
	if check(t, err); resp.Kvs[0].Version != 1 || !slices.Equal(slices.Compact(revisions), []int64{resp.Kvs[0].ModRevision}) {
		t.Errorf("retries were told revisions %v, and the key is %v", revisions, resp.Kvs[0])
	}
}

func TestGRPCCallsDoNotGoToAStranger(t *testing.T) {
	ctx, home, stranger := patience(t), localtest.Start(t, 1), localtest.Start(t, 1)
	cli := connect(t, home.Endpoints()...)
	ours, err := cli.Put(ctx, "k", "v")
	check(t, err)
	cli.SetEndpoints(home.Endpoints()[0], stranger.Endpoints()[0])
	for i := range 50 {
		resp, err := cli.RoleAdd(ctx, fmt.Sprint("role", i))
		if check(t, err); resp.Header.ClusterId != ours.Header.ClusterId {
			t.Fatal("a role was added to the stranger")
		}
	}
	_, err = cli.Status(ctx, stranger.Endpoints()[0]) // it is asked by name
	check(t, err)

	cli = connect(t, home.Endpoints()...)
	_, err = cli.Put(ctx, "k", "v")
	check(t, err)
	cli.SetEndpoints(stranger.Endpoints()...) // wholly new ones are the application's word
	_, err = cli.RoleAdd(ctx, "meant")
	check(t, err)
}
