// Package audit records what clients send and get back while real replicas fail under load, and
// checks the record against the promises in docs/guarantees.md. It shares no checking code with the
// simulator or the lab, so that a mistake in theirs is not repeated here.
package audit

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

var (
	seed     = flag.Uint64("seed", 1, "decides the faults and the requests, though not their timing")
	full     = flag.Bool("full", false, "inject every fault, and not just one of each kind")
	auth     = flag.Bool("auth", true, "turn authentication on")
	workers  = flag.Int("workers", 12, "scales the load")
	hiccups  = flag.Bool("hiccups", false, "pause replicas briefly throughout, on top of the faults")
	flooders = flag.Int("flood", 0, "how many callers write with no rest throughout")
)

const (
	replicas = 5
	// patience is how long anything may take once the faults are over, before it counts as stuck.
	patience = 90 * time.Second
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Run("Reboots", func(t *testing.T) { audit(t, "") })
	t.Run("Restarts", func(t *testing.T) { audit(t, runrecord.DefaultDir) })
}

// audit has the replicas keep their restart records in runtimeDir. With none, each restart is like a reboot.
func audit(t *testing.T, runtimeDir string) {
	faults := quickFaults
	if *full {
		faults = allFaults
	}
	rec := newRun(t, runtimeDir).record(slices.Clone(faults))
	report := check(rec)
	describe(t, rec, report)
	for p, violations := range report.violations {
		t.Errorf("%d violations of %q:", len(violations), p)
		for _, violation := range violations[:min(5, len(violations))] {
			t.Log(violation)
		}
	}
	if !t.Failed() {
		t.Run("ForgeriesAreCaught", func(t *testing.T) { testForgeries(t, rec) })
	}
}

// A run is a cluster, its clients and their record.
type run struct {
	t       *testing.T
	auth    bool
	began   time.Time
	rng     *rand.Rand // for the goroutine that injects the faults
	term    uint64     // the highest that it has seen
	cluster *local.Cluster
	network *network

	root      way
	ways      []way   // the ordinary user's clients
	roaming   int     // how many of the first ways can reach every replica
	pinned    [][]way // the rest of the ways, by their one replica
	floodWays []way
	operators []way // root's clients, by their one replica

	serial  atomic.Int64
	highest atomic.Int64  // the highest revision in any answer
	index   atomic.Uint64 // a recent applied index, with which to name requests

	mu     sync.Mutex
	rec    record
	frozen [replicas]int
}

func newRun(t *testing.T, runtimeDir string) *run {
	r := &run{t: t, began: time.Now(), rng: rand.New(rand.NewPCG(*seed, 0)), network: new(network)}
	t.Cleanup(r.network.close)
	r.cluster = localtest.StartWith(t, local.Config{
		Replicas: replicas, PeerRelay: r.network.listen,
		Flags: []string{
			"--memory-budget", "2GiB", "--history-bytes", "256MiB", "--bcrypt-cost", "4",
			"--watch-progress-notify-interval", "200ms", "--runtime-dir", runtimeDir,
		},
	})
	r.network.pids = func() (pids []int) {
		for i := range replicas {
			pids = append(pids, r.cluster.PID(i))
		}
		return pids
	}
	endpoints := r.cluster.Endpoints()
	relay := target.Relay(t, endpoints)
	if *auth {
		r.enableAuth(r.connect(target.Native, "all", "", endpoints))
	}
	r.root = r.connect(target.Native, "all", "root", endpoints)
	kinds := []target.Client{target.Native, target.Stock}
	for _, kind := range kinds {
		for range 2 {
			r.ways = append(r.ways, r.connect(kind, "all", "app", endpoints), r.connect(kind, "a relay", "app", relay))
		}
		r.floodWays = append(r.floodWays,
			r.connect(kind, "all", "app", endpoints), r.connect(kind, "a relay", "app", relay))
	}
	r.roaming = len(r.ways)
	r.pinned = make([][]way, replicas)
	for i := range replicas {
		for _, kind := range kinds {
			r.pinned[i] = append(r.pinned[i], r.connect(kind, r.cluster.Name(i), "app", endpoints[i:i+1]))
		}
		for _, w := range r.pinned[i] {
			w.timeout = 150 * time.Millisecond // Otherwise all the load would soon be waiting for a failed replica.
			r.ways = append(r.ways, w)
		}
		r.operators = append(r.operators, r.connect(target.Stock, r.cluster.Name(i), "root", endpoints[i:i+1]))
	}
	return r
}

func (r *run) enableAuth(w way) {
	ctx := r.t.Context()
	must := func(_ any, err error) { r.must(err) }
	for _, name := range []string{"root", "app"} {
		must(w.RoleAdd(ctx, name))
		must(w.UserAdd(ctx, name, name))
		must(w.UserGrantRole(ctx, name, name))
	}
	readWrite := clientv3.PermissionType(clientv3.PermReadWrite)
	must(w.RoleGrantPermission(ctx, "app", appPrefix, prefix(appPrefix).end, readWrite))
	must(w.AuthEnable(ctx))
	r.auth = true
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) newRand() *rand.Rand { return rand.New(rand.NewPCG(r.rng.Uint64(), 0)) }

