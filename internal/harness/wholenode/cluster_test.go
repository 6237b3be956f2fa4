package wholenode

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/wholenode/memnet"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/observe/explain"
	"github.com/quarrystone/steadyhand/internal/relay"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	// serverUserTimeout is the TCP_USER_TIMEOUT that peer.TuneSocket sets on a real socket.
	serverUserTimeout = 3 * time.Second
	// stopTime is how long a process may take to stop when it is asked to.
	stopTime = 20 * time.Second
	// operatorHost is where statuses are asked from. No fault touches it.
	operatorHost = "10.0.9.1"
)

// A machine runs a replica or a relay. Only the run's own goroutine uses it.
type machine struct {
	name, host string
	scheme     string
	tls        secure.Settings
	process    *process   // nil while it is down
	upstream   []*machine // unless nil, a relay's endpoints

	// A relay has none of these.
	disk       *disk
	txnOps     uint64   // its --max-txn-ops, unless zero
	diskMB     uint32   // its --disk-mb-per-second, likewise
	olderDisk  *vfs.Mem // a copy from some earlier moment
	dataDir    string   // a real folder, for the few files that do not go through vfs
	runtimeDir string   // a real folder in memory, with the run record
	lostDisk   bool     // it was given an old or empty disk, and has not been seen confirmed since
}

func (m *machine) clientURL() string { return m.scheme + m.host + ":2379" }
func (m *machine) peerURL() string   { return m.scheme + m.host + ":2380" }

// A process is one call of node.Run or node.RunRelay.
type process struct {
	sockets *memnet.Process
	mount   *mount // nil for a relay
	cancel  context.CancelFunc
	ended   chan struct{}
	killed  atomic.Bool
	mayExit atomic.Bool // its disk has failed
}

// A cluster is the machines of a run.
type cluster struct {
	*report
	shape            shape
	rand             *rand.Rand
	network          *memnet.Network
	replicas, relays []*machine
	sidecars         []*machine // none without -sidecar; one shares its client's fate, so no fault is aimed at it
	operator         context.Context
	scratch          string // a real folder in memory
	processes        []*process
	storeBytes       int64       // the replicas' --quota-backend-bytes, unless zero
	clientTLS        *tls.Config // nil without TLS
}

func newCluster(ctx context.Context, r *report, s shape, seed uint64, scratch string) *cluster {
	c := &cluster{report: r, shape: s, rand: rand.New(rand.NewPCG(seed, 1)), scratch: scratch}
	c.network = memnet.New(ctx, seed, s.Latency, s.WindowBytes)
	c.operator = dial.WithFunc(ctx, c.network.Start(operatorHost, 0).Dial)
	for i := 1; i <= s.Replicas; i++ {
		c.replicas = append(c.replicas, &machine{
			name: fmt.Sprint("replica", i), host: fmt.Sprint("10.0.0.", i),
			disk: newDisk(s.SyncTime), dataDir: c.newFolder(), runtimeDir: c.newFolder(),
		})
	}
	for i := 1; i <= relays; i++ {
		c.relays = append(c.relays, &machine{name: fmt.Sprint("relay", i), host: fmt.Sprint("10.0.1.", i)})
	}
	if *sidecar {
		c.sidecars = []*machine{{name: "sidecar", host: "10.0.3.1"}}
	}
	for _, m := range c.servers() {
		m.scheme = "http://"
	}
	if s.TLS {
		c.issueCertificates()
	}
	return c
}

// must is for the test's own set-up, which no fault touches.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *cluster) issueCertificates() {
	authority := must(pki.New(c.newFolder()))
	c.clientTLS = authority.Trusting()
	for _, m := range c.servers() {
		own := must(authority.Issue(m.name, m.host))
		m.scheme, m.tls = "https://", secure.Settings{CertFile: own.CertFile, KeyFile: own.KeyFile, TrustedCAFile: authority.File}
	}
}

func (c *cluster) servers() []*machine { return slices.Concat(c.replicas, c.relays, c.sidecars) }

func (c *cluster) newFolder() string { return must(os.MkdirTemp(c.scratch, "")) }

func clientURLs(machines []*machine) (urls []string) {
	for _, m := range machines {
		urls = append(urls, m.clientURL())
	}
	return urls
}

