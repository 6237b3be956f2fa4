package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A fakeLog serves the whole cluster's writes one after another, and marks those that had to queue.
type fakeLog struct {
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration // that a write has queued
}

func congest(c *fakeCluster, perWrite, tolerated time.Duration) *fakeLog {
	log := new(fakeLog)
	c.follow(func(call *service.Call) {
		if call.Command.Op != api.Op_OP_PUT {
			c.serveAfter(fakeLatency)(call)
			return
		}
		log.mu.Lock()
		defer log.mu.Unlock()
		wait := max(time.Until(log.freeAt), 0)
		log.freeAt = time.Now().Add(wait + perWrite)
		log.longest = max(log.longest, wait)
		done := call.Done
		call.Done = func(a service.Answer) {
			a.Congested = wait > tolerated
			done(a)
		}
		c.serveAfter(wait + perWrite)(call)
	})
	return log
}

func TestCongestionKeepsTheExcessAtTheClient(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		c.connected(cli)
		log := congest(c, 2*time.Millisecond, 25*time.Millisecond)
		began := time.Now()
		wait := offer(cli, 5000, time.Millisecond, time.Second) // twice what the log can do

		readAt := time.Now()
		if _, err := cli.Get(within(t, time.Second), "k"); err != nil || time.Since(readAt) > 2*fakeLatency {
			t.Errorf("a read took %v, and ended with %v", time.Since(readAt), err)
		}
		if _, err := cli.KeepAliveOnce(within(t, 2*fakeLatency), 1); err != nil {
			t.Errorf("a renewal ended with %v", err)
		}

		busy, lasted := time.Duration(c.revision())*2*time.Millisecond, time.Since(began)
		failed := wait()
		if c.revision() != 5000-failed || busy < lasted*99/100 || log.longest > 100*time.Millisecond {
			t.Errorf("%d applied and %d failed; busy for %v of the overload's %v; the longest queue was %v",
				c.revision(), failed, busy, lasted, log.longest)
		}

		// The log should be as busy while the backlog drains. Until it is, the second check keeps that from getting worse.
		var idle error
		busy, lasted = time.Duration(c.revision())*2*time.Millisecond, time.Since(began)
		if busy < lasted*99/100 {
			idle = fmt.Errorf("busy for %v of %v", busy, lasted)
		}
		if knownbug.Expect(t, "B1914", "busy for", idle); busy < lasted*88/100 {
			t.Error(idle)
		}
	})
}

func TestCongestionThatDrainsInTimeFailsNoCall(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		c.connected(cli)
		congest(c, 2*time.Millisecond, 25*time.Millisecond)
		if failed := offer(cli, 3000, time.Millisecond, 5*time.Second)(); failed > 0 {
			t.Errorf("%d failed", failed)
		}
	})
}

func TestWritesThatHangCloseTheWindowOnlyForAWhile(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		c.connected(cli)
		congest(c, time.Millisecond, -1)
		put(t, cli, "k", "v")
		c.follow(ignore)
		hung := offer(cli, 2, time.Millisecond, 10*time.Second)
		c.follow(c.serveAfter(fakeLatency))
		if _, took := put(t, cli, "k", "v"); took < time.Second || took > 2*time.Second {
			t.Errorf("the next write took %v", took)
		}
		hung()
	})
}

// Its caller expects a deadline that short to pass, and a brief wait for the window is no overload.
func TestACallWithAVeryShortDeadlineIsLeftToIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		c.connected(cli)
		congest(c, 100*time.Millisecond, -1)
		put(t, cli, "k", "v")
		wait := offer(cli, 4, time.Millisecond, 5*time.Second)
		for _, timeout := range []time.Duration{time.Millisecond, 8 * time.Millisecond, 60 * time.Millisecond} {
			if _, err := cli.Put(within(t, timeout), "k", "v"); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a call with %v ended with %v", timeout, err)
			}
		}
		if failed := wait(); failed > 0 {
			t.Errorf("%d others failed", failed)
		}
	})
}

func TestRefusedPutsLeaveTheWindowToDeletes(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		c.connected(cli)
		congest(c, 20*time.Millisecond, time.Millisecond)
		offer(cli, 200, 5*time.Millisecond, time.Minute)()
		refusals := refusePuts(c)
		wait := offer(cli, 50, time.Millisecond, 10*time.Second)
		for range 10 {
			if _, err := cli.Delete(within(t, time.Second), "k"); err != nil {
				t.Errorf("a delete ended with %v", err)
			}
			time.Sleep(500 * time.Millisecond)
		}
		if wait(); refusals.Load() > 150 {
			t.Errorf("50 puts were sent %d times in 10 s", refusals.Load())
		}
	})
}

// refusePuts has the replicas answer as they do in a new shortage of disk.
func refusePuts(c *fakeCluster) (refusals *atomic.Int64) {
	refusals = new(atomic.Int64)
	c.follow(func(call *service.Call) {
		if call.Command.Op != api.Op_OP_PUT {
			c.serveAfter(fakeLatency)(call)
			return
		}
		refusals.Add(1)
		call.Done(refusal)
	})
	return refusals
}

func TestARetryDoesNotWaitBehindRefusedPuts(t *testing.T) {
	for op, retried := range map[api.Op]clientv3.Op{
		api.Op_OP_RANGE:        clientv3.OpGet("k"),
		api.Op_OP_DELETE_RANGE: clientv3.OpDelete("k"),
		api.Op_OP_TXN:          clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("k")}, nil),
	} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client(withoutHedging)
			c.connected(cli)
			var copies atomic.Int64
			c.follow(func(call *service.Call) {
				if call.Command.Op == api.Op_OP_PUT || call.Command.Op == op && copies.Add(1)%2 == 1 {
					call.Done(refusal)
					return
				}
				c.serveAfter(fakeLatency)(call)
			})
			if _, err := cli.Do(within(t, 2*time.Second), retried); err != nil {
				t.Fatalf("without puts, %v ended with %v", op, err)
			}
			defer offer(cli, 50, 20*time.Millisecond, 10*time.Second)()
			for range 10 {
				if _, err := cli.Do(within(t, 2*time.Second), retried); err != nil {
					t.Errorf("%v ended with %v", op, err)
				}
			}
		})
	}
}
