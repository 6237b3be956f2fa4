package robustness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/tests/v3/framework/e2e"
	"go.etcd.io/etcd/tests/v3/robustness/client"
	"go.etcd.io/etcd/tests/v3/robustness/failpoint"
	"go.etcd.io/etcd/tests/v3/robustness/identity"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/scenarios"
	"go.etcd.io/etcd/tests/v3/robustness/traffic"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

const (
	// patience is how long a cluster may run. It only turns a hang into a failure.
	patience = 3 * time.Minute

	// Traffic runs before the fault and after it, each time for at least so long and so many
	// revisions. The revisions stand in for etcd's demand of 100 calls a second, which a busy
	// machine may miss. With -full, that is demanded as well.
	phaseTime      = time.Second
	phaseRevisions = 100

	portsPerMember = 5 // as etcd's framework lays them out
	logLinesShown  = 100
	absentKey      = "absent"
)

// run starts a cluster, sends the scenario's traffic through its fault, and returns the record.
// The test fails if the cluster does not recover, or its members end with different data.
func run(t *testing.T, s scenarios.TestScenario) record {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cluster, kill := startCluster(ctx, t, s.Cluster)
	r := record{config: validate.Config{ExpectRevisionUnique: s.Traffic.ExpectUniqueRevision()}}
	r.clients = sendTraffic(ctx, t, cluster, s)
	if t.Failed() {
		t.FailNow()
	}
	if err := client.CheckEndOfTestHashKV(ctx, cluster); err != nil {
		t.Error("comparing the members' hashes: ", err)
	}
	if err := writeOnceMore(ctx, cluster); err != nil {
		t.Fatal(err)
	}
	kill()
	if err := r.readCommitted(cluster); err != nil {
		t.Fatal("reading the committed requests: ", err)
	}
	return r
}