func (r *run) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// await polls until there is nothing to complain of.
func (r *run) await(complaint func() error) {
	r.t.Helper()
	end := r.now() + patience
	for err := complaint(); err != nil; err = complaint() {
		r.must(r.cluster.Crashed())
		if r.now() > end {
			r.t.Fatalf("stuck at %v: %v", r.now(), err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// order returns the leader, and then the others at random.
func (r *run) order() []int {
	order := r.rng.Perm(replicas)
	r.await(func() error {
		for n, i := range order {
			leads, _ := within(100*time.Millisecond, func(ctx context.Context) (bool, error) {
				status, err := client.Inspect(ctx, r.cluster.Endpoints()[i], nil)
				r.term = max(r.term, status.GetTerm())
				return err == nil && status.Leader == status.MemberId, err
			})
			if leads {
				order[0], order[n] = order[n], order[0]
				return nil
			}
		}
		return fmt.Errorf("nobody leads")
	})
	return order
}

// awaitRecovery waits until each replica answers a linearizable read and waits for nothing, so that
// the next fault's lost disks are the only ones.
func (r *run) awaitRecovery() {
	for i, endpoint := range r.cluster.Endpoints() {
		r.await(func() error {
			c := r.do(r.pinned[i][0], call{read: &read{span: prefix(hotPrefix)}})
			if c.outcome != answered {
				return fmt.Errorf("%v", c)
			}
			waiting, err := within(callTimeout, func(ctx context.Context) (string, error) {
				status, err := client.Inspect(ctx, endpoint, nil)
				return status.GetWaiting(), err
			})
			if waiting != "" {
				return fmt.Errorf("%s: %s", r.cluster.Name(i), waiting)
			}
			return err
		})
	}
}

// record runs the load through the faults, and then reads everything back.
func (r *run) record(faults []fault) *record {
	var watchers, load sync.WaitGroup
	watchCtx, stopWatchers := context.WithCancel(context.Background())
	defer watchers.Wait()
	defer stopWatchers()
	var logged atomic.Int64
	watchers.Go(func() { r.keepLog(watchCtx, &logged) })
	followed := r.startWatchers(watchCtx, &watchers)

	loadCtx, stopLoad := context.WithCancel(context.Background())
	defer stopLoad()
	r.fill(loadCtx, r.ways[0], widePrefix)
	for i := range replicas {
		r.saveDisk(i)
	}
	r.startLoad(loadCtx, &load)
	stopFlood := r.flood(*flooders)
	defer stopFlood()
	r.rng.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, f := range faults {
		time.Sleep(500 * time.Millisecond)
		order, began := r.order(), r.now()
		term := r.term
		f.inject(r, order)
		ended := r.now()
		r.awaitRecovery()
		r.t.Logf("%5.1f s to %5.1f s, from term %d, all serving %.1f s later: %s %v",
			began.Seconds(), ended.Seconds(), term, (r.now() - ended).Seconds(), f.name, order)
	}
	stopFlood()
	stopLoad()
	load.Wait()

	last := r.readBack()
	for name, at := range followed {
		r.await(func() error { return behind(name, at.Load(), last) })
	}
	r.await(func() error { return behind("the watch of every key", logged.Load(), r.highest.Load()) })
	r.describeLogs()
	return &r.rec
}

func behind(who string, at, want int64) error {
	if at < want {
		return fmt.Errorf("%s is at %d of %d", who, at, want)
	}
	return nil
}

// startWatchers gives each watched prefix a watcher that stays with one client, and one that keeps
// moving. It returns how far each has come.
func (r *run) startWatchers(ctx context.Context, group *sync.WaitGroup) map[string]*atomic.Int64 {
	followed := map[string]*atomic.Int64{}
	start := func(name, p string, ways []way, stay time.Duration) {
		at, rng := new(atomic.Int64), r.newRand()
		followed[fmt.Sprintf("the watch of %s by %s", p, name)] = at
		group.Go(func() { r.follow(ctx, rng, prefix(p), ways, stay, at) })
	}
	for i, p := range watchedPrefixes {
		start("every way in turn", p, r.ways, time.Second)
		w := r.ways[(int(*seed)+3*i)%r.roaming]
		start(w.name, p, []way{w}, time.Hour)
	}
	return followed
}

// readBack waits for the leases to expire, gives every watcher a last event, whose revision it
// returns, and records each replica's own copy of all the keys.
func (r *run) readBack() (last int64) {
	r.await(func() error {
		c := r.do(r.root, call{read: &read{span: prefix(leasePrefix), countOnly: true}})
		if c.outcome != answered || c.read.count > 0 {
			return fmt.Errorf("abandoned leases are left: %v", c)
		}
		return nil
	})
	r.await(func() error {
		c := call{value: r.newValue(0), puts: []string{hotPrefix + "end", treePrefix + "12end", leasePrefix + "end"}}
		last = r.do(r.root, c).revision
		return behind("the last write", last, 1)
	})
	for i := range replicas {
		r.await(func() error {
			c := r.do(r.pinned[i][0], call{read: &read{span: prefix(appPrefix)}, local: true, replica: i})
			return behind(c.String(), c.revision, last)
		})
	}
	return last
}
