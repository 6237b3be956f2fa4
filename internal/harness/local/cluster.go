// Package local runs a cluster of real `steadyhand serve` processes on loopback, for the demo
// and for tests.
package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

const pollInterval = 20 * time.Millisecond

// Config describes a cluster.
type Config struct {
	Binary   string // the steadyhand program
	Replicas int
	// Standbys are further replicas, which wait until they are added.
	Standbys int
	// Dir holds the data folders and logs. If it is empty a temporary folder is used, which
	// Stop removes.
	Dir string
	// FirstPort, if not zero, is where the search for free ports begins. Each replica takes a
	// client port and then a peer port.
	FirstPort int
	Flags     []string // added to every replica's command line
	Env       []string // added to every replica's environment
	// Prepare, if set, is called for each replica before any starts, with the flags that say who it is.
	Prepare func(i int, identity []string) error

	// TLS, if not nil, makes the client and peer URLs https, and is how the Cluster itself connects.
	// Flags must name the replicas' certificates.
	TLS *tls.Config

	Command []string // in place of "serve"
	Metrics bool     // give each replica a metrics URL
	// PeerRelay, if not nil, is given each replica's peer address in turn, and returns the one
	// that the others are to call instead.
	PeerRelay func(address string) (string, error)
}

// A Cluster is a set of replicas, numbered from 0. Its methods are safe for concurrent use,
// except that only one at a time may start or stop any one replica.
type Cluster struct {
	replicas []*replica
	cfg      Config
	tempDir  string
	ports    []reservation
}

