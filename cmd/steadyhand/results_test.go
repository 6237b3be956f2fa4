package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

// narrowTo returns an address that passes on a server's answers at 60 MB/s at most. It breaks the connection
// that brings the total to breakAt bytes, unless that is 0.
func narrowTo(t *testing.T, server string, breakAt int64) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	var total atomic.Int64
	pass := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", server)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		for n := int64(0); err == nil; time.Sleep(4 * time.Millisecond) {
			n, err = io.CopyN(near, far, 240e3)
			if now := total.Add(n); now-n < breakAt && breakAt <= now {
				return
			}
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go pass(near)
		}
	}()
	return l.Addr().String()
}

// Each result is too large for the cluster to keep, and together they are several times what a server may hold.
// Only a connection that breaks may lose some, and their callers are told that the writes ran.
func TestEveryWriteOfABurstRunsOnceAndGetsItsLargeResult(t *testing.T) {
	t.Parallel()
	const writes, values = 40, 3
	c := localtest.Start(t, 1, "--memory-budget", fmt.Sprint(budget.Least))
	ctx, admin, value := patient(t), connect(t, c.Endpoints()...), strings.Repeat("v", 750e3)
	for i := range values {
		_, err := admin.Put(ctx, fmt.Sprint("large/", i), value)
		must(t, err)
	}
	for _, breakAt := range []int64{0, 10e6} {
		cli := connect(t, narrowTo(t, c.Endpoints()[0], breakAt))
		var burst sync.WaitGroup
		for i := range writes {
			burst.Go(func() {
				key := fmt.Sprint(breakAt, "/", i)
				resp, err := cli.Txn(ctx).Then(clientv3.OpPut(key, ""), clientv3.OpGet("large/", clientv3.WithPrefix())).Commit()
				switch {
				case err == nil:
					if kvs := resp.Responses[1].GetResponseRange().Kvs; len(kvs) != values || string(kvs[values-1].Value) != value {
						t.Errorf("%s got a wrong result", key)
					}
				case breakAt == 0 || !errors.Is(err, api.ErrResultDropped):
					t.Errorf("%s: %v", key, err)
				}
				if got, err := admin.Get(ctx, key); err != nil || got.Count != 1 || got.Kvs[0].Version != 1 {
					t.Errorf("%s did not run once: %v, %v", key, got, err)
				}
			})
		}
		burst.Wait()
	}
}
