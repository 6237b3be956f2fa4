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
func echo(conn net.Conn) {
	defer conn.Close()
	io.CopyN(io.Discard, conn, int64(len(api.Preface)))
	out := api.AppendFrame(nil, api.Kind_KIND_NOTICE, &api.Notice{Serving: true, Leader: 1})
	request, answer := new(api.Request), &api.Answer{Body: encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: 1}})}
	for frames := api.NewFrameReader(conn, api.MaxClientFrameBytes); ; {
		conn.Write(out)
		_, message, err := frames.Next()
		if err != nil {
			return
		}
		request.UnmarshalVTUnsafe(message)
		answer.Id = request.Id
		out = api.AppendFrame(out[:0], api.Kind_KIND_ANSWER, answer)
	}
}

func BenchmarkPut(b *testing.B) { benchmarkPut(context.Background(), b) }

func BenchmarkPutRequiringALeader(b *testing.B) {
	benchmarkPut(clientv3.WithRequireLeader(context.Background()), b)
}

func benchmarkPut(parent context.Context, b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go echo(conn)
		}
	}()
	cli, err := New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()})
	if err != nil {
		b.Fatal(err)
	}
	defer cli.Close()
	value := strings.Repeat("v", 1024)
	b.ReportAllocs()
	for b.Loop() {
		ctx, cancel := context.WithTimeout(parent, 5*time.Second)
		if _, err := cli.Put(ctx, "/some/key", value); err != nil {
			b.Fatal(err)
		}
		cancel()
	}
}
