package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// A caller makes requests through one client, and records each.
type caller struct {
	*Generator
	Client  *clientv3.Client
	ctx     context.Context
	timeout time.Duration // of one attempt; 0 if the client has its own
	resends int           // further attempts at a write, under the identity of the first
	haste   time.Duration // if not 0, the first attempt is given up this soon
}

// perform runs one command, with the scenario's retries. Where the client has identities a
// write is resent under one; otherwise a retry is a new request, which may be applied as well.
func (g *Generator) perform(cli *clientv3.Client, j job) error {
	c := caller{Generator: g, Client: cli, ctx: context.Background(), timeout: g.Scenario.Timeout.Duration()}
	retries := g.Scenario.Retries
	if !g.Stock && j.command != "get" && j.command != "list" && j.command != "renew" && j.command != "hold" {
		c.resends, retries = retries, 0
	}
	if !g.Stock && j.command == "counter" {
		// Counters exist to test exactly-once, so they always ask again, and one in four hangs
		// up while its command is on its way.
		c.resends = max(c.resends, 1)
		if j.dice%4 == 0 {
			c.resends++
			c.haste = time.Duration(100+j.dice/4%2000) * time.Microsecond
		}
	}
	err := c.command(j)
	for ; err != nil && retries > 0; retries-- {
		g.retries.Add(1)
		err = c.command(j)
	}
	return err
}

func (c caller) command(j job) (err error) {
	switch j.command {
	case "put":
		_, err = c.put(j.key, 0)
	case "get":
		_, err = c.read(j.key, 1)
	case "list":
		_, err = c.read(j.key, min(listLength, checker.Key(c.Scenario.Keys)-j.key))
	case "cas":
		expect := c.known[j.key].Load()
		err = c.conditional(j.key, checker.Op{Kind: checker.Swap, Key: j.key, Modified: expect, Value: c.newID()})
	case "delete":
		err = c.delete(j.key)
	case "job":
		err = c.stepJobs()
	case "counter":
		err = c.increment(counterKeys + j.key%counters)
	case "lock":
		err = c.lock(j.key%locks, j.dice)
	case "renew":
		err = c.renew(&c.leases[c.nextLease.Add(1)%uint64(len(c.leases))])
	case "hold":
		err = c.renew(&c.leases[j.key])
	}
	return err
}

// attempt makes a request, and fills in o's times and outcome.
func (c caller) attempt(o *checker.Op, request func(context.Context) error) (err error) {
	ctx, identified := c.ctx, false
	o.Sent = c.now()
	for n := 0; n <= c.resends; n++ {
		hasty, once := n == 0 && c.haste > 0, request
		if hasty {
			once = hangingUpAfter(c.haste, request)
		} else if n > 0 {
			c.retries.Add(1)
		}
		err = within(ctx, c.timeout, once)
		outOfTime := errors.Is(err, context.DeadlineExceeded) || hasty && errors.Is(err, context.Canceled)
		if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
			ctx, identified = client.WithIdentity(c.ctx, unknown.Identity), true
		} else if !outOfTime {
			break
		}
	}
	o.Done = c.now()
	switch {
	case err == nil:
	case !c.Stock && !identified && o.Kind != checker.Renew && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, rpctypes.ErrTooManyRequests)):
		o.Outcome = checker.Refused // the native client says so, and the checker holds it to that
	default:
		o.Outcome = checker.Unknown
	}
	return err
}

// hangingUpAfter cancels a request. A deadline so near would have the client end it as "too many requests", like a real refusal.
func hangingUpAfter(wait time.Duration, request func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(wait, cancel).Stop()
		return request(ctx)
	}
}

