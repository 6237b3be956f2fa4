//go:build !race

package main

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

// B1130.
func TestLargeListsThatArePassedOnStayWithinTheMemory(t *testing.T) {
	var narrow [3]atomic.Bool
	cfg := behindStraits(t, &narrow)
	cfg.Flags = []string{"--memory-budget=8GiB", "--keep-stock-clients"}
	c := localtest.StartWith(t, cfg)
	leader, err := c.Leader(patient(t))
	must(t, err)
	follower, cli := (leader+1)%3, connect(t, c.Endpoints()[leader])
	must(t, c.RestartWith(follower, fmt.Sprint("--memory-budget=", budget.Least)))
	must(t, c.WaitServing(patient(t), follower))
	narrow[follower].Store(true)
	for i := range 50 {
		_, err := cli.Put(patient(t), fmt.Sprint("list/", i), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	awaitLogLine(t, c, follower, "is forwarding")

	var lists sync.WaitGroup
	var served atomic.Int64
	for range 16 {
		kv := pb.NewKVClient(connectGRPC(t, c.Endpoints()[follower]))
		lists.Go(func() {
			all := &pb.RangeRequest{Key: []byte("list/"), RangeEnd: []byte("list0")}
			if got, err := kv.Range(patient(t), all, grpc.MaxCallRecvMsgSize(1<<30)); err == nil && len(got.Kvs) == 50 {
				served.Add(1)
			}
		})
	}
	lists.Wait()
	peak := peakResidentBytes(t, c.PID(follower))
	t.Logf("it served %d lists, and took %d MiB at most", served.Load(), peak>>20)
	plan, err := budget.Share(budget.Wishes{Total: budget.Least})
	must(t, err)
	if served.Load() == 0 || int64(peak) > plan.Total-plan.MostStoreBytes() { // Its own store is nearly empty.
		t.Fail()
	}
}
