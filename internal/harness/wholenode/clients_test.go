package wholenode

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// The keys, by their numbers. Watches cover the registers and the counters.
const (
	registers     checker.Key = 0  // put and swapped
	counters      checker.Key = 12 // incremented
	deletable     checker.Key = 16 // put and deleted
	resources     checker.Key = 20 // written under a lock
	keptKeys      checker.Key = 24 // one for each client, with the lease that it keeps alive
	abandonedKeys checker.Key = 40 // one for each client, with a lease that it renews a few times
	endOfKeys     checker.Key = 56
)

// callTimeout is twice the 5 s in which a slow minority must be left behind.
const callTimeout = 10 * time.Second

// A clientKind is a library and its endpoints.
type clientKind struct {
	name      string
	native    bool
	endpoints func(*cluster) []*machine
}

func allReplicas(c *cluster) []*machine { return c.replicas }
func allRelays(c *cluster) []*machine   { return c.relays }

// A stock client with one replica depends on that replica's forwarding.
var clientKinds = []clientKind{
	{"native-a", true, allReplicas},
	{"native-b", true, allReplicas},
	{"native-relays", true, allRelays},
	{"stock", false, allReplicas},
	{"stock-relays", false, allRelays},
	{"stock-replica1", false, func(c *cluster) []*machine { return c.replicas[:1] }},
	{"stock-replica2", false, func(c *cluster) []*machine { return c.replicas[1:2] }},
	{"stock-relay1", false, func(c *cluster) []*machine { return slices.Concat(c.sidecars, c.relays)[:1] }},
}

// A user makes calls through one client, and records each. It is safe for concurrent use.
type user struct {
	*load
	clientKind
	index int
	cli   *clientv3.Client
}

// connect returns a client on a host of its own. It logs in if it is given a user's name.
func (c *cluster) connect(index int, kind clientKind, userName string) *clientv3.Client {
	sockets := c.network.Start(clientHost(index), 0)
	cfg := clientv3.Config{
		Context: dial.WithFunc(context.Background(), sockets.Dial), Endpoints: clientURLs(kind.endpoints(c)),
		TLS: c.clientTLS, Username: userName, Password: userName, Logger: zap.NewNop(),
		// Without these, etcd's client never finds out that a machine has lost power.
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 2 * time.Second,
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(sockets.Dial)},
	}
	if kind.native {
		return must(client.New(cfg))
	}
	return must(clientv3.New(cfg))
}

// addUsers turns authentication on, and returns a user for each client. The first is root.
func (c *cluster) addUsers() []string {
	names := []string{"root"}
	for _, kind := range clientKinds[1:] {
		names = append(names, kind.name)
	}
	ctx, admin := context.Background(), c.connect(len(clientKinds), clientKind{endpoints: allReplicas}, "")
	defer admin.Close()
	must(admin.RoleAdd(ctx, "worker"))
	must(admin.RoleGrantPermission(ctx, "worker", "k", "m", clientv3.PermissionType(clientv3.PermReadWrite))) // The keys and the locks.
	for _, name := range names {
		must(admin.UserAdd(ctx, name, name))
		must(admin.UserGrantRole(ctx, name, "worker"))
	}
	must(admin.UserGrantRole(ctx, "root", "root"))
	must(admin.AuthEnable(ctx))
	time.Sleep(time.Second) // The relays hear of it.
	return names
}

func keyName(k checker.Key) string { return fmt.Sprintf("k/%02d", k) }

func keyNumber(name []byte) checker.Key {
	n, _ := strconv.Atoi(strings.TrimPrefix(string(name), "k/")) // Only these keys are ever read.
	return checker.Key(n)
}

// valueOf pads a few values beyond a segment of the network, and beyond the size at which writes count as large.
func valueOf(id uint64) string {
	text, size := fmt.Sprintf("%d;", id), 100
	if id%200 == 0 {
		size = 80 << 10
	}
	return strings.Repeat(text, size/len(text))
}

func (u *user) idOf(kv *mvccpb.KeyValue) uint64 {
	text, _, _ := strings.Cut(string(kv.Value), ";")
	id, _ := strconv.ParseUint(text, 10, 64)
	if string(kv.Value) != valueOf(id) {
		u.failf("%s read a value of %s that nobody wrote: %.40q", u.name, kv.Key, kv.Value)
	}
	return id
}

// attempt makes a call, and fills in o's times and outcome. Steadyhand's client hangs up on some writes while
// they are on their way, and asks again under the same identity.
func (u *user) attempt(o *checker.Op, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	o.Sent, o.Note = u.now(), u.name
	var err error
	identified := false
	if u.native && o.Value != 0 && rand.N(10) == 0 {
		hasty, hangUp := context.WithCancel(ctx)
		defer time.AfterFunc(rand.N(3*ms), hangUp).Stop()
		err = call(hasty)
		hangUp()
		if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
			u.count("writes settled by identity")
			identified, err = true, call(client.WithIdentity(ctx, unknown.Identity))
		} else if errors.Is(err, context.Canceled) {
			err = call(ctx)
		}
	} else {
		err = call(ctx)
	}
	if o.Done = u.now(); err == nil || errors.Is(err, rpctypes.ErrLeaseNotFound) {
		if err != nil {
			o.Outcome = checker.Refused
		}
		return err
	}
	u.logf("%s: a %v sent at %.3f failed: %v", u.name, o.Kind, o.Sent.Seconds(), err)
	if u.native && u.mild {
		u.failf("%s: a %v sent at %.3f failed, although a majority was sound: %v", u.name, o.Kind, o.Sent.Seconds(), err)
	}
	o.Outcome = checker.Unknown
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); u.native && !unknown && !identified && o.Kind != checker.Renew {
		o.Outcome = checker.Refused // The client says so, and the checker holds it to that.
	}
	return err
}

