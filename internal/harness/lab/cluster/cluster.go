//go:build linux

// Package cluster runs real replica processes on one machine, and injects faults into them
// from outside. It treats every server that takes etcd's flags alike.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/quarrystone/steadyhand/internal/harness/lab/cgroup"
	"github.com/quarrystone/steadyhand/internal/harness/lab/network"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
	"github.com/quarrystone/steadyhand/internal/harness/lab/volume"
)

const pollInterval = 50 * time.Millisecond

// Config describes a cluster.
type Config struct {
	Scenario *scenario.Scenario
	Name     string   // unique on this machine; it begins the names of the control groups
	Server   []string // the command that runs a replica, before etcd's flags
	Helper   []string // a command that calls supervise.Main
	Delayer  []string // a command that calls network.DelayMain
	Data     string   // an empty folder
	Logs     string
	Cores    []string // for each replica, a list for taskset; or empty
	BaseSync time.Duration
	Secure   bool // TLS on every connection; see also Admit
	// NotIsolated says why the caller is not root in a network and mount namespace of its own.
	// If it is not nil, the replicas run on loopback.
	NotIsolated error
	Note        func(format string, args ...any) // reports an event; any goroutine may call it
}

// A Cluster is the replicas under test. Like a supervisor, it restarts any that exits.
type Cluster struct {
	Config
	// Unavailable says why each kind of fault that cannot be injected here cannot.
	Unavailable map[scenario.Kind]error

	replicas   []*replica
	keys       *keys // nil unless Secure
	net        *network.Network
	trapSyncs  bool
	trapWrites bool
	ctx        context.Context // ends at Stop
	cancel     context.CancelFunc
	running    sync.WaitGroup
	received   atomic.Uint64

	mu      sync.Mutex
	leader  *replica
	term    uint64
	changes []Change
	claims  int

	demotions []Demotion // guarded by mu too
	obstacles []Obstacle // likewise

	replacing sync.Mutex
	replaced  int // guarded by replacing
}

