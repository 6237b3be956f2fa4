package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// BenchmarkPut measures a whole call, client included, to a backend that answers at once.
func BenchmarkPut(b *testing.B) {
	f := start(b)
	f.answerAll(b, service.Answer{Body: encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: 1 << 30}})})
	kv := pb.NewKVClient(f.dial(b))
	b.ReportAllocs()
	b.SetParallelism(16)
	b.RunParallel(func(calls *testing.PB) {
		for calls.Next() {
			_, err := kv.Put(b.Context(), &pb.PutRequest{Key: []byte("k")})
			if err != nil {
				b.Error(err)
			}
		}
	})
}

// BenchmarkReplaceHeader measures what each response costs the replica's loop.
func BenchmarkReplaceHeader(b *testing.B) {
	st := &service.Status{HeaderClusterID: 1 << 63, MemberID: 1 << 62, Term: 9}
	body := encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: 1 << 30}})
	b.ReportAllocs()
	for b.Loop() {
		sentHead, _ = replaceHeader(make([]byte, 0, maxHeaderBytes), st, body)
	}
}

// sentHead makes the buffer escape, as it does when it is sent.
var sentHead []byte

// BenchmarkPutAlone gives each caller a connection, so that no packet carries two calls.
func BenchmarkPutAlone(b *testing.B) {
	f := start(b)
	f.answerAll(b, service.Answer{Body: encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: 1 << 30}})})
	b.SetParallelism(16)
	b.RunParallel(func(calls *testing.PB) {
		conn, err := grpc.NewClient("passthrough:///"+f.address,
			grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			b.Error(err)
			return
		}
		defer conn.Close()
		for kv := pb.NewKVClient(conn); calls.Next(); {
			if _, err := kv.Put(b.Context(), &pb.PutRequest{Key: []byte("k")}); err != nil {
				b.Error(err)
			}
		}
	})
}
