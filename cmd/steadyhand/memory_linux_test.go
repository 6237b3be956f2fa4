//go:build !race

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

func peakResidentBytes(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	must(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	must(t, err)
	return kib << 10
}

// The state is filled again and again, each time with another size of value, of which a few survive.
// Meanwhile watches and large reads go unread, and large writes come all at once.
func TestTheSmallestBudgetIsACeiling(t *testing.T) {
	cluster := localtest.Start(t, 1, "--memory-budget", fmt.Sprint(budget.Least))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dial := func() *grpc.ClientConn {
		conn, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(64<<10))
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	cli, idle, admin := connect(t, cluster.Endpoints()[0]), dial(), dial()
	leaveUnread := func(method string, request any) {
		stream, err := idle.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
		if err == nil { // a refusal is as good
			_ = stream.SendMsg(request)
			_ = stream.CloseSend()
		}
	}
	for round, size := range []int{20_000, 50_000, 130_000, 330_000, 800_000} {
		for i := range 50 {
			create := &pb.WatchCreateRequest{Key: []byte("false/"), RangeEnd: fmt.Append(nil, "g", round, i), PrevKv: true}
			leaveUnread(pb.Watch_Watch_FullMethodName,
				&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		}
		value := strings.Repeat("v", size)
		fill := func() (bytes int64) {
			var writers sync.WaitGroup
			var written atomic.Int64
			for writer := range 32 {
				writers.Go(func() {
					for i := 0; i < budget.Least/32/size; i++ {
						survives := writer == 0 && i%(1+100_000/size) == 0 && size < 100_000
						_, err := cli.Put(patient(t), fmt.Sprint(survives, "/", round, "/", writer, "/", i), value)
						if errors.Is(err, rpctypes.ErrNoSpace) {
							return
						}
						written.Add(int64(size))
					}
				})
			}
			writers.Wait()
			return written.Load()
		}
		// The last round's deletion counts towards the quota until it is settled. So the state is filled
		// at once, while that may be under way, and again afterwards.
		early := fill()
		for settling := patient(t); ; time.Sleep(10 * time.Millisecond) {
			status, err := pb.NewMaintenanceClient(admin).Status(settling, new(pb.StatusRequest))
			must(t, err)
			if status.DbSize < early+budget.Least/20 {
				break
			}
		}
		fill()
		for range 20 {
			leaveUnread(pb.KV_Range_FullMethodName,
				&pb.RangeRequest{Key: []byte("false/"), RangeEnd: []byte("false0"), Limit: int64(20 << 20 / size)})
		}
		deleted, err := pb.NewKVClient(admin).DeleteRange(patient(t),
			&pb.DeleteRangeRequest{Key: []byte("false/"), RangeEnd: []byte("false0")})
		must(t, err)
		if written := int(deleted.Deleted) * size; written < budget.Least/10 {
			t.Fatalf("round %d wrote only %d bytes", round, written)
		}
	}
	peak := peakResidentBytes(t, cluster.PID(0))
	t.Logf("%d MiB were resident", peak>>20)
	if peak > budget.Least {
		t.Error("that is over the budget")
	}
}
