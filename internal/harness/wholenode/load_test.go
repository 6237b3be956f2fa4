package wholenode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

const (
	// Each client begins a call about every callEvery, unless it has mostOpenCalls.
	callEvery     = 40 * ms
	mostOpenCalls = 8
	// The leases that are kept alive last as long as their clients may need to leave a dead machine, with a renewal
	// a third of the TTL old: 5 s for Steadyhand's, and for etcd's the 12 s of its keep-alive.
	nativeTTL, stockTTL = 10 * time.Second, 30 * time.Second
	abandonedTTL        = 2 * time.Second
	// keptRevisions is what a compaction leaves. It is several seconds of writes.
	keptRevisions = 600
	locks         = 2
)

// A load is the work of all the clients of a run.
type load struct {
	*report
	mild  bool
	users []*user

	lastID    atomic.Uint64           // of a value or a watch
	modified  [endOfKeys]atomic.Int64 // as last seen, for a swap to expect
	compacted atomic.Int64            // the highest revision that a compaction has been asked for

	stopWorking, stopWatching context.CancelFunc
	working, watching         sync.WaitGroup
	watchers                  []*watcher
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func startLoad(c *cluster) *load {
	l := &load{report: c.report, mild: c.shape.Mild}
	var work, watch context.Context
	work, l.stopWorking = context.WithCancel(context.Background())
	watch, l.stopWatching = context.WithCancel(context.Background())
	userNames := make([]string, len(clientKinds))
	if c.shape.Users {
		userNames = c.addUsers()
	}
	for i, kind := range clientKinds {
		u := &user{l, kind, i, c.connect(i, kind, userNames[i])}
		l.users = append(l.users, u)
		l.working.Go(func() { u.makeCalls(work) })
		l.working.Go(func() { u.abandonLeases(work) })
		l.working.Go(func() {
			u.holdSessions(work, len(kind.endpoints(c)) > 1 || slices.Equal(kind.endpoints(c), c.sidecars))
		})
		for _, w := range []*watcher{{user: u, from: registers, to: deletable}, {user: u, from: counters, to: counters + 1, restless: true}} {
			l.watchers = append(l.watchers, w)
			l.watching.Go(func() { w.run(watch) })
		}
	}
	l.working.Go(func() { l.users[0].compact(work) })
	return l
}

func keyIn(from, end checker.Key) checker.Key { return from + rand.N(end-from) }

func (u *user) makeCalls(ctx context.Context) {
	open := make(chan struct{}, mostOpenCalls)
	for sleep(ctx, rand.N(2*callEvery)) {
		select {
		case open <- struct{}{}:
			u.working.Go(func() { u.makeCall(); <-open })
		default:
		}
	}
}

func (u *user) makeCall() {
	switch dice := rand.N(20); {
	case dice < 4:
		_, _ = u.put(keyIn(registers, counters), 0)
	case dice < 7:
		u.swap(keyIn(registers, counters))
	case dice < 11:
		u.increment(keyIn(counters, deletable))
	case dice < 12:
		_, _ = u.put(keyIn(deletable, resources), 0)
	case dice < 13:
		u.delete(keyIn(deletable, resources))
	case dice < 14:
		_, _ = u.read(registers, endOfKeys)
	case dice < 15:
		_, _ = u.read(registers, resources, clientv3.WithSerializable())
	default:
		key := keyIn(registers, resources)
		_, _ = u.read(key, key+1)
	}
}

func (u *user) compact(ctx context.Context) {
	for sleep(ctx, 3*time.Second) {
		if resp, err := u.read(registers, registers+1); err == nil && resp.Header.Revision-keptRevisions > u.compacted.Load() {
			u.compacted.Store(resp.Header.Revision - keptRevisions)
			limited, cancel := context.WithTimeout(ctx, callTimeout)
			_, _ = u.cli.Compact(limited, u.compacted.Load()) // The watches show its effect.
			cancel()
		}
	}
}

// abandonLeases renews a lease a few times, and reads its key until that is gone. The checker judges when it went.
func (u *user) abandonLeases(ctx context.Context) {
	key := abandonedKeys + checker.Key(u.index)
	for sleep(ctx, 200*ms) {
		if resp, err := u.read(key, key+1); err != nil || len(resp.Kvs) > 0 {
			continue
		}
		if lease := u.grant(abandonedTTL); lease != 0 {
			u.expiry.follow(u.index, int64(lease), !u.native, u.now())
			_, _ = u.put(key, lease)
			for n := rand.N(4); n > 0 && sleep(ctx, abandonedTTL/2); n-- {
				u.renew(lease)
			}
		}
	}
}

// holdSessions keeps a lease alive with the library's own KeepAlive, and takes locks with it.
func (u *user) holdSessions(ctx context.Context, hasOtherEndpoints bool) {
	ttl := stockTTL
	if u.native {
		ttl = nativeTTL
	}
	for sleep(ctx, 100*ms) {
		lease := u.grant(ttl)
		if lease == 0 {
			continue
		}
		session, err := concurrency.NewSession(u.cli, concurrency.WithLease(lease))
		if err != nil {
			u.failf("%s cannot keep a lease alive: %v", u.name, err)
			return
		}
		lost := u.holdSession(ctx, session)
		session.Orphan()
		if lost {
			u.count("sessions lost")
			u.logf("%s lost its session, %x", u.name, lease)
		}
		if lost && u.mild && hasOtherEndpoints {
			u.failf("%s lost its lease %x, although it could reach a sound majority", u.name, lease)
		}
	}
}

// holdSession returns when ctx ends, or the session is lost.
func (u *user) holdSession(ctx context.Context, s *concurrency.Session) (lost bool) {
	// The checker is not told of these renewals, so it must allow for one at any time.
	u.record(checker.Op{Kind: checker.Renew, Lease: int64(s.Lease()), Outcome: checker.Unknown, Sent: u.now()})
	key := keptKeys + checker.Key(u.index)
	_, err := u.put(key, s.Lease())
	attached := err == nil
	for running := true; running; {
		running = sleep(ctx, rand.N(time.Second))
		if resp, err := u.read(key, key+1); s.Ctx().Err() != nil || attached && err == nil && len(resp.Kvs) == 0 {
			return true
		}
		if running {
			u.writeUnderLock(ctx, s, rand.N(checker.Key(locks)))
		}
	}
	return false
}

// writeUnderLock takes a lock by etcd's recipe or, with etcd's client, sometimes by the Lock service.
// Whenever the write goes through, its author must be first in the lock's queue.
func (u *user) writeUnderLock(ctx context.Context, s *concurrency.Session, n checker.Key) {
	name := fmt.Sprint("lock", n)
	mine := fmt.Sprintf("%s/%x", name, s.Lease())
	defer u.release(ctx, mine)
	limited, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var err error
	if !u.native && rand.N(2) == 0 {
		_, err = v3lockpb.NewLockClient(u.cli.ActiveConnection()).Lock(limited, &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(s.Lease())})
	} else {
		err = concurrency.NewMutex(s, name).Lock(limited)
	}
	if err != nil {
		return
	}
	held, err := u.cli.Get(limited, mine)
	if err != nil || len(held.Kvs) == 0 {
		return
	}
	token := held.Kvs[0].CreateRevision
	o := checker.Op{Kind: checker.Fenced, Key: resources + n, Modified: token}
	succeeded, first, err := u.txn(&o, clientv3.OpGet(name+"/", clientv3.WithFirstCreate()...), clientv3.Compare(clientv3.CreateRevision(mine), "=", token))
	if err != nil || succeeded {
		u.record(o)
	}
	if succeeded && string(first[0].Key) != mine {
		u.failf("%s was given %s with the key %s of revision %d, but at revision %d the first key was %s of revision %d",
			u.name, name, mine, token, o.Revision, first[0].Key, first[0].CreateRevision)
	}
}

// release insists, since a key that stayed would hold the lock for as long as its session lasts.
func (u *user) release(ctx context.Context, key string) {
	for released := false; !released; released = released || !sleep(ctx, 100*ms) {
		limited, cancel := context.WithTimeout(context.Background(), time.Second)
		_, err := u.cli.Delete(limited, key)
		released = err == nil
		cancel()
	}
}
