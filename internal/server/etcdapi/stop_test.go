package etcdapi

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAStoppingServerAnswersTheWritesThatItHasTaken(t *testing.T) {
	t.Parallel()
	f := start(t)
	cli := stockClient(t, f)
	write := async(func() (any, error) { return cli.Put(t.Context(), "k", "v") })
	call := <-f.calls
	time.AfterFunc(2*closeGrace, func() { call.Done(service.Answer{}) })
	f.server.Close()
	if err := <-write; err != nil {
		t.Error(err)
	}
}

// A lateConn delivers nothing that it reads while busy is locked.
type lateConn struct {
	net.Conn
	busy *sync.Mutex
}

func (c lateConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.busy.Lock()
	defer c.busy.Unlock()
	return n, err
}

func TestAClientThatHearsLateOfAStopLosesNoWrite(t *testing.T) {
	t.Parallel()
	stopping, other := start(t), start(t)
	stopping.answerAll(t, service.Answer{})
	other.answerAll(t, service.Answer{})
	var busy sync.Mutex
	dial := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return lateConn{conn, &busy}, err
	})
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{stopping.address}, DialOptions: []grpc.DialOption{dial}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	put := func() (any, error) { return cli.Put(t.Context(), "k", "v") }
	if _, err := put(); err != nil {
		t.Fatal(err)
	}

	busy.Lock()
	cli.SetEndpoints(stopping.address, other.address)
	stopping.server.Close()
	time.AfterFunc(200*time.Millisecond, busy.Unlock)
	if _, err := put(); err != nil {
		t.Error(err)
	}
}
