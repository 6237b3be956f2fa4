//go:build !race

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// The store is full. Over every protocol at once, clients ask for nearly the largest responses, and some never read them.
func TestOversizedResponsesStayWithinTheBudget(t *testing.T) {
	const budget = 1 << 30
	c := localtest.Start(t, 1, fmt.Sprint("--memory-budget=", budget))
	address := c.Endpoints()[0]
	cli, greedy, idle := connect(t, address), connect(t, address), connectGRPC(t, address)
	var err error
	for i := 0; err == nil; i++ {
		_, err = cli.Put(patient(t), fmt.Sprintf("%03d", i), strings.Repeat("v", 1<<20))
	}
	if !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatal(err)
	}
	readNatively := func(ctx context.Context, keys int) bool {
		_, err := greedy.Get(ctx, "000", clientv3.WithRange(fmt.Sprintf("%03d", keys)))
		return err == nil
	}
	readJSON := func(ctx context.Context, keys int) bool {
		body, _ := json.Marshal(map[string][]byte{"key": []byte("000"), "range_end": fmt.Appendf(nil, "%03d", keys)})
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v3/kv/range", bytes.NewReader(body))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		n, _ := io.Copy(io.Discard, response.Body)
		return n > int64(keys)<<20
	}
	// A larger range is refused at once, and so would need no memory.
	largestServed := func(read func(context.Context, int) bool, keys int) int {
		for ctx := patient(t); !read(ctx, keys); keys-- {
			if keys<<20 <= budget/16 {
				t.Fatal("no oversized response was read")
			}
		}
		return keys
	}
	nativeKeys, jsonKeys := largestServed(readNatively, 270), largestServed(readJSON, 115)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var served atomic.Int64
	counting := func(read func(context.Context, int) bool, keys int) func() {
		return func() {
			if read(ctx, keys) {
				served.Add(1)
			}
		}
	}
	native, asJSON := counting(readNatively, nativeKeys), counting(readJSON, jsonKeys)
	unread := func() {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if stream, err := idle.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.KV_Range_FullMethodName); err == nil {
			_ = stream.SendMsg(&pb.RangeRequest{Key: []byte("000"), RangeEnd: fmt.Appendf(nil, "%03d", nativeKeys)})
		}
		<-ctx.Done()
	}
	var readers sync.WaitGroup
	for _, read := range []func(){native, native, asJSON, asJSON, asJSON, unread} {
		readers.Go(func() {
			for ctx.Err() == nil {
				read()
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, err := cli.Put(patient(t), "000", strings.Repeat("w", 1<<20)); err != nil {
			t.Error(err)
		}
	}
	readers.Wait()
	peak := peakResidentBytes(t, c.PID(0))
	t.Logf("%d MiB were resident, and %d responses of %d or %d MiB were read", peak>>20, served.Load(), nativeKeys, jsonKeys)
	if peak > budget {
		t.Error("that is over the budget")
	}
}