func within(ctx context.Context, timeout time.Duration, request func(context.Context) error) error {
	if timeout == 0 {
		return request(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return request(ctx)
}

// remember keeps a key's latest mod revision, for the next comparison to expect.
func (c caller) remember(key checker.Key, modified int64) {
	if key < counterKeys {
		c.known[key].Store(modified)
	} else if key >= lockKeys && key < lockKeys+locks {
		lock := &c.locks[key-lockKeys]
		if old := lock.token.Swap(modified); old != 0 && old != modified {
			lock.former.Store(old)
		}
	}
}

// see records what the answer to o showed of the n keys from o.Key on.
func (c caller) see(o checker.Op, n checker.Key, kvs []*mvccpb.KeyValue) {
	for key := o.Key; key < o.Key+n; key++ {
		seen := checker.Op{Kind: checker.Get, Key: key, Sent: o.Sent, Done: o.Done, Revision: o.Revision}
		if len(kvs) > 0 {
			if number, ours := c.number(kvs[0].Key); ours && number == key {
				seen.Modified, seen.Version, seen.Value = kvs[0].ModRevision, kvs[0].Version, c.idOf(key, kvs[0])
				kvs = kvs[1:]
			}
		}
		c.remember(key, seen.Modified)
		c.Record(seen)
	}
	if len(kvs) > 0 {
		c.garbled("a read of %d keys from %s returned %s, out of place", n, c.name(o.Key), kvs[0].Key)
	}
}

func (c caller) read(from, n checker.Key) (resp *clientv3.GetResponse, err error) {
	var options []clientv3.OpOption
	if n > 1 {
		options = append(options, clientv3.WithRange(c.name(from+n)))
	}
	o := checker.Op{Key: from}
	if err := c.attempt(&o, func(ctx context.Context) error {
		resp, err = c.Client.Get(ctx, c.name(from), options...)
		return err
	}); err != nil {
		return nil, err
	}
	o.Revision = resp.Header.Revision
	c.see(o, n, resp.Kvs)
	return resp, nil
}

func (c caller) putOp(o checker.Op) clientv3.Op {
	return clientv3.OpPut(c.name(o.Key), c.value(o.Key, o.Value), clientv3.WithLease(clientv3.LeaseID(o.Lease)))
}

func (c caller) put(key checker.Key, lease int64) (revision int64, err error) {
	return c.putValue(key, c.newID(), lease)
}

func (c caller) putValue(key checker.Key, id uint64, lease int64) (revision int64, err error) {
	o := checker.Op{Kind: checker.Put, Key: key, Value: id, Lease: lease}
	put := c.putOp(o)
	err = c.attempt(&o, func(ctx context.Context) error {
		resp, err := c.Client.Do(ctx, put)
		if err == nil {
			o.Revision = resp.Put().Header.Revision
			c.remember(key, o.Revision)
		}
		return err
	})
	c.Record(o)
	return o.Revision, err
}

func (c caller) delete(key checker.Key) error {
	o := checker.Op{Kind: checker.Delete, Key: key}
	var resp *clientv3.DeleteResponse
	if err := c.attempt(&o, func(ctx context.Context) (err error) {
		resp, err = c.Client.Delete(ctx, c.name(key))
		return err
	}); err != nil {
		c.Record(o)
		return err
	}
	if o.Revision = resp.Header.Revision; resp.Deleted == 0 {
		c.see(o, 1, nil)
		return nil
	}
	c.remember(key, 0)
	c.Record(o)
	return nil
}

func (c caller) txn(o *checker.Op, when []clientv3.Cmp, then, otherwise []clientv3.Op) (resp *clientv3.TxnResponse, err error) {
	err = c.attempt(o, func(ctx context.Context) error {
		resp, err = c.Client.Txn(ctx).If(when...).Then(then...).Else(otherwise...).Commit()
		return err
	})
	if err == nil {
		o.Revision = resp.Header.Revision
	}
	return resp, err
}

// lastRead returns the keys from the read that ends a transaction.
func lastRead(resp *clientv3.TxnResponse) []*mvccpb.KeyValue {
	if len(resp.Responses) == 0 {
		return nil
	}
	return resp.Responses[len(resp.Responses)-1].GetResponseRange().GetKvs()
}

func (c caller) fill(from, to checker.Key) error {
	var puts []clientv3.Op
	var ids []uint64
	for key := from; key < to; key++ {
		ids = append(ids, c.newID())
		puts = append(puts, c.putOp(checker.Op{Key: key, Value: ids[key-from]}))
	}
	o := checker.Op{Kind: checker.Fill}
	_, err := c.txn(&o, nil, puts, nil)
	for o.Key = from; o.Key < to; o.Key++ {
		o.Value = ids[o.Key-from]
		c.remember(o.Key, o.Revision)
		c.Record(o)
	}
	return err
}

func (c caller) increment(key checker.Key) error {
	o := checker.Op{Kind: checker.Increment, Key: key, Value: c.newID()}
	resp, err := c.txn(&o, nil, []clientv3.Op{c.putOp(o), clientv3.OpGet(c.name(key))}, nil)
	if err == nil {
		if kvs := lastRead(resp); len(kvs) == 1 && c.idOf(key, kvs[0]) == o.Value {
			o.Version = kvs[0].Version
		} else {
			c.garbled("%v did not read its own write", &o)
		}
	}
	c.Record(o)
	return err
}

// conditional does the write o if guard was last written at o.Modified, and reads guard if not.
func (c caller) conditional(guard checker.Key, o checker.Op) error {
	name := c.name(guard)
	write := clientv3.OpDelete(name)
	if o.Kind != checker.Delete {
		write = c.putOp(o)
	}
	resp, err := c.txn(&o, []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(name), "=", o.Modified)},
		[]clientv3.Op{write}, []clientv3.Op{clientv3.OpGet(name)})
	if err != nil {
		c.Record(o)
		return err
	}
	if !resp.Succeeded {
		kvs := lastRead(resp)
		if len(kvs) == 0 && o.Modified == 0 || len(kvs) > 0 && kvs[0].ModRevision == o.Modified {
			c.garbled("%v was refused, although its comparison held", &o)
		}
		o.Key = guard
		c.see(o, 1, kvs)
		return nil
	}
	c.Record(o)
	switch o.Kind {
	case checker.Fenced:
		c.Record(checker.Op{Kind: checker.Guard, Key: guard, Sent: o.Sent, Done: o.Done, Revision: o.Revision, Modified: o.Modified})
	case checker.Delete:
		c.remember(guard, 0)
	default:
		c.remember(guard, o.Revision)
	}
	return nil
}