// writeOnceMore makes sure that the logs say that all the traffic was committed. A log learns
// that an entry was committed only when it takes the next.
func writeOnceMore(ctx context.Context, cluster *e2e.EtcdProcessCluster) error {
	c, err := clientv3.New(clientv3.Config{Endpoints: cluster.EndpointsGRPC(), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Delete(ctx, absentKey)
	return err
}

// startCluster also returns a function that kills every member. If the test fails, it shows their logs.
func startCluster(
	ctx context.Context, t *testing.T, cfg e2e.EtcdProcessClusterConfig,
) (cluster *e2e.EtcdProcessCluster, kill func()) {
	cfg.Logger = zap.NewNop()
	cfg.GoFailEnabled = false
	cfg.BasePort = freePorts(t, portsPerMember*cfg.ClusterSize)
	cluster, err := e2e.InitEtcdProcessCluster(t, &cfg)
	if err != nil {
		t.Fatal(err)
	}
	for i, member := range cluster.Procs {
		if member.Config().Proxy != nil {
			cluster.Procs[i] = withProxy(t, member)
		}
	}
	var logs strings.Builder
	kill = sync.OnceFunc(func() {
		for _, member := range cluster.Procs {
			if member.IsRunning() {
				lines := member.Logs().Lines()
				lines = lines[max(len(lines)-logLinesShown, 0):]
				fmt.Fprintf(&logs, "%s:\n%s", member.Config().Name, strings.Join(lines, ""))
			}
			member.Kill()
		}
		cluster.ConcurrentStop()
	})
	t.Cleanup(func() {
		kill()
		if t.Failed() {
			t.Log(logs.String())
		}
	})
	if _, err := e2e.StartEtcdProcessCluster(ctx, t, cluster, &cfg); err != nil {
		t.Fatal(err)
	}
	return cluster, kill
}

// freePorts returns the first of n consecutive free ports. They are below those that the kernel
// gives to outgoing connections, which could take a killed member's, and below the framework's default.
func freePorts(t *testing.T, n int) int {
	for range 100 {
		first := 10_000 + rand.IntN(10_000-n)
		port := first
		for port < first+n && isFree(port) {
			port++
		}
		if port == first+n {
			return first
		}
	}
	t.Fatalf("found no %d consecutive free ports", n)
	return 0
}

func isFree(port int) bool {
	l, err := net.Listen("tcp", fmt.Sprint("localhost:", port))
	if err != nil {
		return false
	}
	l.Close()
	return true
}

// sendTraffic runs three things at once: the traffic, the fault, and for each member a watch of
// every key, which must reach the traffic's last revision.
func sendTraffic(
	ctx context.Context, t *testing.T, cluster *e2e.EtcdProcessCluster, s scenarios.TestScenario,
) []report.ClientReport {
	log := zap.NewNop()
	start, ids := time.Now(), identity.NewIDProvider()
	callers, watchers := client.NewSet(ids, start), client.NewSet(ids, start)
	defer callers.Close()
	defer watchers.Close()
	endpoints := cluster.EndpointsGRPC()

	// etcd's helpers end their goroutine on a failure. Cancelling then ends the others.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	spawn := func(what string, f func() error) {
		wg.Go(func() {
			defer func() {
				if t.Failed() {
					cancel()
				}
			}()
			if err := f(); err != nil {
				t.Errorf("%s: %v", what, err)
			}
		})
	}

	injected := make(chan report.FailpointInjection, 1)
	var faultClients []report.ClientReport
	spawn("the fault", func() error {
		if err := awaitTraffic(ctx, endpoints); err != nil {
			return fmt.Errorf("before: %w", err)
		}
		fault, err := failpoint.Inject(ctx, t, log, cluster, s.Failpoint, start, ids)
		if err != nil {
			return err
		}
		if err := awaitTraffic(ctx, endpoints); err != nil {
			return fmt.Errorf("after: %w", err)
		}
		faultClients = fault.Client
		injected <- fault.FailpointInjection
		return nil
	})

	lastRevision := make(chan int64, 1)
	spawn("the traffic", func() error {
		defer close(lastRevision)
		profile, rates := s.Profile, *s.Profile.KeyValue
		if !*full {
			rates.MinimalQPS = 0 // see phaseRevisions
		}
		profile.KeyValue = &rates
		guarded := guardedTraffic{s.Traffic, t}
		reports := traffic.SimulateTraffic(ctx, t, log, cluster, profile, guarded, injected, callers)
		lastRevision <- report.OperationsMaxRevision(reports)
		return nil
	})

	// The collector does not return when its context ends, but only when its last revision is
	// unknown or reached. So it is abandoned rather than waited for, and must not touch t.
	collected := make(chan error, 1)
	go func() {
		collected <- client.CollectClusterWatchEvents(ctx, client.CollectClusterWatchEventsParam{
			Lg: log, Endpoints: endpoints, MaxRevisionChan: lastRevision, ClientSet: watchers,
		})
	}()
	spawn("the members' watches", func() error {
		select {
		case err := <-collected:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})

	wg.Wait()
	return slices.Concat(callers.Reports(), watchers.Reports(), faultClients)
}

// awaitTraffic returns when the cluster has been written to for phaseTime and phaseRevisions.
func awaitTraffic(ctx context.Context, endpoints []string) error {
	c, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer c.Close()
	until := time.Now().Add(phaseTime)
	var first, latest int64
	for latest < first+phaseRevisions || time.Now().Before(until) {
		time.Sleep(phaseTime / 20)
		response, err := c.Get(ctx, absentKey)
		if ctx.Err() != nil {
			return fmt.Errorf("the traffic got only from revision %d to %d: %w", first, latest, ctx.Err())
		}
		if err != nil {
			continue
		}
		latest = response.Header.Revision
		first = cmp.Or(first, latest)
	}
	return nil
}

// guardedTraffic makes a panic of the compactor fail its own test, and not end all the others.
type guardedTraffic struct {
	traffic.Traffic
	t *testing.T
}

func (g guardedTraffic) RunCompactLoop(ctx context.Context, c *client.RecordingClient, p traffic.RunCompactLoopParam) {
	defer func() {
		reason := recover()
		if reason != nil {
			g.t.Errorf("the compactor panicked, as it does if Status reports less than was compacted: %v", reason)
		}
	}()
	g.Traffic.RunCompactLoop(ctx, c, p)
}

// readCommitted fills in the committed requests from the logs of a killed cluster.
func (r *record) readCommitted(cluster *e2e.EtcdProcessCluster) (err error) {
	if target.IsControl() {
		r.committed, err = report.PersistedRequestsCluster(zap.NewNop(), cluster)
		return err
	}
	var logs []committedLog
	for _, member := range cluster.Procs {
		log, err := readLog(member.Config().DataDirPath)
		if err != nil {
			return err
		}
		logs = append(logs, log)
	}
	entries, err := mergeLogs(logs)
	if err != nil {
		return err
	}
	r.committed, r.skipped, err = exportRequests(entries)
	return err
}

// save keeps a record where it outlives the test: the clients' reports in etcd's format, which
// report.LoadClientReports reads, and the committed requests.
func (r record) save() (dir string, err error) {
	dir, err = os.MkdirTemp("", "robustness-")
	if err != nil {
		return "", err
	}
	saved, err := report.NewTestReport(zap.NewNop(), dir, nil, nil)
	if err != nil {
		return "", err
	}
	saved.SetClientReports(r.clients)
	if err := saved.SaveEtcdData(); err != nil {
		return "", err
	}
	committed, err := json.Marshal(r.committed)
	return dir, errors.Join(err, os.WriteFile(filepath.Join(dir, "committed.json"), committed, 0o600))
}
