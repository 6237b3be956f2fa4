// Package steadyhandtest starts a real Steadyhand cluster inside a Go test, and makes its replicas slow.
//
//	func TestScheduler(t *testing.T) {
//		cluster := steadyhandtest.Start(t, 3)
//		etcd, err := client.New(clientv3.Config{Endpoints: cluster.Endpoints()})
//		...
//		err = cluster.Inflict(0, steadyhandtest.Frozen)
//
// Nothing needs installing, and nothing needs root. Each replica is a process on loopback, with its data in a temporary folder.
// That process is the test's own program, which this package's initialization turns into a replica. So the packages that Go
// initializes before this one are initialized in each replica too, and the race detector slows the replicas as it does the test.
//
// On Linux the replicas end with the test's process, however that ends.
package steadyhandtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/faults"
)

// startTimeout only turns a hang into an error.
const startTimeout = time.Minute

// A Fault is what is wrong with a replica.
type Fault string

const (
	// Healthy lifts a replica's fault. One that was Killed starts again with its data.
	Healthy = Fault(faults.None)
	// SlowDisk adds 300 ms to each of its syncs.
	SlowDisk = Fault(faults.SlowDisk)
	// SlowCPU lets it run for 5 ms in every 100.
	SlowCPU = Fault(faults.SlowCPU)
	// SlowNetwork delays by 50 ms what its peers send to it. Clients' connections are not delayed.
	SlowNetwork = Fault(faults.SlowNetwork)
	// Frozen stops its process, and leaves its connections open.
	Frozen = Fault(faults.Frozen)
	// Killed ends its process as a crash would.
	Killed = Fault(faults.Killed)
)

// A Cluster is a set of replicas, numbered from 0. Its methods are safe for concurrent use, except Close.
type Cluster struct{ replicas *faults.Cluster }

// Start returns a cluster in which every replica serves, and closes it when the test ends. A failed test shows the replicas' logs.
func Start(t testing.TB, replicas int) *Cluster {
	t.Helper()
	c, err := New(t.Context(), replicas)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the replicas' logs:\n%s", c.replicas.Logs())
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// New is Start for a TestMain or an example, which must Close the cluster. It has one to seven replicas. Ctx limits only the start.
func New(ctx context.Context, replicas int) (*Cluster, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	started, err := faults.Start(local.Config{Binary: program, Command: []string{replicaCommand}, Replicas: replicas})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := started.WaitServing(ctx); err != nil {
		return nil, errors.Join(err, started.Stop())
	}
	return &Cluster{started}, nil
}

// Endpoints returns each replica's client address, as host:port. Any etcd client can use them.
func (c *Cluster) Endpoints() []string { return c.replicas.Endpoints() }

// Leader waits until a replica that runs says that it leads, and returns its number.
func (c *Cluster) Leader(ctx context.Context) (int, error) { return c.replicas.Leader(ctx) }

// Inflict gives a replica a fault, in place of any that it had. It does not wait for the others to notice.
func (c *Cluster) Inflict(replica int, f Fault) error {
	if n := len(c.Endpoints()); replica < 0 || replica >= n {
		return fmt.Errorf("there is no replica %d: they are numbered from 0 to %d", replica, n-1)
	}
	return c.replicas.Inflict(replica, faults.Fault(f))
}

// Close kills the replicas and deletes their data. It reports any replica that had ended by itself.
func (c *Cluster) Close() error { return errors.Join(c.replicas.Crashed(), c.replicas.Stop()) }