// see records what the answer to o showed of the keys from o.Key to end.
func (u *user) see(o checker.Op, end checker.Key, kvs []*mvccpb.KeyValue) {
	for key := o.Key; key < end; key++ {
		seen := checker.Op{Kind: checker.Get, Key: key, Sent: o.Sent, Done: o.Done, Revision: o.Revision, Note: u.name}
		if len(kvs) > 0 && keyNumber(kvs[0].Key) == key {
			seen.Modified, seen.Version, seen.Value = kvs[0].ModRevision, kvs[0].Version, u.idOf(kvs[0])
			kvs = kvs[1:]
		}
		u.modified[key].Store(seen.Modified)
		u.record(seen)
	}
	if len(kvs) > 0 {
		u.failf("%s read %s out of place", u.name, kvs[0].Key)
	}
}

func (u *user) read(from, end checker.Key, options ...clientv3.OpOption) (resp *clientv3.GetResponse, err error) {
	if end > from+1 {
		options = append(options, clientv3.WithRange(keyName(end)))
	}
	o := checker.Op{Kind: checker.Get, Key: from}
	if err := u.attempt(&o, func(ctx context.Context) error {
		resp, err = u.cli.Get(ctx, keyName(from), options...)
		return err
	}); err != nil {
		return nil, err
	}
	if clientv3.OpGet("", options...).IsSerializable() {
		o.Sent = 0 // It may be from any earlier time, but must agree with the revision that it names.
	}
	o.Revision = resp.Header.Revision
	u.see(o, end, resp.Kvs)
	return resp, nil
}

func putOp(o checker.Op) clientv3.Op {
	return clientv3.OpPut(keyName(o.Key), valueOf(o.Value), clientv3.WithLease(clientv3.LeaseID(o.Lease)))
}

func (u *user) put(key checker.Key, lease clientv3.LeaseID) (revision int64, err error) {
	o := checker.Op{Kind: checker.Put, Key: key, Value: u.lastID.Add(1), Lease: int64(lease)}
	err = u.attempt(&o, func(ctx context.Context) error {
		resp, err := u.cli.Do(ctx, putOp(o))
		if err == nil {
			o.Revision = resp.Put().Header.Revision
			u.modified[key].Store(o.Revision)
		}
		return err
	})
	u.record(o)
	return o.Revision, err
}

func (u *user) delete(key checker.Key) {
	o := checker.Op{Kind: checker.Delete, Key: key}
	var resp *clientv3.DeleteResponse
	if u.attempt(&o, func(ctx context.Context) (err error) {
		resp, err = u.cli.Delete(ctx, keyName(key))
		return err
	}) == nil {
		if o.Revision = resp.Header.Revision; resp.Deleted == 0 {
			u.see(o, key+1, nil)
			return
		}
	}
	u.record(o)
}

// txn puts o if the conditions hold. Either way it then makes a read, whose keys it returns.
func (u *user) txn(o *checker.Op, read clientv3.Op, conditions ...clientv3.Cmp) (succeeded bool, kvs []*mvccpb.KeyValue, err error) {
	o.Value = u.lastID.Add(1)
	err = u.attempt(o, func(ctx context.Context) error {
		resp, err := u.cli.Txn(ctx).If(conditions...).Then(putOp(*o), read).Else(read).Commit()
		if err == nil {
			o.Revision, succeeded = resp.Header.Revision, resp.Succeeded
			kvs = resp.Responses[len(resp.Responses)-1].GetResponseRange().Kvs
		}
		return err
	})
	return succeeded, kvs, err
}

func (u *user) swap(key checker.Key) {
	name := keyName(key)
	o := checker.Op{Kind: checker.Swap, Key: key, Modified: u.modified[key].Load()}
	succeeded, kvs, err := u.txn(&o, clientv3.OpGet(name), clientv3.Compare(clientv3.ModRevision(name), "=", o.Modified))
	if err != nil || succeeded {
		u.record(o)
	}
	if err != nil {
		return
	}
	if u.see(o, key+1, kvs); !succeeded && len(kvs) > 0 && kvs[0].ModRevision == o.Modified {
		u.failf("%s: %v was refused, although its comparison held", u.name, &o)
	}
}

// increment lets the checker compare a key's version with the number of times that it was asked to change.
func (u *user) increment(key checker.Key) {
	o := checker.Op{Kind: checker.Increment, Key: key}
	switch _, kvs, err := u.txn(&o, clientv3.OpGet(keyName(key))); {
	case err != nil:
	case len(kvs) == 1 && u.idOf(kvs[0]) == o.Value:
		o.Version = kvs[0].Version
	default:
		u.failf("%s: %v did not read its own write", u.name, &o)
	}
	u.record(o)
}

// grant returns no lease if it fails.
func (u *user) grant(ttl time.Duration) clientv3.LeaseID {
	o := checker.Op{Kind: checker.Renew}
	_ = u.attempt(&o, func(ctx context.Context) error {
		resp, err := u.cli.Grant(ctx, int64(ttl.Seconds()))
		if err == nil {
			o.Lease, o.TTL = int64(resp.ID), time.Duration(resp.TTL)*time.Second
		}
		return err
	})
	u.record(o)
	return clientv3.LeaseID(o.Lease)
}

func (u *user) renew(lease clientv3.LeaseID) {
	o := checker.Op{Kind: checker.Renew, Lease: int64(lease)}
	_ = u.attempt(&o, func(ctx context.Context) error {
		resp, err := u.cli.KeepAliveOnce(ctx, lease)
		if err == nil {
			o.TTL = time.Duration(resp.TTL) * time.Second
		}
		return err
	})
	u.record(o)
}
