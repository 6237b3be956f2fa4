package wholenode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

const (
	// recoveryTime is how long servers, and Steadyhand's clients, have to work again once nothing is wrong.
	recoveryTime = 15 * time.Second
	// stockRecoveryTime adds gRPC's longest pause between two attempts to connect, which is 120 s and a fifth.
	stockRecoveryTime = recoveryTime + 144*time.Second
)

// run is one seed's run. It must be called in a bubble, in which it leaves no goroutine unless it fails.
func run(r *report, seed uint64, scratch string) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := drawShape(random)
	r.notef("seed %d: %+v", seed, s)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c := newCluster(ctx, r, s, seed, scratch)
	for _, m := range c.servers() {
		c.start(m)
	}
	if !c.awaitServing() {
		return
	}
	l := startLoad(c)
	time.Sleep(time.Second)
	for _, round := range drawRounds(random, s) {
		r.expiry.troubleBegins(r.now())
		if c.play(round); r.failed() || s.Mild && !c.awaitServing() {
			break
		}
		r.expiry.troubleEnds(r.now())
		time.Sleep(round.rest)
	}
	r.notef("all is mended")
	c.awaitServing()
	l.finish()
	c.compareReplicas(l)
	for _, u := range l.users {
		_ = u.cli.Close()
	}
	for _, m := range slices.Backward(c.servers()) {
		c.stop(m)
	}
	for _, p := range c.processes {
		c.awaitEnd(p, "a process that was killed")
	}
}

// eventually tries something until it works, and otherwise fails the run with its last error.
func (r *report) eventually(limit time.Duration, what string, try func() error) bool {
	for deadline := time.Now().Add(limit); ; time.Sleep(100 * ms) {
		err := try()
		if err == nil {
			return true
		}
		if time.Now().After(deadline) {
			r.failf("with nothing wrong for %v, %s: %v", limit, what, err)
			return false
		}
	}
}

func (c *cluster) awaitServing() bool {
	return c.eventually(recoveryTime, "not every server is serving", func() error {
		for _, m := range c.servers() {
			if s := c.status(m); !s.GetServing() || s.Leader == 0 {
				return fmt.Errorf("%s has the leader %x, and says %q", m.name, s.GetLeader(), s.GetWaiting())
			}
			m.lostDisk = false
		}
		return nil
	})
}

func (u *user) recoveryTime() time.Duration {
	if u.native {
		return recoveryTime
	}
	return stockRecoveryTime
}

// finish ends the load, and requires that every client can write, read and lock, that the abandoned leases
// end, and that every watch delivers the last write.
func (l *load) finish() {
	var users sync.WaitGroup
	for _, u := range l.users {
		users.Go(func() {
			l.eventually(u.recoveryTime(), u.name+" cannot write and read", func() error {
				if _, err := u.put(registers, 0); err != nil {
					return err
				}
				_, err := u.read(registers, endOfKeys)
				return err
			})
		})
	}
	users.Wait()
	l.stopWorking()
	l.working.Wait()
	u := l.users[0]
	l.eventually(recoveryTime, "an abandoned lease has not expired", func() error {
		resp, err := u.read(abandonedKeys, endOfKeys)
		if err == nil && len(resp.Kvs) > 0 {
			err = fmt.Errorf("%s still has %x", resp.Kvs[0].Key, resp.Kvs[0].Lease)
		}
		return err
	})
	l.eventually(stockTTL+recoveryTime, "a lock cannot be taken", u.takeEveryLock)
	l.finishWatches()
}

func (u *user) takeEveryLock() error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	s, err := concurrency.NewSession(u.cli, concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	defer s.Close()
	for n := 0; n < locks && err == nil; n++ {
		err = concurrency.NewMutex(s, fmt.Sprint("lock", n)).TryLock(ctx)
	}
	return err
}

func (l *load) finishWatches() {
	l.users[0].increment(counters) // which every watcher covers
	last := l.modified[counters].Load()
	if resp, err := l.users[0].read(counters, counters+1); err == nil {
		last = resp.Kvs[0].ModRevision
	}
	for _, w := range l.watchers {
		l.eventually(w.recoveryTime(), "a watch of "+w.name+" is silent", func() error {
			if at := w.position.Load(); at < last {
				return fmt.Errorf("it is at revision %d of %d", at, last)
			}
			return nil
		})
		w.owed.Store(last)
	}
	l.stopWatching()
	l.watching.Wait()
}

// compareReplicas has each replica hash its own keys and history at one revision.
func (c *cluster) compareReplicas(l *load) {
	u := l.users[0]
	resp, err := u.read(registers, endOfKeys)
	if err != nil {
		c.failf("the last read failed: %v", err)
		return
	}
	for _, m := range c.replicas {
		c.eventually(recoveryTime, m.name+" gives no hash", func() error {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			var hash *clientv3.HashKVResponse
			if hash, err = u.cli.HashKV(ctx, m.clientURL(), resp.Header.Revision); err == nil {
				c.record(checker.Op{Kind: checker.Digest, Revision: resp.Header.Revision, Value: uint64(hash.Hash), Note: m.name})
			}
			return err
		})
	}
}
