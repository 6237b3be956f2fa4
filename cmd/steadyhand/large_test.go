package main

import (
	"fmt"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// With this budget a replica holds about four such writes unanswered. A gRPC client does not retry.
func TestLargeWritesAtOnceAreAllAppliedOnce(t *testing.T) {
	t.Parallel()
	const writers, each = 30, 3
	cluster := localtest.Start(t, 1, "--memory-budget", "1GiB")
	kv, value := pb.NewKVClient(connectGRPC(t, cluster.Endpoints()[0])), make([]byte, 1<<20)
	var all sync.WaitGroup
	for writer := range writers {
		all.Go(func() {
			for range each {
				if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, writer), Value: value}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	response, err := kv.Range(patient(t), &pb.RangeRequest{Key: []byte("none")})
	must(t, err)
	if applied := response.Header.Revision - 1; applied != writers*each {
		t.Errorf("%d of %d writes were applied", applied, writers*each)
	}
}
