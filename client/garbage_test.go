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

// B832: every renewal had a context and a timer of its own, in case it should need the bypass.
func TestAPromptRenewalAllocatesLittleMoreThanAPut(t *testing.T) {
	putter := echoClient(t, putResponse, false)
	put := garbageOf(t, func(ctx context.Context) error {
		_, err := putter.Put(ctx, "key", "value")
		return err
	})
	renewer := echoClient(t, &pb.LeaseKeepAliveResponse{Header: putResponse.Header, ID: 1, TTL: 10}, false)
	renewal := garbageOf(t, func(ctx context.Context) error {
		_, err := renewer.KeepAliveOnce(ctx, 1)
		return err
	})
	if renewal > put*3/2 {
		t.Errorf("a renewal allocated %d bytes, and a put %d", renewal, put)
	}
}