// start runs a machine's program, unless it is running.
func (c *cluster) start(m *machine) {
	if m.process != nil {
		return
	}
	p := &process{sockets: c.network.Start(m.host, serverUserTimeout), ended: make(chan struct{})}
	m.process, c.processes = p, append(c.processes, p)
	ctx, cancel := context.WithCancel(dial.WithFunc(context.Background(), p.sockets.Dial))
	p.cancel = cancel
	cfg := node.Config{
		Name: m.name, ListenClientURLs: []string{m.clientURL()}, Listen: p.sockets.Listen,
		Idle: new(idle.Gate), Log: c.logger(m.name, &p.killed), Explaining: node.Explaining{WarnAfter: explain.DefaultWarnAfter},
	}
	cfg.Security.Clients = secure.Settings{CertFile: m.tls.CertFile, KeyFile: m.tls.KeyFile}
	run := func() error {
		upstream := relay.Config{Endpoints: clientURLs(c.replicas), RequestBytes: service.DefaultRequestBytes}
		if upstream.Sidecar = slices.Contains(c.sidecars, m); upstream.Sidecar {
			upstream.Endpoints = clientURLs(c.relays)
		}
		if m.upstream != nil {
			upstream.Endpoints = clientURLs(m.upstream)
		}
		if c.shape.TLS {
			upstream.TLS = must(secure.Load(m.tls, cfg.Log))
		}
		return node.RunRelay(ctx, cfg, upstream)
	}
	if m.disk != nil {
		p.mount = &mount{FS: m.disk.mem, disk: m.disk}
		c.configureReplica(&cfg, m)
		run = func() error { return node.Run(ctx, cfg) }
	}
	go func() {
		defer close(p.ended)
		if err := run(); ctx.Err() == nil && !p.mayExit.Load() {
			c.failf("%s ended by itself: %v", m.name, err)
		}
	}()
}

func (c *cluster) configureReplica(cfg *node.Config, m *machine) {
	var founders []string
	for _, founder := range c.replicas {
		founders = append(founders, founder.name+"="+founder.peerURL())
	}
	cfg.InitialCluster, cfg.InitialClusterToken = strings.Join(founders, ","), node.DefaultToken
	cfg.AdvertiseClientURLs, cfg.ListenPeerURLs = cfg.ListenClientURLs, []string{m.peerURL()}
	cfg.DataDir, cfg.RuntimeDir = m.dataDir, m.runtimeDir
	cfg.Security.TrustPeerNetwork, cfg.Security.AuthToken = true, "simple"
	cfg.Security.Peers, cfg.Login.BcryptCost = m.tls, bcrypt.MinCost
	cfg.WatchProgressEvery = time.Second
	mount := m.process.mount
	cfg.WrapFolder = func(real vfs.FS) vfs.FS {
		_ = real.Close() // Otherwise a killed process would keep its lock.
		return mount
	}
	plan := must(budget.Share(budget.Wishes{Total: budget.Least, TxnOps: m.txnOps, DiskMB: m.diskMB}))
	if c.shape.ShortLog { // so that a run has many checkpoints, and a replica that was away needs a copy of the state
		plan.Limits.RetainedLogBytes, plan.Limits.MinLogBytes = 64<<10, 64<<10
	}
	plan.Limits.QuotaBytes = cmp.Or(c.storeBytes, plan.Limits.QuotaBytes)
	cfg.Budget = plan
}

// stop is SIGTERM. It returns once the process has ended.
func (c *cluster) stop(m *machine) {
	if p := m.process; p != nil {
		p.cancel()
		c.awaitEnd(p, m.name)
		c.kill(m)
	}
}

func (c *cluster) awaitEnd(p *process, name string) {
	select {
	case <-p.ended:
	case <-time.After(stopTime):
		c.failf("%s is still running %v after it was told to stop", name, stopTime)
		c.wantStacks.Store(true)
	}
}

// kill is SIGKILL: unsynced writes and the run record stay.
func (c *cluster) kill(m *machine) { c.end(m, (*memnet.Process).Kill) }

// powerOff loses some or all of the unsynced writes, and the run record.
func (c *cluster) powerOff(m *machine) {
	if c.end(m, (*memnet.Process).PowerOff); m.disk != nil {
		m.disk.mem.Crash(c.rand)
		m.runtimeDir = c.newFolder()
	}
}

// end takes a process's network, disk and run record away in one instant. Its goroutines, which cannot be killed,
// then stop as for SIGTERM, with no effect on anything else.
func (c *cluster) end(m *machine, endSockets func(*memnet.Process)) {
	p := m.process
	if p == nil {
		return
	}
	synctest.Wait()
	p.killed.Store(true)
	if m.disk != nil {
		next := c.newFolder()
		c.copyFiles(m.runtimeDir, next)
		m.runtimeDir = next
		m.disk.mem.Kill()
		p.mount.kill()
	}
	p.cancel()
	endSockets(p.sockets)
	m.process = nil
}

func (c *cluster) copyFiles(from, to string) {
	paths, _ := filepath.Glob(filepath.Join(from, "*")) // The pattern is valid.
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(filepath.Join(to, filepath.Base(path)), data, 0o600)
		}
		if err != nil {
			panic(err)
		}
	}
}

// status returns nil if the machine does not answer.
func (c *cluster) status(m *machine) *api.Status {
	ctx, cancel := context.WithTimeout(c.operator, 50*time.Millisecond)
	defer cancel()
	status, _ := client.Inspect(ctx, m.clientURL(), c.clientTLS)
	return status
}

// leader returns the replica that leads in the latest term, or nil.
func (c *cluster) leader() (leader *machine) {
	var term uint64
	for _, m := range c.replicas {
		if m.process == nil {
			continue
		}
		if s := c.status(m); s != nil && s.Leader != 0 && s.Leader == s.MemberId && s.Term > term {
			leader, term = m, s.Term
		}
	}
	return leader
}
