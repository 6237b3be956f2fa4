package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// startWithFollower returns a cluster with a short tail, one of its followers, and the others.
func startWithFollower(t *testing.T) (c *local.Cluster, follower int, others []int, cli *clientv3.Client) {
	c = localtest.Start(t, 3, "--memory-budget=1GiB")
	leader, err := c.Leader(patient(t))
	must(t, err)
	follower, others = (leader+1)%3, []int{leader, (leader + 2) % 3}
	return c, follower, others, connect(t, c.Endpoints()[others[0]], c.Endpoints()[others[1]])
}

// outrunTail writes so much that a replica which misses it must copy the state.
func outrunTail(t *testing.T, cli *clientv3.Client) {
	for i := range 80 {
		eventually(t, func() error {
			_, err := cli.Put(patient(t), fmt.Sprint("load", i), strings.Repeat("v", 512<<10))
			return err
		})
	}
}

func TestAWatchAndAWaitThatNobodyResumesOutlastACopyOfTheState(t *testing.T) {
	c, follower, _, cli := startWithFollower(t)
	watch := watchOverGRPC(t, c.Endpoints()[follower])
	put := func(value string) {
		_, err := cli.Put(patient(t), "k", value)
		must(t, err)
	}
	expect := func(values ...string) {
		t.Helper()
		for len(values) > 0 {
			resp, err := watch.Recv()
			must(t, err)
			for _, e := range resp.Events {
				if len(values) == 0 || string(e.Kv.Value) != values[0] {
					t.Fatalf("got %v, want %q", e, values)
				}
				values = values[1:]
			}
			if resp.Canceled {
				t.Fatal(resp)
			}
		}
	}
	holder, waiter := lockRequest(t, cli), lockRequest(t, cli)
	locks := v3lockpb.NewLockClient(connectGRPC(t, c.Endpoints()[follower]))
	held, err := locks.Lock(patient(t), holder)
	must(t, err)
	locked := make(chan error, 1)
	go func() {
		_, err := locks.Lock(patient(t), waiter)
		locked <- err
	}()
	awaitContenders(t, connect(t, c.Endpoints()[follower]), 2)
	put("before")
	expect("before")

	must(t, c.Pause(follower))
	outrunTail(t, cli)
	put("first")
	put("second")
	_, err = cli.Delete(patient(t), string(held.Key))
	must(t, err)
	must(t, c.Resume(follower))
	expect("first", "second")
	must(t, <-locked)
	awaitLogLine(t, c, follower, "state copied")
	time.Sleep(6 * time.Second) // by when the watch is back at the follower, and any connection that was sent away is closed
	put("after")
	expect("after")
}

func TestAWatchDoesNotOutlastACopyFromAfterAnAcceptedRisk(t *testing.T) {
	c, follower, others, _ := startWithFollower(t)
	watch := watchOverGRPC(t, c.Endpoints()[follower])
	must(t, c.Pause(follower))
	endpoints := []string{c.Endpoints()[others[0]], c.Endpoints()[others[1]]}
	for _, i := range others {
		c.PowerOff(i)
	}
	for _, i := range others {
		must(t, c.Restart(i))
	}
	eventually(t, func() error {
		if _, stderr, code := steadyhand(t, "accept-risk", "--yes", "--data-dir", c.DataDir(others[0]), "--endpoints="+strings.Join(endpoints, ",")); code != 0 {
			return fmt.Errorf("accept-risk: %s", stderr)
		}
		return nil
	})
	cli := connect(t, endpoints...)
	outrunTail(t, cli)
	_, err := cli.Put(patient(t), "k", "v")
	must(t, err)
	must(t, c.Resume(follower))
	var resp *pb.WatchResponse
	if resp, err = watch.Recv(); err == nil {
		t.Errorf("the watch went on with %v", resp)
	}
}
