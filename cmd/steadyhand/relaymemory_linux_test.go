//go:build !race

package main

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestARelayTurnsNewcomersAwayAtItsMemoryLimitAndOnlyThen(t *testing.T) {
	c := localtest.Start(t, 1)
	t.Setenv("GOMEMLIMIT", "32MiB")
	relay := namedRelay(t, c, "small")
	early := connect(t, relay.Endpoint())
	_, err := early.Put(patient(t), "k", "v")
	must(t, err)

	var crowd []net.Conn
	leave := func() {
		for _, conn := range crowd {
			conn.Close()
		}
	}
	defer leave()
	for served := true; served; {
		if len(crowd) == 5000 {
			t.Fatal("it took more connections than fit")
		}
		conn, err := net.Dial("tcp", strings.TrimPrefix(relay.Endpoint(), "http://"))
		must(t, err)
		crowd = append(crowd, conn)
		_, _ = conn.Write([]byte("GET /livez HTTP/1.1\r\nHost: relay\r\n\r\n")) // The read fails too.
		_, err = conn.Read(make([]byte, 1024))
		served = err == nil
	}
	t.Logf("it took %d", len(crowd))
	if _, err = early.Put(patient(t), "k", "v"); err != nil || len(crowd) < 100 {
		t.Errorf("beside %d others, a client that it had taken got %v", len(crowd), err)
	}
	leave()

	late, err := grpc.NewClient(relay.Endpoint(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer late.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = pb.NewKVClient(late).Range(ctx, &pb.RangeRequest{Key: []byte("k")}, grpc.WaitForReady(true))
	must(t, err)
}

func TestARelayPassesOnNoResponseThatWouldOverrunItsMemory(t *testing.T) {
	c := localtest.Start(t, 1)
	t.Setenv("GOMEMLIMIT", "32MiB")
	cli := connect(t, namedRelay(t, c, "small").Endpoint())
	for key := 'a'; key <= 'z'; key++ {
		_, err := cli.Put(patient(t), string(key), strings.Repeat("v", 1e6))
		must(t, err)
	}
	_, err := cli.Get(patient(t), "a", clientv3.WithFromKey())
	says(t, "a read of 26 MB", err, "does not fit this relay's memory")
	if code := status.Code(err); code != codes.DataLoss { // B2460
		t.Errorf("its code is %v, on which Node's client may repeat a write", code)
	}
	_, err = cli.Get(patient(t), "u", clientv3.WithFromKey())
	must(t, err)
}

// B2368
func TestARelayEndsAWatchWhoseResponseWouldOverrunItsMemory(t *testing.T) {
	c := localtest.Start(t, 1)
	t.Setenv("GOMEMLIMIT", "32MiB")
	cli := connect(t, namedRelay(t, c, "small").Endpoint())
	for key := 'a'; key <= 'z'; key++ {
		_, err := cli.Put(patient(t), string(key), strings.Repeat("v", 1e6))
		must(t, err)
	}
	watchFrom := func(key string) clientv3.WatchChan {
		watch := clientv3.NewWatcher(cli).Watch(patient(t), key, clientv3.WithFromKey(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
		<-watch
		return watch
	}
	all, few := watchFrom("a"), watchFrom("u")
	_, err := cli.Delete(patient(t), "a", clientv3.WithFromKey())
	must(t, err)
	tooLarge := <-all
	for tooLarge.IsProgressNotify() {
		tooLarge = <-all
	}
	says(t, "a watch of 26 MB", tooLarge.Err(), "do not fit this relay's memory")
	if got := <-few; got.Err() != nil || len(got.Events) != 6 || got.Events[0].PrevKv == nil {
		t.Errorf("a watch of 6 MB got %d events, and %v", len(got.Events), got.Err())
	}
}
