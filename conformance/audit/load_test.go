package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

const (
	appPrefix   = "/app/" // all that the ordinary user may touch
	hotPrefix   = "/app/hot/"
	churnPrefix = "/app/churn/"
	treePrefix  = "/app/tree/"
	widePrefix  = "/app/wide/"
	leasePrefix = "/app/lease/"
	lockPrefix  = "/app/lock/"

	// treeKeys is enough for a delete to be written out in slices, and for a write that returns
	// them all to be too costly.
	treeKeys = 30_000
	leaseTTL = 3 * time.Second
)

func hotKey(rng *rand.Rand) string { return fmt.Sprint(hotPrefix, rng.IntN(16)) }

func numbered(prefix string, n int) string { return fmt.Sprintf("%s%05d", prefix, n) }

// startLoad starts every kind of client. They run until ctx ends.
func (r *run) startLoad(ctx context.Context, group *sync.WaitGroup) {
	loop := func(workers int, rest time.Duration, step func(context.Context, *rand.Rand)) {
		for range workers {
			rng := r.newRand()
			group.Go(func() {
				for sleep(ctx, time.Duration(rng.Int64N(int64(2*rest)))) {
					step(ctx, rng)
				}
			})
		}
	}
	loop(*workers, 20*time.Millisecond, r.useHotKey)
	loop(*workers/4+1, 10*time.Millisecond, r.churn)
	loop(1, time.Second, r.growAndDeleteTree)
	loop(4, 100*time.Millisecond, r.useTree)
	loop(2, 400*time.Millisecond, r.spend)
	loop(*workers, 200*time.Millisecond, r.holdLease)
	loop(4, 50*time.Millisecond, r.holdLock)
	for i := range r.pinned {
		loop(2, 10*time.Millisecond, func(_ context.Context, rng *rand.Rand) { r.probe(rng, i) })
	}
	if *hiccups {
		loop(1, 200*time.Millisecond, r.hiccup)
	}
	if r.auth {
		loop(1, 200*time.Millisecond, r.trespass)
	}
}

// useHotKey contends for a few keys, with reads, writes, swaps and bare comparisons.
func (r *run) useHotKey(_ context.Context, rng *rand.Rand) {
	key := hotKey(rng)
	recent := &guard{span{key, key + "\x00"}, modifiedBefore, r.highest.Load() - rng.Int64N(30)}
	c := pick(rng, []call{
		{read: &read{span: span{key: key}}},
		{read: &read{span: prefix(hotPrefix)}},
		{guard: recent},
		{guard: recent, read: &read{span: span{key: key}}},
		{puts: []string{key}},
		{puts: []string{key}, guard: recent},
		{puts: []string{key, key + "/twin"}, read: &read{span: prefix(hotPrefix)}},
		{delete: &span{key: key}},
	})
	c.value = r.newValue(rng.IntN(2) * 1000)
	if (c.puts != nil || c.delete != nil) && rng.IntN(4) == 0 {
		r.doHastily(rng, c)
		return
	}
	r.do(pick(rng, r.ways), c)
}

// churn makes a name that was never used before, and usually deletes it again.
func (r *run) churn(_ context.Context, rng *rand.Rand) {
	key := fmt.Sprintf("%s%016x", churnPrefix, rng.Uint64())
	r.do(pick(rng, r.ways), call{puts: []string{key}, value: r.newValue(200)})
	if rng.IntN(8) > 0 {
		r.do(pick(rng, r.ways), call{delete: &span{key: key}})
	}
	if rng.IntN(50) == 0 { // This takes names that a replica which is away still has.
		r.do(pick(rng, r.ways), call{delete: new(prefix(key[:len(churnPrefix)+2]))})
	}
}

func (r *run) fill(ctx context.Context, w way, prefix string) {
	const perTxn = 125
	for first := 0; first < treeKeys && ctx.Err() == nil; first += perTxn {
		c := call{value: r.newValue(0)}
		for i := range perTxn {
			c.puts = append(c.puts, numbered(prefix, first+i))
		}
		r.do(w, c)
	}
}

