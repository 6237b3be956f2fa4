package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A valve is in front of a replica's peer port. While it is locked, the replica hears nothing.
type valve struct{ sync.RWMutex }

type valveWriter struct {
	*valve
	io.Writer
}

func (w valveWriter) Write(p []byte) (int, error) {
	w.RLock()
	defer w.RUnlock()
	return w.Writer.Write(p)
}

func (v *valve) relay(l net.Listener, address string) {
	for {
		from, err := l.Accept()
		if err != nil {
			return
		}
		to, err := net.Dial("tcp", address)
		if err != nil {
			from.Close()
			continue
		}
		go func() { _, _ = io.Copy(valveWriter{v, to}, from); to.Close() }()
		go func() { _, _ = io.Copy(from, to); from.Close() }()
	}
}

// startWithValves also returns a function that cuts a replica off, and returns once it knows.
func startWithValves(t *testing.T) (c *local.Cluster, cutOff func(i int) (heal func())) {
	var valves []*valve
	c = localtest.StartWith(t, local.Config{Replicas: 3, PeerRelay: func(address string) (string, error) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { l.Close() })
		valves = append(valves, new(valve))
		go valves[len(valves)-1].relay(l, address)
		return l.Addr().String(), nil
	}})
	return c, func(i int) func() {
		valves[i].Lock()
		heal := sync.OnceFunc(valves[i].Unlock)
		t.Cleanup(heal)
		eventually(t, func() error {
			if s := inspect(t, c, i); !strings.Contains(s.Waiting, "majority") {
				return fmt.Errorf("%s says %v", c.Name(i), s)
			}
			return nil
		})
		time.Sleep(200 * time.Millisecond) // for its servers to hear of it
		return heal
	}
}

func connectStock(t *testing.T, endpoints []string, options ...grpc.DialOption) *clientv3.Client {
	cli, err := clientv3.New(clientv3.Config{Endpoints: endpoints, DialOptions: options, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

func TestStockClientsLeaveAReplicaThatIsCutOff(t *testing.T) {
	const ttl = 6
	c, cutOff := startWithValves(t)
	// At first it reaches only one replica, so that its streams are on that one.
	othersOpen := make(chan struct{})
	ctx, cli := patient(t), connectStock(t, c.Endpoints(), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address != c.Endpoints()[0] {
			select {
			case <-othersOpen:
			case <-ctx.Done():
			}
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
	lease, err := cli.Grant(ctx, ttl)
	must(t, err)
	renewals, err := cli.KeepAlive(ctx, lease.ID)
	must(t, err)
	events := cli.Watch(ctx, "k", clientv3.WithCreatedNotify())
	<-renewals
	<-events
	close(othersOpen)
	cutOff(0)

	writes := 0
	for end := time.Now().Add((ttl + 1) * time.Second); time.Now().Before(end); writes++ {
		_, err := cli.Put(ctx, "k", fmt.Sprint(writes), clientv3.WithLease(lease.ID))
		must(t, err)
		if resp, err := cli.Get(ctx, "k"); err != nil || len(resp.Kvs) != 1 || resp.Kvs[0].Version != int64(writes+1) {
			t.Fatalf("after write %d: %v, %v", writes, resp, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
	for seen := 0; seen < writes; {
		resp, open := <-events
		if must(t, resp.Err()); !open {
			t.Fatalf("the watch saw %d of %d writes", seen, writes)
		}
		seen += len(resp.Events)
	}
}

func TestStockClientsWaitOutAnOutage(t *testing.T) {
	c, cutOff := startWithValves(t)
	ctx, cli := patient(t), connectStock(t, c.Endpoints())
	heals := []func(){cutOff(0), cutOff(1), cutOff(2)}
	written, done := context.WithCancelCause(t.Context())
	go func() { _, err := cli.Put(ctx, "k", "v"); done(err) }()

	// Longer than 100 attempts would take if each were bounced at once.
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err := cli.Get(ctx, "k", clientv3.WithSerializable())
		must(t, err)
	}
	for _, endpoint := range c.Endpoints() {
		if resp, err := cli.Status(ctx, endpoint); err != nil || len(resp.Errors) == 0 {
			t.Errorf("Status = %v, %v", resp, err)
		}
	}
	if written.Err() != nil {
		t.Fatalf("the write ended during the outage: %v", context.Cause(written))
	}
	for _, heal := range heals {
		heal()
	}
	if <-written.Done(); context.Cause(written) != context.Canceled {
		t.Errorf("the write failed: %v", context.Cause(written))
	}
}