// lock takes one step in a lock's life. Its fencing token is the revision that acquired it.
func (c caller) lock(n checker.Key, dice uint32) error {
	token := c.locks[n].token.Load()
	o := checker.Op{Kind: checker.Fenced, Key: resourceKeys + n, Modified: token, Value: c.newID()}
	switch former := c.locks[n].former.Load(); {
	case token == 0:
		o.Kind, o.Key, o.Lease = checker.Swap, lockKeys+n, c.leases[int(dice/4)%len(c.leases)].Load()
	case dice%4 == 0:
		o.Kind, o.Key, o.Value = checker.Delete, lockKeys+n, 0
	case dice%4 == 1 && former != 0:
		o.Modified = former // a holder that does not know that it has lost the lock
	}
	return c.conditional(lockKeys+n, o)
}

func (c caller) grant(ttl int64) (id int64, err error) {
	o := checker.Op{Kind: checker.Renew}
	err = c.attempt(&o, func(ctx context.Context) error {
		resp, err := c.Client.Grant(ctx, ttl)
		if err == nil {
			o.Lease, o.TTL = int64(resp.ID), time.Duration(resp.TTL)*time.Second
		}
		return err
	})
	c.Record(o)
	return o.Lease, err
}

// renew renews a lease, and replaces it if it is gone.
func (c caller) renew(slot *atomic.Int64) error {
	o := checker.Op{Kind: checker.Renew, Lease: slot.Load()}
	err := c.attempt(&o, func(ctx context.Context) error {
		resp, err := c.Client.KeepAliveOnce(ctx, clientv3.LeaseID(o.Lease))
		if err == nil {
			o.TTL = time.Duration(resp.TTL) * time.Second
		}
		return err
	})
	if !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		c.Record(o)
		return err
	}
	o.Outcome = checker.Refused
	c.Record(o)
	fresh, err := c.grant(c.Scenario.LeaseTTL)
	if err == nil && slot.CompareAndSwap(o.Lease, fresh) {
		c.leasesLost.Add(1)
	}
	return err
}

// background returns a caller for traffic that is checked but not timed. Its requests outlive
// the load, so that the end of a run does not leave outcomes unknown.
func (g *Generator) background(n int) caller {
	return caller{Generator: g, Client: g.clients[n%len(g.clients)], ctx: context.Background(), timeout: g.Scenario.Timeout.Duration()}
}

// abandonLeases keeps a few short leases running out. Each gets a key, which is read until it is gone.
func (g *Generator) abandonLeases(ctx context.Context) {
	const holders, ttl, poll = 4, 3, 100 * time.Millisecond
	var wg sync.WaitGroup
	for holder := range holders {
		wg.Go(func() {
			key := witnessKeys + checker.Key(g.Part*holders+holder)
			sleep(ctx, time.Duration(holder)*ttl*time.Second/holders)
			for n := holder; sleep(ctx, poll); n++ {
				c := g.background(n)
				if resp, err := c.read(key, 1); err != nil || len(resp.Kvs) > 0 {
					continue
				}
				if lease, err := c.grant(ttl); err == nil {
					_, _ = c.put(key, lease) // the next read tells
				}
			}
		})
	}
	wg.Wait()
}