// growAndDeleteTree fills the tree and deletes it, in two ranges that overlap.
func (r *run) growAndDeleteTree(ctx context.Context, rng *rand.Rand) {
	r.fill(ctx, r.ways[0], treePrefix)
	part := span{numbered(treePrefix, rng.IntN(5000)), numbered(treePrefix, treeKeys-rng.IntN(15_000))}
	for _, s := range []span{part, prefix(treePrefix)} {
		if rng.IntN(3) == 0 {
			r.doHastily(rng, call{delete: &s})
		} else {
			r.do(pick(rng, r.ways), call{delete: &s})
		}
		// These meet the delete while it is being written out.
		for range 8 {
			r.useTree(ctx, rng)
		}
	}
}

func (r *run) useTree(_ context.Context, rng *rand.Rand) {
	n := rng.IntN(treeKeys)
	key := numbered(treePrefix, n)
	near := span{key, numbered(treePrefix, n+200)}
	past := max(1, r.highest.Load()-rng.Int64N(500))
	c := pick(rng, []call{
		{read: &read{span: span{key: key}}},
		{read: &read{span: near}},
		{read: &read{span: near, at: past}},
		{read: &read{span: prefix(treePrefix), countOnly: true}},
		{read: &read{span: span{key, prefix(widePrefix).key + "00100"}, limit: 50}},
		{guard: &guard{near, modifiedBefore, past}},
		{puts: []string{key}, read: &read{span: near}},
		{puts: []string{key}, guard: &guard{span{key: key}, createdAt, 0}},
		{puts: []string{key}, guard: &guard{span{key: key}, modifiedAt, 0}},
		{delete: &near},
	})
	c.value = r.newValue(0)
	r.do(pick(rng, r.ways), c)
}

// spend makes commands on both sides of the limit on cost. Those under it are deferred and sent again.
func (r *run) spend(_ context.Context, rng *rand.Rand) {
	wide := span{widePrefix, numbered(widePrefix, treeKeys/3+rng.IntN(treeKeys*2/3))}
	puts := []string{numbered(widePrefix, rng.IntN(treeKeys))}
	c := pick(rng, []call{
		{puts: puts, read: &read{span: wide}},
		{puts: puts, read: &read{span: wide, countOnly: true}},
		{puts: puts, guard: &guard{wide, modifiedBefore, r.highest.Load()}},
		{guard: &guard{wide, modifiedBefore, r.highest.Load() - rng.Int64N(1000)}},
	})
	c.value = r.newValue(0)
	if c.puts != nil && rng.IntN(2) == 0 {
		r.doHastily(rng, c)
		return
	}
	r.do(pick(rng, r.ways), c)
}

// holdLease renews a lease for a while, and abandons it.
func (r *run) holdLease(ctx context.Context, rng *rand.Rand) {
	w := pick(rng, r.ways[:r.roaming])
	l := lease{key: leasePrefix + r.newValue(0), ttl: leaseTTL}
	l.promised = r.now() + l.ttl
	grant, err := within(callTimeout, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return w.Grant(ctx, int64(l.ttl.Seconds()))
	})
	if err != nil {
		return
	}
	r.do(w, call{puts: []string{l.key}, value: r.newValue(0), lease: grant.ID})
	for n := rng.IntN(24); n > 0 && sleep(ctx, l.ttl/6); n-- {
		sent := r.now()
		renewal, err := within(l.ttl/3, func(ctx context.Context) (*clientv3.LeaseKeepAliveResponse, error) {
			return w.KeepAliveOnce(ctx, grant.ID)
		})
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			l.missing = r.now()
			r.t.Logf("%v: %s lost a lease", r.now(), w.name)
			break
		}
		if err != nil {
			l.inDoubt = true
			continue
		}
		l.promised = max(l.promised, sent+time.Duration(renewal.TTL)*time.Second)
	}
	l.abandoned = r.now()
	left, err := within(callTimeout, func(ctx context.Context) (*clientv3.LeaseTimeToLiveResponse, error) {
		return pick(rng, r.ways).TimeToLive(ctx, grant.ID)
	})
	if err == nil && left.TTL > 0 {
		l.promised = max(l.promised, l.abandoned+time.Duration(left.TTL)*time.Second)
	}
	if err == nil && left.TTL < 0 && l.missing == 0 {
		l.missing = r.now()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.leases = append(r.rec.leases, l)
}

