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
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAnUnreadOversizedResponseFailsNoOtherRead(t *testing.T) {
	for name, read := range map[string]func(context.Context, *testing.T, string) error{
		"native": func(ctx context.Context, t *testing.T, address string) error {
			t.Helper()
			_, err := connect(t, address).Get(ctx, "000", clientv3.WithRange("100"))
			return err
		},
		"gRPC": func(ctx context.Context, t *testing.T, address string) error {
			t.Helper()
			request := &pb.RangeRequest{Key: []byte("000"), RangeEnd: []byte("100")}
			failures := make([]error, 6) // enough to wait for each other beyond the replica's time for a call
			var readers sync.WaitGroup
			for i := range failures {
				kv := pb.NewKVClient(connectGRPC(t, address))
				readers.Go(func() { _, failures[i] = kv.Range(ctx, request, grpc.MaxCallRecvMsgSize(1<<30)) })
			}
			readers.Wait()
			return errors.Join(failures...)
		},
		"JSON": func(ctx context.Context, _ *testing.T, address string) error {
			const upTo100 = `{"key": "MDAw", "range_end": "MTAw"}`
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v3/kv/range", strings.NewReader(upTo100))
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if n, _ := io.Copy(io.Discard, response.Body); n < 100<<20 {
				return errors.New(response.Status)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := startWithUnreadResponse(t)
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
			defer cancel()
			if err := read(ctx, t, address); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnUnreadOversizedResponseFailsNoReadWithAShortTimeout(t *testing.T) {
	cli := connect(t, startWithUnreadResponse(t))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := cli.Get(ctx, "000", clientv3.WithRange("100"))
	knownbug.Expect(t, "B1202", "deadline exceeded|too many requests", err)
}

// startWithUnreadResponse returns the address of a replica that holds 200 MiB for a client which does not read.
func startWithUnreadResponse(t *testing.T) string {
	t.Helper()
	address := localtest.Start(t, 1, fmt.Sprint("--memory-budget=", 1<<30)).Endpoints()[0]
	cli := connect(t, address)
	for i := range 200 {
		if _, err := cli.Put(patient(t), fmt.Sprintf("%03d", i), strings.Repeat("v", 1<<20)); err != nil {
			t.Fatal(err)
		}
	}
	stream, err := connectGRPC(t, address).NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, pb.KV_Range_FullMethodName)
	if err != nil {
		t.Fatal(err)
	}
	if err := stream.SendMsg(&pb.RangeRequest{Key: []byte("000"), RangeEnd: []byte("200")}); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.Header(); err != nil {
		t.Fatal(err)
	}
	return address
}
