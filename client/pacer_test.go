package client

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

type writeCounter struct {
	net.Conn
	writes *atomic.Int64
}

func (c writeCounter) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestCallsWaitToShareAPacketOnlyInABusyProcess(t *testing.T) {
	const calls, latency = 1000, 3 * time.Millisecond
	for name, test := range map[string]struct {
		percent, gap time.Duration // of the processors that are in use; between calls
		others       int           // calls by other clients, for each call and each processor
		together     int           // calls between two gaps
		paced        bool
	}{
		"busy":                 {90, latency / 6, 9, 1, true},
		"busy with other work": {90, latency / 6, 0, 1, false},
		"calm":                 {30, latency / 6, 9, 1, false},
		"with few calls":       {90, 2 * maxSpacing, 150, 1, false},
		"with few, in pairs":   {90, 4 * maxSpacing, 150, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *fakeCluster) {
				var writes, delayed, allCalls atomic.Int64
				began := time.Now()
				c.follow(c.serveAfter(latency))
				cli := c.client(func(_ *clientv3.Config, o *options) {
					o.cpuTime = func() time.Duration { return time.Since(began) * test.percent / 100 }
					o.allCalls = &allCalls
					o.dial = func(ctx context.Context, network, target string) (net.Conn, error) {
						conn, err := c.dial(ctx, network, target)
						return writeCounter{conn, &writes}, err
					}
				})
				var callers sync.WaitGroup
				for i := range calls {
					callers.Go(func() {
						_, took := put(t, cli, "k", "v")
						if took > latency {
							delayed.Add(1)
						}
						if took > 2*latency {
							t.Errorf("a call took %v", took)
						}
					})
					allCalls.Add(int64(test.others * runtime.GOMAXPROCS(0)))
					if (i+1)%test.together == 0 {
						time.Sleep(test.gap)
					}
				}
				callers.Wait()
				if copies := len(c.calls()); copies != calls {
					t.Errorf("%d copies were sent", copies)
				}
				if test.paced && writes.Load() > calls/2 {
					t.Errorf("%d calls took %d writes", calls, writes.Load())
				}
				if !test.paced && delayed.Load() > 0 {
					t.Errorf("%d calls were delayed", delayed.Load())
				}
			})
		})
	}
}
