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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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

	refused error // of the keys that could not be looked for
}

// PlanPutBack looks which of the keys the cluster has now.
func PlanPutBack(ctx context.Context, cluster clientv3.KV, kvs []*mvccpb.KeyValue) (p PutBack, err error) {
	counts := make([]*int64, len(kvs))
	p.refused, err = forEach(ctx, kvs, func(ctx context.Context, i int, key string) error {
		resp, err := cluster.Get(ctx, key, clientv3.WithCountOnly())
		if err == nil {
			counts[i] = &resp.Count
		}
		return err
	})
	for i, kv := range kvs {
		switch {
		case counts[i] == nil:
		case *counts[i] > 0:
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
// Its error names every key that the cluster has refused.
func (p PutBack) Do(ctx context.Context, cluster clientv3.KV) (created int, _ error) {
	var count atomic.Int64
	refused, err := forEach(ctx, p.Missing, func(ctx context.Context, i int, key string) error {
		absent := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
		resp, err := cluster.Txn(ctx).If(absent).Then(clientv3.OpPut(key, string(p.Missing[i].Value))).Commit()
		if err == nil && resp.Succeeded {
			count.Add(1)
		}
		return err
	})
	return int(count.Load()), errors.Join(p.refused, refused, err)
}

// forEach goes on past the keys that the cluster refuses, since those would stop every run at the same place.
// It stops at any other failure. Each call has a minute, which outlasts any election.
func forEach(ctx context.Context, kvs []*mvccpb.KeyValue, call func(ctx context.Context, i int, key string) error) (refused, failure error) {
	refusals := make([]error, len(kvs))
	calls, running := errgroup.WithContext(ctx)
	calls.SetLimit(keysAtOnce)
	for i := 0; i < len(kvs) && running.Err() == nil; i++ {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(running, time.Minute)
			defer cancel()
			err := call(ctx, i, string(kvs[i].Key))
			if err == nil {
				return nil
			}
			named := fmt.Errorf("key %.100q: %w", kvs[i].Key, err)
			if refusesKey(err) {
				refusals[i], named = named, nil
			}
			return named
		})
	}
	failure = cmp.Or(calls.Wait(), ctx.Err())
	return errors.Join(refusals...), failure
}

// refusesKey reports whether a call failed for its key's size, quota or permissions, so that another key's may succeed.
func refusesKey(err error) bool {
	code := status.Code(err)
	if etcdErr, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdErr.Code()
	}
	return errors.Is(err, rpctypes.ErrRequestTooLarge) || code == codes.ResourceExhausted || code == codes.PermissionDenied
}
