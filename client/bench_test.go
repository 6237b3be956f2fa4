package client

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
)

// echo answers every request without allocating, so that a benchmark counts only the client.
func echo(conn net.Conn, body []byte, congested bool) {
	defer conn.Close()
	io.CopyN(io.Discard, conn, int64(len(api.Preface)))
	out := api.AppendFrame(nil, api.Kind_KIND_NOTICE, &api.Notice{Serving: true, Leader: 1})
	request, answer := new(api.Request), &api.Answer{Body: body}
	for frames := api.NewFrameReader(conn, api.MaxClientFrameBytes); ; {
		if !frames.Buffered() {
			conn.Write(out)
			out = out[:0]
		}
		_, message, err := frames.Next()
		if err != nil {
			return
		}
		request.UnmarshalVTUnsafe(message)
		answer.Id = request.Id
		answer.Congested = congested && request.Id%4 > 0
		out = api.AppendFrame(out, api.Kind_KIND_ANSWER, answer)
	}
}

func BenchmarkPut(b *testing.B) { benchmarkPut(context.Background(), b) }

func BenchmarkPutRequiringALeader(b *testing.B) {
	benchmarkPut(clientv3.WithRequireLeader(context.Background()), b)
}

var putResponse = &pb.PutResponse{Header: &pb.ResponseHeader{Revision: 1}}

func echoClient(b testing.TB, answer response, congested bool) *clientv3.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go echo(conn, encode(answer), congested)
		}
	}()
	cli, err := New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { cli.Close() })
	return cli
}

func benchmarkPut(parent context.Context, b *testing.B) {
	cli, value := echoClient(b, putResponse, false), strings.Repeat("v", 1024)
	b.ReportAllocs()
	for b.Loop() {
		ctx, cancel := context.WithTimeout(parent, 5*time.Second)
		if _, err := cli.Put(ctx, "/some/key", value); err != nil {
			b.Fatal(err)
		}
		cancel()
	}
}

// BenchmarkPutInAnOverload has far more callers than the window of writes has room for.
func BenchmarkPutInAnOverload(b *testing.B) {
	cli, value := echoClient(b, putResponse, true), strings.Repeat("v", 1024)
	b.ReportAllocs()
	b.SetParallelism(100)
	b.RunParallel(func(p *testing.PB) {
		for p.Next() {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			if _, err := cli.Put(ctx, "/some/key", value); err != nil {
				b.Error(err)
			}
			cancel()
		}
	})
}
