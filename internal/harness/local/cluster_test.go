package local_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, endpoints ...string) *clientv3.Client {
	cli, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

func TestAWriteOutlivesEachFault(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients") // Each replica is asked directly.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := connect(t, c.Endpoints()[0]).Put(ctx, "k", "v")
	must(t, err)
	check := func(after string) {
		t.Helper()
		must(t, c.WaitServing(ctx))
		for _, endpoint := range c.Endpoints() {
			if resp, err := connect(t, endpoint).Get(ctx, "k"); err != nil || resp.Count != 1 {
				t.Fatalf("after %s, %s answers %v, %v", after, endpoint, resp, err)
			}
		}
	}

	leader, err := c.Leader(ctx)
	must(t, err)
	must(t, c.Pause(leader))
	_, err = c.Leader(ctx) // Another one: the paused replica is not asked.
	must(t, err)
	must(t, c.Resume(leader))
	check("a pause")

	pid := c.PID(1)
	must(t, c.Restart(1))
	if c.PID(1) == pid {
		t.Error("Restart kept the process")
	}
	check("a restart")

	must(t, c.Wipe(2))
	if _, err := os.Stat(c.DataDir(2)); !os.IsNotExist(err) {
		t.Errorf("the data folder after Wipe: %v", err)
	}
	must(t, c.Restart(2))
	check("a wipe")
}

func TestACrashIsReportedWithItsLog(t *testing.T) {
	c, err := local.Start(local.Config{Binary: localtest.Binary(t), Replicas: 1, Flags: []string{"--no-such-flag"}})
	must(t, err)
	defer c.Stop()
	if err := c.WaitServing(t.Context()); err == nil || !strings.Contains(err.Error(), "unknown flag") {
		t.Errorf("WaitServing = %v", err)
	}
}

func TestAFailedStartLeavesNothing(t *testing.T) {
	tmp := t.TempDir()
	t.Setenv("TMPDIR", tmp)
	if _, err := local.Start(local.Config{Binary: "/no/such/program", Replicas: 3}); err == nil {
		t.Error("Start succeeded")
	}
	if left, _ := os.ReadDir(tmp); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}