// Start returns a cluster that has a leader. After an error, nothing is left running.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{Config: config, Unavailable: map[scenario.Kind]error{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	err := c.build()
	if err == nil && c.Secure {
		err = c.makeKeys()
	}
	for i := 0; err == nil && c.Scenario.Replicas < 3 && i < c.Scenario.Replicas; i++ {
		err = c.replicas[i].initFolder()
	}
	for i := 0; i < c.Scenario.Replicas && err == nil; i++ {
		r := c.replicas[i]
		if r.direct, err = c.dialDirect(r.clientURL); err == nil {
			err = r.start()
			c.running.Go(r.poll)
			c.running.Go(r.count)
		}
	}
	for deadline := time.Now().Add(time.Minute); err == nil && c.Leader() == ""; time.Sleep(pollInterval) {
		if err = ctx.Err(); time.Now().After(deadline) || c.Crashes() > 2*len(c.replicas) {
			err = fmt.Errorf("the replicas elected no leader: see their logs in %s", c.Logs)
		}
	}
	if err == nil && c.Scenario.Standbys > 0 {
		err = c.addStandbys(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) lacks(why error, kinds ...scenario.Kind) {
	for _, kind := range kinds {
		if why != nil && c.Unavailable[kind] == nil {
			c.Unavailable[kind] = why
		}
	}
}

// mayNeed reports whether the scenario could use any of the kinds. Some cost a little even
// while they are not injected, and are prepared only then.
func (c *Cluster) mayNeed(kinds ...scenario.Kind) bool {
	return c.Scenario.Random || slices.ContainsFunc(c.Scenario.Faults, func(f scenario.Fault) bool { return slices.Contains(kinds, f.Kind) })
}

// build prepares what this machine allows, and notes the faults that the rest rules out.
func (c *Cluster) build() (err error) {
	filtered := []scenario.Kind{scenario.Loss, scenario.Delay, scenario.Partition, scenario.Mute, scenario.Deaf, scenario.Partial, scenario.Power}
	c.lacks(c.NotIsolated, append(filtered, scenario.CPU, scenario.Bandwidth, scenario.Full)...)
	if c.NotIsolated == nil {
		if c.net, err = network.New(c.Scenario.Machines()); err != nil {
			return err
		}
		c.lacks(c.net.NoFilter, filtered...)
	}
	c.lacks(c.probeSeccomp(), scenario.Fsync, scenario.Write, scenario.FailSync)
	c.trapSyncs = c.Unavailable[scenario.Fsync] == nil
	c.trapWrites = c.trapSyncs && c.mayNeed(scenario.Write)

	loopback := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	for i := range c.Scenario.Machines() {
		r := &replica{cluster: c, name: fmt.Sprint("r", i+1), addr: fmt.Sprint(loopback, i+1), member: i < c.Scenario.Replicas}
		c.replicas = append(c.replicas, r)
		if i < len(c.Cores) {
			r.cores = c.Cores[i]
		}
		if c.net != nil {
			r.host, r.addr = c.net.Hosts[i], c.net.Hosts[i].Addr
			r.host.DelayHelper = r.pinned(c.Delayer) // netem too would run on the sender's cores
			r.group, err = cgroup.Create(cgroup.Root, c.Name+"-"+r.name)
			if err == nil {
				err = r.group.Limit(c.Scenario.CPULimit, 0)
			}
			c.lacks(err, scenario.CPU)
		}
		r.clientURL, r.peerURL = c.scheme()+r.addr+":12379", c.scheme()+r.addr+":12380"
		if c.Unavailable[scenario.Full] == nil && (c.Scenario.OwnDisks || c.mayNeed(scenario.Power, scenario.Full)) {
			r.volume, err = volume.NewFileSystem(filepath.Join(c.Data, r.name+"-ext4"), c.Scenario.DiskMiB<<20)
			c.lacks(err, scenario.Power, scenario.Full)
		}
		if r.volume == nil || c.Unavailable[scenario.Full] != nil {
			if r.volume, err = volume.NewFolder(filepath.Join(c.Data, r.name)); err != nil {
				return err
			}
		}
	}
	if why := c.Unavailable[scenario.CPU]; why != nil && c.Scenario.CPULimit > 0 {
		return fmt.Errorf("cpu_limit: %w", why)
	}
	if why := c.Unavailable[scenario.Full]; why != nil && c.Scenario.OwnDisks {
		return fmt.Errorf("own_disks: %w", why)
	}
	return errors.Join(c.limitMemory(), c.lengthenLinks())
}

func (c *Cluster) lengthenLinks() error {
	if c.Scenario.RoundTrip == 0 {
		return nil
	} else if why := c.Unavailable[scenario.Delay]; why != nil {
		return fmt.Errorf("round_trip_ms: %w", why)
	}
	for _, r := range c.replicas {
		r.host.Distance = c.Scenario.RoundTrip.Duration() / 2
		if err := r.host.Set(network.Link{}); err != nil {
			return fmt.Errorf("round_trip_ms: %w", err)
		}
	}
	return nil
}

func (c *Cluster) limitMemory() (err error) {
	if c.Scenario.MemoryMiB == 0 {
		return nil
	}
	for _, r := range c.replicas {
		if r.memory, err = cgroup.CreateForMemory(cgroup.Root, c.Name+"-"+r.name, c.Scenario.MemoryMiB<<20); err != nil {
			return fmt.Errorf("memory_mib: %w", err)
		}
	}
	return nil
}

func (c *Cluster) probeSeccomp() error {
	discard, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer discard.Close()
	p, err := supervise.Start(c.Helper, supervise.Spec{Argv: []string{"true"}, TrapSyncs: true}, discard)
	if err == nil {
		<-p.Exited()
	}
	return err
}

// Stop kills the replicas. The data folder and the control groups are the caller's to remove.
func (c *Cluster) Stop() {
	c.cancel()
	for _, r := range c.replicas {
		r.kill()
	}
	c.running.Wait()
	for _, r := range c.replicas {
		if r.direct != nil {
			r.direct.Close()
		}
		if r.volume != nil {
			r.volume.Close()
			_ = os.RemoveAll(r.memoryDir())
		}
	}
	if c.net != nil {
		c.net.Close()
	}
}

// dialDirect makes etcd's own client for one replica. Unlike the native one, it cannot move to another.
func (c *Cluster) dialDirect(url string) (*clientv3.Client, error) {
	redial := backoff.Config{BaseDelay: 2 * pollInterval, Multiplier: 1, MaxDelay: 2 * pollInterval}
	return clientv3.New(clientv3.Config{Endpoints: []string{url}, TLS: c.keys.asRoot(), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 2 * time.Second})}})
}

