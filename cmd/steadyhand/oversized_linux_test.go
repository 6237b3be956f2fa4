//go:build !race

package main

import (
	"context"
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
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var served atomic.Int64
	native := func(ctx context.Context) {
		if _, err := greedy.Get(ctx, "000", clientv3.WithRange("270")); err == nil {
			served.Add(1)
		}
	}
	asJSON := func(ctx context.Context) {
		const upTo115 = `{"key": "MDAw", "range_end": "MTE1"}`
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v3/kv/range", strings.NewReader(upTo115))
		if response, err := http.DefaultClient.Do(request); err == nil {
			defer response.Body.Close()
			if n, _ := io.Copy(io.Discard, response.Body); n > 115<<20 {
				served.Add(1)
			}
		}
	}
	unread := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if stream, err := idle.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.KV_Range_FullMethodName); err == nil {
			_ = stream.SendMsg(&pb.RangeRequest{Key: []byte("000"), RangeEnd: []byte("270")})
		}
		<-ctx.Done()
	}
	var readers sync.WaitGroup
	for _, read := range []func(context.Context){native, native, asJSON, asJSON, asJSON, unread} {
		readers.Go(func() {
			for ctx.Err() == nil {
				read(ctx)
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, err := cli.Put(patient(t), "000", strings.Repeat("w", 1<<20)); err != nil {
			t.Error(err)
		}
	}
	readers.Wait()
	// All of those may have been refused or cut short, so each kind is now read whole.
	for name, read := range map[string]func(context.Context){"native": native, "JSON": asJSON} {
		for ctx, before := patient(t), served.Load(); served.Load() == before; read(ctx) {
			if ctx.Err() != nil {
				t.Fatalf("no %s response was read", name)
			}
		}
	}
	peak := peakResidentBytes(t, c.PID(0))
	t.Logf("%d MiB were resident, and %d responses were read", peak>>20, served.Load())
	if peak > budget {
		t.Error("that is over the budget")
	}
}
