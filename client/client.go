// Package client connects to Steadyhand over its native protocol, behind etcd's client API.
//
// Replace clientv3.New with New and no other code changes, etcd's concurrency and namespace
// packages included. What is gained:
//
//   - A slow replica goes unnoticed. A client keeps two connections, or more with TLS or when it is busy. It sends a
//     late command to a second replica, and avoids one that loses that race or that the cluster judges
//     slow; see package routing. Watches and keep-alives move too. A renewal that is held up behind the
//     client's other traffic goes round it, on connections of its own.
//   - Writes are retried until their context ends, and applied exactly once. When the context
//     ends first, an [UnknownOutcomeError] says so, and [WithIdentity] can settle the question.
//     A context's error on its own means that the write did not happen and never will.
//     A write that its program has named with [api.RequestIDKey] runs under that name.
//   - Retries and hedges have budgets, so clients do not add to an overload, and a fleet that
//     loses its connections all at once comes back spread over a second or two.
//   - A client that is given most of the members, under the URLs that they advertise, finds the
//     rest and follows changes to them. Any other keeps to its endpoints; see [api.Directory].
//   - A client follows its endpoints to a restored cluster, and never mixes the two histories:
//     watches, and writes in doubt, end with [ErrHistoryChanged].
//   - A new client whose endpoints may lead to two clusters uses neither. Its calls end with
//     [api.ErrEndpointsDisagree] or [api.ErrEndpointsInDoubt].
//
// Three things differ. etcd's client buffers an unread watch without limit. Here a watch runs
// about a megabyte ahead of its reader and then waits; if the cluster trims what it needs
// meanwhile, it ends with rpctypes.ErrCompacted. In an overload a call may end with
// rpctypes.ErrTooManyRequests at its deadline. gRPC's options reach only some calls: see [New].
//
// All this holds behind a proxy that passes only gRPC, too: see package tunnel, and [ErrNotNative].
package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// grpcIdle is how long the gRPC connections outlive their last call.
	grpcIdle    = 5 * time.Second
	syncTimeout = 5 * time.Second
)

// New returns a client whose KV, Lease, Watcher and Cluster use the native protocol. Like clientv3.New it
// does not wait for a connection, unless it has a user name and a password to log in with.
//
// Maintenance and Auth use gRPC as etcd's client does, on connections that exist only while they are in
// use. So do clientv3.NewKV, NewLease and NewWatcher, which therefore gain nothing from this package.
// The configuration's DialOptions, keep-alive and retry settings apply to those connections alone,
// except that the DialOptions also apply to a tunnel through a proxy.
func New(cfg clientv3.Config) (*clientv3.Client, error) {
	return NewInZone(cfg, "")
}

// NewInZone is like [New], for a program that runs in a zone. The client prefers the replicas or relays that were started with that
// name as their --zone, for as long as they are as quick as the others. An empty name means no zone.
func NewInZone(cfg clientv3.Config, zone string) (*clientv3.Client, error) {
	if err := api.CheckZone(zone); err != nil {
		return nil, err
	}
	return newClient(cfg, options{
		zone: zone, dial: dialSocket, cpuTime: processCPUTime, allCalls: &processCalls, tunnelOptions: slices.Clone(cfg.DialOptions),
	})
}

// options are what tests and experiments may vary.
type options struct {
	zone      string
	dial      dialFunc
	noHedging bool
	cpuTime   func() time.Duration // see pacer
	allCalls  *atomic.Int64

	tunnelOptions []grpc.DialOption
}

func newClient(cfg clientv3.Config, opts options) (*clientv3.Client, error) {
	ancestry := new(grpcAncestry)
	cfg.DialOptions = slices.Concat([]grpc.DialOption{grpc.WithIdleTimeout(grpcIdle)}, cfg.DialOptions, ancestry.options())
	user, password, login := cfg.Username, cfg.Password, new(grpcLogin)
	logsIn := user != "" && password != "" && cfg.Token == ""
	if logsIn {
		cfg.Username, cfg.Password, cfg.DialOptions = "", "", append(cfg.DialOptions, login.options()...)
	}
	// clientv3 would start on these two while the client is only half set up.
	bare := cfg
	bare.RejectOldCluster, bare.AutoSyncInterval = false, 0
	if logsIn {
		bare.Token = noToken // Given no credential, clientv3 would panic at its first login.
	}
	cli, err := clientv3.New(bare)
	if err != nil {
		return nil, err
	}
	_, _ = cli.Watcher.Close(), cli.Lease.Close() // Unused, so they cannot fail.

	r := newRouter(cli, cfg, opts, nil)
	ancestry.r = r
	context.AfterFunc(cli.Ctx(), func() {
		awaitClose(cli.ActiveConnection())
		r.close()
	})
	cli.KV = &kv{clientv3.NewKVFromKVClient(kvStub{r}, cli), r}
	cli.Lease = lessor{clientv3.NewLeaseFromLeaseClient(leaseStub{r}, cli, cfg.DialTimeout+time.Second), r}
	cli.Watcher = newWatcher(r, func() bool { return cli.Ctx().Err() != nil && (cfg.Context == nil || cfg.Context.Err() == nil) })
	cli.Cluster = clientv3.NewClusterFromClusterClient(clusterStub{r, clientv3.RetryClusterClient(cli)}, cli)
	if logsIn {
		login.r, cli.Auth = r, ownLogins{cli.Auth, r}
		cli.Username, cli.Password, cli.Token = user, password, ""
		err = r.account.logInFirst(cfg.DialTimeout)
	}
	if err == nil && cfg.RejectOldCluster {
		err = checkVersion(cfg)
	}
	if err != nil {
		_ = cli.Close()
		return nil, err
	}
	if cfg.AutoSyncInterval != 0 {
		go autoSync(cli, cfg.AutoSyncInterval)
	}
	return cli, nil
}

// checkVersion has clientv3 apply its own rule, which it does only in making a client.
func checkVersion(cfg clientv3.Config) error {
	cfg.AutoSyncInterval = 0
	cli, err := clientv3.New(cfg)
	if err == nil {
		_ = cli.Close()
	}
	return err
}

// autoSync does what clientv3's does.
func autoSync(cli *clientv3.Client, every time.Duration) {
	for {
		select {
		case <-cli.Ctx().Done():
			return
		case <-time.After(every):
		}
		ctx, cancel := context.WithTimeout(cli.Ctx(), syncTimeout)
		if err := cli.Sync(ctx); err != nil && cli.Ctx().Err() == nil {
			cli.GetLogger().Info("syncing the endpoints failed", zap.Error(err))
		}
		cancel()
	}
}

// awaitClose tells Client.Close, which shuts conn down, from the end of Config.Context, which closes nothing.
func awaitClose(conn *grpc.ClientConn) {
	for state := conn.GetState(); state != connectivity.Shutdown; state = conn.GetState() {
		conn.WaitForStateChange(context.Background(), state)
	}
}