// poll asks the replica who leads. Any replica's word counts, since a slow leader turns etcd's clients away.
func (r *replica) poll() {
	c, maintenance := r.cluster, pb.NewMaintenanceClient(r.direct.ActiveConnection())
	for ; c.ctx.Err() == nil; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		status, err := maintenance.Status(ctx, &pb.StatusRequest{})
		cancel()
		if err == nil {
			c.noteStatus(r, status)
		}
	}
}

func (c *Cluster) noteStatus(from *replica, status *pb.StatusResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from.id = status.Header.GetMemberId()
	i := slices.IndexFunc(c.replicas, func(r *replica) bool { return r.id == status.Leader })
	if status.Leader == 0 || i < 0 || status.RaftTerm <= c.term {
		return
	}
	leader := c.replicas[i]
	if c.leader != nil {
		c.changes = append(c.changes, Change{time.Now(), leader.name})
	}
	c.leader, c.term = leader, status.RaftTerm
	c.Note("%s leads term %d", leader.name, c.term)
}

// Leader names the replica that led most recently, if any has.
func (c *Cluster) Leader() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == nil {
		return ""
	}
	return c.leader.name
}

// LeaderChanges counts the elections seen since the first. It misses a term shorter than the poll.
func (c *Cluster) LeaderChanges() int {
	return len(c.Changes())
}

// A Change is when a new leader was first seen.
type Change struct {
	At     time.Time
	Leader string
}

// Changes lists what LeaderChanges counts.
func (c *Cluster) Changes() []Change {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.changes)
}

// Crashes counts the times that a replica exited without having been killed, or having had a sync fail.
func (c *Cluster) Crashes() (n int) {
	for _, r := range c.replicas {
		n += int(r.crashes.Load())
	}
	return n
}

// Endpoints lists the client URLs.
func (c *Cluster) Endpoints() (urls []string) {
	for _, r := range c.members() {
		urls = append(urls, r.clientURL)
	}
	return urls
}

// Usage reports on each replica. Only one goroutine may call it.
func (c *Cluster) Usage() (all []Usage) {
	for _, r := range c.replicas {
		all = append(all, r.usage())
	}
	return all
}

// Await waits until each replica serves a linearizable read, or ctx ends. It returns clients
// for those that did, and the names of those that did not.
func (c *Cluster) Await(ctx context.Context) (serving map[string]*clientv3.Client, stuck []string) {
	members := c.members()
	errs := make([]error, len(members))
	var wg sync.WaitGroup
	for i, r := range members {
		wg.Go(func() { errs[i] = r.await(ctx) })
	}
	wg.Wait()
	serving = map[string]*clientv3.Client{}
	for i, r := range members {
		if errs[i] == nil {
			serving[r.name] = r.direct
		} else {
			stuck = append(stuck, r.name)
		}
	}
	return serving, stuck
}

func (r *replica) await(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		once, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := r.direct.Get(once, "/")
		if err == nil {
			_, err = r.direct.AlarmList(once) // A replica may have forwarded the read, but answers this by itself.
		}
		if cancel(); err == nil {
			return nil
		}
	}
	return errors.New("it serves no read")
}
