package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// overload has each replica work on one call at a time, for 20 ms, and refuse any other.
func overload(c *fakeCluster) (refusals *atomic.Int64) {
	refusals = new(atomic.Int64)
	for _, r := range c.replicas {
		var busy atomic.Bool
		r.follow(func(call *service.Call) {
			if !busy.CompareAndSwap(false, true) {
				refusals.Add(1)
				call.Done(service.Answer{Err: refusal.Err, Outcome: service.Refused, RetryAfter: 100 * time.Millisecond})
				return
			}
			done := call.Done
			call.Done = func(a service.Answer) { busy.Store(false); done(a) }
			c.serveAfter(20 * time.Millisecond)(call)
		})
	}
	return refusals
}

func TestOverloadIsKeptAtTheClient(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.connected(cli)
		refusals := overload(c)
		wait := offer(cli, 5000, 2*time.Millisecond, time.Second) // five times what two replicas can do
		end := time.Now()
		if _, err := cli.Put(within(t, time.Second), "k", "v"); err != nil && !errors.Is(err, rpctypes.ErrTooManyRequests) {
			t.Errorf("a call that was kept out ended with %v", err)
		}
		wait()
		if took := time.Since(end); c.revision() < 700 || refusals.Load() > int64(c.revision()/4) || took > time.Second {
			t.Errorf("%d applied and %d refused; the backlog lasted %v", c.revision(), refusals.Load(), took)
		}
		if _, err := cli.Put(within(t, 300*time.Millisecond), "k", "v"); err != nil {
			t.Errorf("the first call after the backlog ended with %v", err)
		}
	})
}

func TestABurstThatDrainsInTimeFailsNoCall(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.connected(cli)
		overload(c)
		// Two replicas need over two seconds for these.
		if failed := offer(cli, 200, time.Millisecond, 5*time.Second)(); failed > 0 {
			t.Errorf("%d failed", failed)
		}
	})
}

func TestPatientCallsOutlastAnOverload(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		overload(c)
		if failed := offer(cli, 500, time.Millisecond, time.Hour)(); failed > 0 || c.revision() != 500 {
			t.Errorf("%d failed, %d applied", failed, c.revision())
		}
	})
}

func TestCallsLeftOnASlowReplicaGoAheadOfYoungerOnes(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		connected := c.connected(cli)
		for _, r := range c.replicas {
			if !slices.Contains(connected, r) {
				r.kill() // A new connection would have room.
			}
		}
		slow := connected[0]
		slow.follow(ignore)
		stranded := offer(cli, 3, time.Millisecond, time.Second)

		// The other replica refuses one call, which starts the throttle, and a backlog builds up behind that.
		var refused atomic.Bool
		connected[1].follow(func(call *service.Call) {
			if refused.CompareAndSwap(false, true) {
				call.Done(service.Answer{Err: refusal.Err, Outcome: service.Refused, RetryAfter: time.Millisecond})
				return
			}
			c.serveAfter(20 * time.Millisecond)(call)
		})
		younger := offer(cli, 300, time.Millisecond, time.Hour)
		c.update(verdict(slow))
		if failed := stranded(); failed > 0 {
			t.Errorf("%d failed, while younger calls took all the room", failed)
		}
		younger()
	})
}

func TestAHastyCallDoesNotMakePatientOnesGiveUp(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.connected(cli)
		overload(c)
		wait := offer(cli, 200, time.Millisecond, 5*time.Second)
		if _, err := cli.Put(within(t, 20*time.Millisecond), "k", "v"); !errors.Is(err, rpctypes.ErrTooManyRequests) {
			t.Errorf("the hasty call ended with %v", err)
		}
		if failed := wait(); failed > 0 {
			t.Errorf("%d others failed", failed)
		}
	})
}

func TestASlowReplicasRefusalHoldsBackNoCallToTheOthers(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		const answerTime = 200 * time.Millisecond
		cli := c.client(withoutHedging)
		slow := c.connected(cli)[0]
		for _, r := range c.replicas {
			r.follow(c.serveAfter(answerTime))
		}
		slow.follow(func(call *service.Call) {
			time.AfterFunc(10*time.Millisecond, func() {
				call.Done(service.Answer{Err: refusal.Err, Outcome: service.Refused, RetryAfter: 100 * time.Millisecond})
			})
		})
		first := offer(cli, 1, time.Millisecond, time.Second)
		c.update(verdict(slow))
		time.Sleep(20 * time.Millisecond)
		if failed := offer(cli, 20, time.Millisecond, 2*answerTime)() + first(); failed > 0 {
			t.Errorf("%d failed", failed)
		}
	})
}
