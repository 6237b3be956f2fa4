// Package target starts the servers that the conformance suites run against, and connects to
// them.
package target

import (
	"errors"
	"flag"
	"net"
	"net/url"
	"os/exec"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/conformance/internal/encodings"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var control = flag.Bool("control", false, "put etcd in Steadyhand's place, to test the tests")

// IsControl reports whether etcd is standing in for Steadyhand.
func IsControl() bool { return *control }

// Options are the settings that both servers have.
type Options struct {
	// ProgressInterval is the time between a quiet watch's progress notices. Zero means the
	// server's default.
	ProgressInterval time.Duration
	// Gateway asks etcd for its JSON API, which Steadyhand always has.
	Gateway bool
	// CheapPasswords sets the lowest bcrypt cost.
	CheapPasswords bool
	// Snapshot is a file for etcdutl to restore, before etcd starts.
	Snapshot string
	// RestoreFlags are further flags for that etcdutl.
	RestoreFlags []string
}

// Steadyhand starts a new three-replica cluster and returns its endpoints.
func Steadyhand(t *testing.T, opts Options) []string {
	t.Helper()
	endpoints, _ := SteadyhandWithLogs(t, opts)
	return endpoints
}

// SteadyhandWithLogs is Steadyhand, with a way to read what each replica has logged so far.
func SteadyhandWithLogs(t *testing.T, opts Options) (endpoints []string, logs func() []string) {
	t.Helper()
	if *control {
		return Etcd(t, opts), func() []string { return nil }
	}
	flags := []string{"--log-level=debug"}
	if opts.CheapPasswords {
		flags = append(flags, "--bcrypt-cost", "4")
	}
	if opts.ProgressInterval != 0 {
		flags = append(flags, "--watch-progress-notify-interval", opts.ProgressInterval.String())
	}
	c := localtest.Start(t, 3, flags...)
	return c.Endpoints(), func() []string { return []string{c.Log(0), c.Log(1), c.Log(2)} }
}

// Etcd starts a new single etcd server in this process and returns its endpoint.
func Etcd(t *testing.T, opts Options) []string {
	t.Helper()
	cfg := embed.NewConfig()
	cfg.Dir = t.TempDir()
	cfg.UnsafeNoFsync = true
	cfg.WatchProgressNotifyInterval = opts.ProgressInterval
	cfg.LogLevel = "panic"
	if opts.CheapPasswords {
		cfg.BcryptCost = 4
	}
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = anyPort, anyPort
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = anyPort, anyPort
	cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
	cfg.EnableGRPCGateway = opts.Gateway
	if opts.Snapshot != "" {
		restore := exec.Command(tool(t, "go.etcd.io/etcd/etcdutl/v3"), "snapshot", "restore", opts.Snapshot, "--data-dir", cfg.Dir)
		restore.Args = append(restore.Args, opts.RestoreFlags...)
		if out, err := restore.CombinedOutput(); err != nil {
			t.Fatalf("etcdutl: %v\n%s", err, out)
		}
	}
	server, err := startEtcd(t, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	select {
	case <-server.Server.ReadyNotify():
	case <-time.After(time.Minute):
		t.Fatal("etcd did not start")
	}
	return []string{server.Clients[0].Addr().String()}
}

// startEtcd gives a gateway a port that is known beforehand, since it dials its own server.
// Another test may take that port before etcd does, and then a new one is tried.
func startEtcd(t *testing.T, cfg *embed.Config) (server *embed.Etcd, err error) {
	for range 10 {
		if cfg.EnableGRPCGateway {
			cfg.ListenClientUrls = []url.URL{{Scheme: "http", Host: freeAddress(t)}}
		}
		if server, err = embed.StartEtcd(cfg); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return server, err
}

func freeAddress(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}

// A Client is a way of making a *clientv3.Client.
type Client string

const (
	Stock  Client = "stock"  // etcd's own
	Native Client = "native" // Steadyhand's
)

// Connect returns a client that is closed when the test ends. Over gRPC it accepts only canonical responses.
func (c Client) Connect(t *testing.T, endpoints []string) *clientv3.Client {
	t.Helper()
	connect := clientv3.New
	if c == Native && !*control {
		connect = client.New
	}
	cli, err := connect(clientv3.Config{
		Endpoints: endpoints, DialTimeout: time.Minute, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{encodings.Strict()},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cli.Close() })
	return cli
}
