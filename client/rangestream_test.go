package client

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestASmallStreamDoesNotWaitForItsReader(t *testing.T) {
	const keys = 10_000
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		var sent atomic.Int64
		c.follow(func(call *service.Call) {
			req := new(pb.RangeRequest)
			proto.Unmarshal(call.Command.Body, req)
			page := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 7}, Count: keys}
			for range min(req.Limit, keys-sent.Load()) {
				page.Kvs = append(page.Kvs, &mvccpb.KeyValue{Key: []byte("k")})
			}
			page.More = sent.Add(int64(len(page.Kvs))) < keys
			call.Done(service.Answer{Body: encode(page)})
		})
		stream, _ := cli.GetStream(t.Context(), "k")
		time.Sleep(time.Second)
		c.follow(answer(service.Answer{Err: rpctypes.ErrGRPCCompacted}))
		got := 0
		for chunk := range stream {
			if err := chunk.Err(); err != nil {
				t.Fatalf("after %d keys: %v", got, err)
			}
			got += len(chunk.Kvs)
		}
		if got != keys {
			t.Errorf("it brought %d keys", got)
		}
	})
}