// Start starts every replica, without waiting for them to serve. On Linux they die with the
// calling process, however it ends.
func Start(cfg Config) (_ *Cluster, err error) {
	if cfg.Replicas < 1 {
		return nil, fmt.Errorf("a cluster needs at least one replica, not %d", cfg.Replicas)
	}
	c := new(Cluster)
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Stop())
		}
	}()
	if cfg.Dir == "" {
		if c.tempDir, err = os.MkdirTemp("", "steadyhand-"); err != nil {
			return nil, err
		}
		cfg.Dir = c.tempDir
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	ports := 2 * (cfg.Replicas + cfg.Standbys)
	if cfg.Metrics {
		ports += cfg.Replicas + cfg.Standbys
	}
	if c.ports, err = reservePorts(ports, cfg.FirstPort); err != nil {
		return nil, err
	}
	c.cfg = cfg
	if err := c.plan(cfg); err != nil {
		return nil, err
	}
	for i := 0; i < len(c.replicas) && cfg.Prepare != nil; i++ {
		if err := cfg.Prepare(i, c.replicas[i].identity()); err != nil {
			return nil, err
		}
	}
	for _, r := range c.replicas {
		if err := r.start(); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// plan gives each replica its addresses and its command line.
func (c *Cluster) plan(cfg Config) error {
	if cfg.Command == nil {
		cfg.Command = []string{"serve"}
	}
	scheme := "http://"
	if cfg.TLS != nil {
		scheme = "https://"
	}
	var members []string
	all := cfg.Replicas + cfg.Standbys
	for i := range all {
		name := fmt.Sprintf("r%d", i+1)
		r := &replica{
			name:     name,
			endpoint: c.ports[2*i].address(),
			dataDir:  filepath.Join(cfg.Dir, name),
			logPath:  filepath.Join(cfg.Dir, name+".log"),
			binary:   cfg.Binary,
			env:      cfg.Env,
			tls:      cfg.TLS,
		}
		clientURL, peerURL := scheme+r.endpoint, scheme+c.ports[2*i+1].address()
		listenPeerURL := peerURL
		if cfg.PeerRelay != nil {
			relay, err := cfg.PeerRelay(c.ports[2*i+1].address())
			if err != nil {
				return err
			}
			peerURL = scheme + relay
		}
		r.args = append(slices.Clone(cfg.Command),
			"--name", name, "--data-dir", r.dataDir,
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", listenPeerURL, "--initial-advertise-peer-urls", peerURL,
		)
		if cfg.Metrics {
			r.metricsURL = "http://" + c.ports[2*all+i].address()
			r.args = append(r.args, "--listen-metrics-urls", r.metricsURL)
		}
		r.peerURL = peerURL
		c.replicas = append(c.replicas, r)
		if i < cfg.Replicas {
			members = append(members, name+"="+peerURL)
		} else {
			r.args = append(r.args, "--initial-standbys", name)
		}
	}
	for _, r := range c.replicas {
		r.args = append(append(r.args, "--initial-cluster", strings.Join(members, ",")), cfg.Flags...)
	}
	return nil
}

// Endpoints returns each replica's client address, as host:port.
func (c *Cluster) Endpoints() []string {
	endpoints := make([]string, len(c.replicas))
	for i, r := range c.replicas {
		endpoints[i] = r.endpoint
	}
	return endpoints
}

// Name returns replica i's member name.
func (c *Cluster) Name(i int) string { return c.replicas[i].name }

// MetricsURL returns where replica i serves its console and metrics, if Config.Metrics was set.
func (c *Cluster) MetricsURL(i int) string { return c.replicas[i].metricsURL }

// DataDir returns replica i's data folder.
func (c *Cluster) DataDir(i int) string { return c.replicas[i].dataDir }

// LogPath returns the file that holds replica i's output, from all of its runs.
func (c *Cluster) LogPath(i int) string { return c.replicas[i].logPath }

// Log returns the contents of LogPath, or a note of why it cannot.
func (c *Cluster) Log(i int) string { return c.replicas[i].log() }

// Logs returns those of all the replicas.
func (c *Cluster) Logs() string {
	var all strings.Builder
	for _, r := range c.replicas {
		all.WriteString(r.log())
	}
	return all.String()
}

// PID returns the id of replica i's latest process.
func (c *Cluster) PID(i int) int { return c.replicas[i].process.Load().cmd.Process.Pid }

// Kill ends replica i as a crash would, and waits until it is gone.
func (c *Cluster) Kill(i int) { c.replicas[i].kill() }

// PowerOff is like Kill, but replica i's restart record goes too, as it does with a machine's memory.
func (c *Cluster) PowerOff(i int) {
	c.Kill(i)
	runrecord.Forget(runrecord.DefaultDir, c.DataDir(i))
}

// Pause freezes replica i. Its connections stay open.
func (c *Cluster) Pause(i int) error { return c.replicas[i].signal(pauseSignal) }

// Resume undoes Pause.
func (c *Cluster) Resume(i int) error { return c.replicas[i].signal(resumeSignal) }

// Restart starts replica i again with the same flags, after killing it if it is running.
func (c *Cluster) Restart(i int) error {
	c.Kill(i)
	return c.replicas[i].start()
}

// Install gives replica i another program, from its next start.
func (c *Cluster) Install(i int, binary string) { c.replicas[i].binary = binary }

// Roll stops replica i as an operator would, starts it again, and waits until it serves.
func (c *Cluster) Roll(ctx context.Context, i int) error {
	if err := c.replicas[i].restart(ctx); err != nil {
		return err
	}
	return c.WaitServing(ctx, i)
}

// Wipe kills replica i and deletes its data. Restart brings it back empty, as on a new machine.
// Only a restart record in a --runtime-dir that the caller has named is kept.
func (c *Cluster) Wipe(i int) error {
	if slices.Contains(c.replicas[i].args, "--runtime-dir") {
		c.Kill(i)
	} else {
		c.PowerOff(i)
	}
	return os.RemoveAll(c.DataDir(i))
}

// Crashed describes the replicas whose latest process ended without being killed through c.
func (c *Cluster) Crashed() error {
	var errs []error
	for _, r := range c.replicas {
		errs = append(errs, r.crashed())
	}
	return errors.Join(errs...)
}

// Stop kills every replica, and removes the folder if it is a temporary one.
func (c *Cluster) Stop() error {
	for i := range c.replicas {
		c.PowerOff(i)
	}
	for _, p := range c.ports {
		p.release()
	}
	c.ports = nil
	if c.tempDir == "" {
		return nil
	}
	return os.RemoveAll(c.tempDir)
}

// WaitServing waits until the given replicas, by default all that are not killed or paused,
// have each answered a linearizable read. It gives up at once if one has crashed.
func (c *Cluster) WaitServing(ctx context.Context, replicas ...int) error {
	if len(replicas) == 0 {
		replicas = c.awake()
	}
	for _, i := range replicas {
		r := c.replicas[i]
		for {
			err := r.ask(ctx, func(ctx context.Context, conn clientConn) error {
				_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
				return err
			})
			if err == nil || errors.Is(err, rpctypes.ErrGRPCUserEmpty) { // only a store that is up to date refuses it so
				break
			}
			if err := c.Crashed(); err != nil {
				return err
			}
			if !sleep(ctx) {
				return fmt.Errorf("%s is not serving: %w: %w\n%s", r.name, ctx.Err(), err, r.logTail())
			}
		}
	}
	return nil
}

// Leader waits until a replica that is not killed or paused says that it leads.
func (c *Cluster) Leader(ctx context.Context) (int, error) {
	for {
		for _, i := range c.awake() {
			var st *pb.StatusResponse
			err := c.replicas[i].ask(ctx, func(ctx context.Context, conn clientConn) (err error) {
				st, err = pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
				return err
			})
			if err == nil && st.Leader != 0 && st.Leader == st.GetHeader().GetMemberId() {
				return i, nil
			}
		}
		if !sleep(ctx) {
			return 0, fmt.Errorf("no replica leads: %w", ctx.Err())
		}
	}
}

func (c *Cluster) awake() (replicas []int) {
	for i, r := range c.replicas {
		if p := r.process.Load(); p != nil && !p.killed.Load() && !p.paused.Load() {
			replicas = append(replicas, i)
		}
	}
	return replicas
}

// sleep waits between polls, and reports whether to go on.
func sleep(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(pollInterval):
		return true
	}
}

// A reservation is a loopback port set aside for one replica.
type reservation struct {
	port    int
	release func()
}

func (r reservation) address() string { return fmt.Sprintf("127.0.0.1:%d", r.port) }

// ReserveAddress returns a loopback address on which a server can listen. On Linux no other socket is given its port until release.
func ReserveAddress() (address string, release func(), err error) {
	r, err := reserve(0)
	return r.address(), r.release, err
}

// reservePorts finds n free ports: the first from first on, or any if first is zero. On failure
// it returns those that it has reserved.
func reservePorts(n, first int) (ports []reservation, err error) {
	for port := first; len(ports) < n; {
		r, err := reserve(port)
		if err == nil {
			ports = append(ports, r)
		} else if port == 0 {
			return ports, fmt.Errorf("finding a free port: %w", err)
		}
		if port != 0 {
			port = (port + 1) % (1 << 16)
		}
	}
	return ports, nil
}
