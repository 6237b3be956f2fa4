//go:build !race

// The race detector makes pools drop a share of what they are given.

package client

import (
	"context"
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// garbageOf returns the bytes that a call allocates, with its deadline. It takes the least of several rounds,
// since other goroutines count too.
func garbageOf(t *testing.T, call func(context.Context) error) uint64 {
	const rounds, calls = 10, 50
	least := ^uint64(0)
	for range rounds {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range calls {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			if err := call(ctx); err != nil {
				t.Fatal(err)
			}
			cancel()
		}
		runtime.ReadMemStats(&after)
		least = min(least, (after.TotalAlloc-before.TotalAlloc)/calls)
	}
	t.Logf("%d bytes a call", least)
	return least
}

// B832: an answer that did not fit the link's small buffer was allocated as a frame, and again as a response.
func TestAnAnswerOfMiddlingSizeIsAllocatedOnce(t *testing.T) {
	const valueBytes = 16 << 10
	cli := echoClient(t, &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, valueBytes)}}}, false)
	bytes := garbageOf(t, func(ctx context.Context) error {
		_, err := cli.Get(ctx, "key")
		return err
	})
	if bytes > valueBytes*3/2 {
		t.Errorf("reading %d bytes allocated %d", valueBytes, bytes)
	}
}
