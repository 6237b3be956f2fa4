package main

import (
	"context"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// tinyQuota runs a program that reads a quota of a ten-thousandth of a core, which nothing enforces. So it has
// always used its quota up, and yet is slow only where it chooses to be.
const tinyQuota = `mount -t tmpfs none /sys/fs/cgroup && (cd /sys/fs/cgroup && echo 10 100000 >cpu.max &&
	for d in cpu cpu,cpuacct; do mkdir $d && echo 10 >$d/cpu.cfs_quota_us && echo 100000 >$d/cpu.cfs_period_us; done) && exec "$@"`

func TestAReplicaThatHasUsedUpItsQuotaStillAcceptsProbes(t *testing.T) {
	t.Parallel()
	confine := []string{"--map-root-user", "--mount", "sh", "-c", tinyQuota, "sh"}
	if out, err := exec.Command("unshare", append(confine, "true")...).CombinedOutput(); err != nil {
		t.Skipf("it needs a mount namespace: %v: %s", err, out)
	}
	c, err := local.Start(local.Config{Binary: "unshare", Command: append(confine, localtest.Binary(t), "serve"), Replicas: 1})
	must(t, err)
	defer func() { must(t, c.Stop()) }()
	must(t, c.WaitServing(patient(t)))
	time.Sleep(5 * health.QuotaPeriod) // for it to read the quota

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for i := range 200 {
		probe, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.Endpoints()[0]+"/livez", nil)
		must(t, err)
		probe.Close = true // Each needs a connection of its own.
		resp, err := http.DefaultClient.Do(probe)
		if err != nil {
			t.Fatalf("probe %d: %v", i, err)
		}
		resp.Body.Close()
	}
}
