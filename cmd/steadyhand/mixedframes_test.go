package main

import (
	"os/exec"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// B1502. A large frame's checks are laid out differently from a small one's, and the roll's load has only small frames.
func TestFramesOfEverySizePassBetweenThisProgramAndTheLastRelease(t *testing.T) {
	older, newer := localtest.ReleasedBinary(t), localtest.Binary(t)
	sizes := []int{0, 100_000, 1_200_000}
	for size := api.SmallFrameBytes - 96; size <= api.SmallFrameBytes; size += 4 {
		sizes = append(sizes, size)
	}
	for _, programs := range [][2]string{{older, newer}, {newer, older}} {
		c := localtest.StartWith(t, local.Config{Binary: programs[0], Replicas: 1})
		relay, err := c.StartRelay("relay")
		must(t, err)
		t.Cleanup(relay.Close)
		must(t, relay.WaitServing(patient(t)))
		must(t, relay.Install(patient(t), programs[1]))
		cli := connect(t, relay.Endpoint())
		events := cli.Watch(patient(t), "k", clientv3.WithRev(1))
		for _, size := range sizes {
			value := strings.Repeat("v", size) + "\xb5\x06four" // which ends like a check
			_, err := cli.Put(patient(t), "k", value)
			must(t, err)
			read, err := cli.Get(patient(t), "k")
			must(t, err)
			if seen := <-events; string(read.Kvs[0].Value) != value || len(seen.Events) != 1 || string(seen.Events[0].Kv.Value) != value {
				t.Fatalf("a value of %d bytes did not come back whole: %v", len(value), seen.Err())
			}
		}
		// The command is a Go client of the other program.
		if said, err := exec.CommandContext(patient(t), programs[1], "member", "list", endpointsFlag(c)).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		if logs := c.Logs() + relay.Log(); strings.Contains(logs, checksum.ErrDamaged.Error()) {
			t.Error(logs)
		}
	}
}
