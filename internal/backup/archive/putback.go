package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// This file takes some keys from a restored state back to a running cluster.

// keysAtOnce is how many are read in one page, or are on their way to the cluster. A page of the largest values is 1 GiB.
const keysAtOnce = 32

// KeysUnder returns the keys with a prefix, from a store that no replica runs. It removes the store's users.
func KeysUnder(st *store.Store, prefix string) (kvs []*mvccpb.KeyValue, _ error) {
	st.SetAuth(nil)
	all := clientv3.OpGet(prefix, clientv3.WithPrefix())
	req := &pb.RangeRequest{Key: all.KeyBytes(), RangeEnd: all.RangeBytes(), Limit: keysAtOnce}
	for {
		body, err := proto.Marshal(req)
		if err != nil {
			return nil, err
		}
		var result store.Result
		for reading, done := st.Read(api.Op_OP_RANGE, body), false; !done; {
			result, done = reading.Step(math.MaxInt32)
		}
		var page pb.RangeResponse
		if result.Err != nil {
			return nil, result.Err
		} else if err := proto.Unmarshal(result.Body, &page); err != nil {
			return nil, err
		}
		if kvs = append(kvs, page.Kvs...); !page.More {
			return kvs, nil
		}
		req.Key = []byte(string(kvs[len(kvs)-1].Key) + "\x00")
	}
}

// A PutBack sorts archived keys by what is to become of them.
type PutBack struct {
	Missing []*mvccpb.KeyValue
	// Leased are missing too, but stay so. Without its lease, a dead worker's lock would return for good.
	Leased  []*mvccpb.KeyValue
	Present int
}

// PlanPutBack looks which of the keys the cluster has now.
func PlanPutBack(ctx context.Context, cluster clientv3.KV, kvs []*mvccpb.KeyValue) (p PutBack, _ error) {
	present := make([]bool, len(kvs))
	err := forEach(ctx, kvs, func(ctx context.Context, i int, key string) error {
		resp, err := cluster.Get(ctx, key, clientv3.WithCountOnly())
		present[i] = err == nil && resp.Count > 0
		return err
	})
	for i, kv := range kvs {
		switch {
		case present[i]:
			p.Present++
		case kv.Lease != 0:
			p.Leased = append(p.Leased, kv)
		default:
			p.Missing = append(p.Missing, kv)
		}
	}
	return p, err
}

// Do creates each missing key, in a transaction that requires it to be absent still. So it can be run again after a failure.
// It goes on past a key that is too large for such a transaction, since that would stop every run at the same place.
func (p PutBack) Do(ctx context.Context, cluster clientv3.KV) (created int, _ error) {
	var count atomic.Int64
	tooLarge := make([]error, len(p.Missing))
	err := forEach(ctx, p.Missing, func(ctx context.Context, i int, key string) error {
		absent := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
		resp, err := cluster.Txn(ctx).If(absent).Then(clientv3.OpPut(key, string(p.Missing[i].Value))).Commit()
		if err == nil && resp.Succeeded {
			count.Add(1)
		} else if errors.Is(err, rpctypes.ErrRequestTooLarge) {
			tooLarge[i], err = fmt.Errorf("key %.100q: %w", key, err), nil
		}
		return err
	})
	return int(count.Load()), errors.Join(append(tooLarge, err)...)
}

// forEach stops at the first failure. Each call has a minute, which outlasts any election.
func forEach(ctx context.Context, kvs []*mvccpb.KeyValue, call func(ctx context.Context, i int, key string) error) error {
	calls, running := errgroup.WithContext(ctx)
	calls.SetLimit(keysAtOnce)
	for i := 0; i < len(kvs) && running.Err() == nil; i++ {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(running, time.Minute)
			defer cancel()
			if err := call(ctx, i, string(kvs[i].Key)); err != nil {
				return fmt.Errorf("key %.100q: %w", kvs[i].Key, err)
			}
			return nil
		})
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}