// holdLock takes the lock and writes under it. It also goes on doing so after it has lost the lock.
func (r *run) holdLock(ctx context.Context, rng *rand.Rand) {
	w := pick(rng, r.ways[:r.roaming])
	ctx, cancel := context.WithTimeout(ctx, 4*leaseTTL)
	defer cancel()
	session, err := concurrency.NewSession(w.Client,
		concurrency.WithTTL(int(leaseTTL.Seconds())), concurrency.WithContext(ctx))
	if err != nil {
		return
	}
	defer session.Close()
	mutex := concurrency.NewMutex(session, lockPrefix[:len(lockPrefix)-1])
	if mutex.Lock(ctx) != nil {
		return
	}
	own, err := w.Get(ctx, mutex.Key())
	if err != nil || len(own.Kvs) == 0 {
		return
	}
	owner := &guard{span{key: mutex.Key()}, createdAt, own.Kvs[0].CreateRevision}
	act := func() {
		r.do(pick(rng, r.ways), call{guard: owner, fenced: true})
		r.do(w, call{guard: owner, fenced: true, puts: []string{appPrefix + "fenced"}, value: r.newValue(0)})
	}
	act()
	if rng.IntN(30) == 0 {
		session.Orphan()
		for end := r.now() + 2*leaseTTL; r.now() < end && sleep(ctx, 100*time.Millisecond); {
			act()
		}
	}
	mutex.Unlock(ctx)
	act()
}

// probe asks one replica for what it may answer from its own state.
func (r *run) probe(rng *rand.Rand, replica int) {
	w := pick(rng, r.pinned[replica])
	if w.kind == target.Native || rng.IntN(2) == 0 {
		r.do(w, call{read: &read{span: span{key: hotKey(rng)}}, local: true, replica: replica})
		return
	}
	start := r.now()
	status, err := within(callTimeout, func(ctx context.Context) (*pb.StatusResponse, error) {
		return pb.NewMaintenanceClient(w.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	})
	if err == nil {
		r.index.Store(max(r.index.Load(), status.RaftAppliedIndex))
		r.keep(call{
			way: "Status", start: start, end: r.now(), local: true, replica: replica,
			revision: status.Header.Revision, succeeded: true,
		})
	}
}

// trespass gives the ordinary user a key, takes it away, and has the user try it again.
func (r *run) trespass(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	key := "/lent/" + r.newValue(0)
	_, err := r.root.RoleGrantPermission(ctx, "app", key, "", clientv3.PermissionType(clientv3.PermReadWrite))
	if err != nil {
		return
	}
	r.do(pick(rng, r.ways), call{puts: []string{key}, value: r.newValue(0)})
	_, err = r.root.RoleRevokePermission(ctx, "app", key, "")
	if err != nil {
		return
	}
	r.do(pick(rng, r.ways), call{puts: []string{key}, value: r.newValue(0), forbidden: true})
	r.do(pick(rng, r.ways), call{read: &read{span: span{key: key}}, forbidden: true})
	r.do(pick(rng, r.ways), call{guard: &guard{span{key: key}, createdAt, 0}, forbidden: true})
}

// flood sends writes and renewals from many callers with no rest, until the function that it
// returns is called. The largest writes are those that a server submits again after a refusal.
func (r *run) flood(callers int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for i := range callers {
		rng := r.newRand()
		w := pick(rng, r.floodWays)
		group.Go(func() {
			if i%4 == 0 {
				grant, err := w.Grant(ctx, int64(leaseTTL.Seconds()))
				for err == nil {
					_, err = w.KeepAliveOnce(ctx, grant.ID)
				}
			}
			for ctx.Err() == nil {
				c := call{puts: []string{hotKey(rng)}, value: r.newValue(0)}
				c.ballast = pick(rng, []int{0, 1 << 10, 8 << 10, 70 << 10})
				if r.do(w, c).outcome != answered {
					sleep(ctx, 20*time.Millisecond)
				}
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func within[T any](timeout time.Duration, f func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return f(ctx)
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
