//go:build unix

package client_test

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestABurstIsNotSentWithATokenThatExpiredWhileTheClientWasIdle(t *testing.T) {
	t.Parallel()
	const puts, valueBytes = 20, 10_000
	c, ctx := localtest.Start(t, 1, "--bcrypt-cost", "4", "--auth-token-ttl", "1"), patience(t)
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	admin := connect(t, c.Endpoints()...)
	must(admin.UserAdd(ctx, "root", "root"))
	must(admin.UserGrantRole(ctx, "root", "root"))
	must(admin.AuthEnable(ctx))
	endpoint, sent := countSent(t, c.Endpoints()[0])
	cli, err := client.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop(), Username: "root", Password: "root"})
	check(t, err)
	defer cli.Close()
	time.Sleep(4 * time.Second)
	var burst sync.WaitGroup
	for range puts {
		burst.Go(func() {
			if _, err := cli.Put(ctx, "k", strings.Repeat("v", valueBytes)); err != nil {
				t.Error(err)
			}
		})
	}
	if burst.Wait(); sent.Load()/valueBytes != puts {
		t.Errorf("%d puts of %d bytes sent %d", puts, valueBytes, sent.Load())
	}
}

type byteCount struct{ atomic.Int64 }

func (c *byteCount) Write(b []byte) (int, error) {
	c.Add(int64(len(b)))
	return len(b), nil
}

// countSent returns another way to an endpoint, and how much has been sent that way.
func countSent(t *testing.T, endpoint string) (string, *byteCount) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	sent := new(byteCount)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(io.MultiWriter(sent, far), near); far.Close() }()
			go func() { _, _ = io.Copy(near, far); near.Close() }()
		}
	}()
	return listener.Addr().String(), sent
}
