package relay_test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func restoreInPlace(t *testing.T, c *local.Cluster, file string) {
	founders := fmt.Sprintf("r1=%s,r2=%s,r3=%s", c.PeerURL(0), c.PeerURL(1), c.PeerURL(2))
	for i := range 3 {
		must(t, c.Wipe(i))
		run(t, "snapshot", "restore", file, "--name", c.Name(i), "--data-dir", c.DataDir(i),
			"--initial-cluster", founders, "--initial-cluster-token", "another")
	}
	for i := range 3 {
		must(t, c.RestartWith(i, "--initial-cluster-token", "another"))
	}
}

// acceptRiskBesideASurvivor leaves the first replica running, with its watches.
func acceptRiskBesideASurvivor(t *testing.T, c *local.Cluster, _ string) {
	c.Kill(2)
	must(t, c.Restart(1))
	args := []string{"accept-risk", "--yes", "--data-dir", c.DataDir(0), "--endpoints", c.Endpoints()[0]}
	for ctx := patient(t); exec.CommandContext(ctx, localtest.Binary(t), args...).Run() != nil; {
		must(t, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
}

// Nothing is written in the new history, and the watched key never changes.
func TestEveryWatchEndsWithItsHistory(t *testing.T) {
	changes := map[string]func(*testing.T, *local.Cluster, string){"restore": restoreInPlace, "accept-risk": acceptRiskBesideASurvivor}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, 3, "--runtime-dir=") // Each restart stands for a reboot.
			file := backUp(t, c)
			relayURL, _ := startRelay(t, c)
			watches := map[string]clientv3.WatchChan{}
			for route, url := range map[string]string{"relayed": relayURL, "direct": c.Endpoints()[0]} {
				for library, dial := range libraries {
					cli := connect(t, dial, url, "")
					_, err := cli.Put(patient(t), "other", "")
					must(t, err)
					watch := cli.Watch(patient(t), "quiet", clientv3.WithCreatedNotify())
					<-watch
					watches[route+" "+library] = watch
				}
			}
			change(t, c, file)
			for kind, watch := range watches {
				resp := <-watch
				for resp.IsProgressNotify() || resp.Created {
					resp = <-watch
				}
				if err := resp.Err(); !errors.Is(err, rpctypes.ErrCompacted) && !errors.Is(err, client.ErrHistoryChanged) {
					t.Errorf("the %s watch got %+v, with the error %v", kind, resp, err)
				}
			}
		})
	}
}
