package attack

import (
	"context"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// This file has a team that shares the cluster, and takes all that it is let.

var teamQuotas = []*api.Quota{
	{Prefix: allKeys, Bytes: 64 << 20, Keys: 100_000},
	{User: []byte(writer), Rate: 500, Leases: 1000},
}

// withoutGrowth leaves what others can still do in a full store. Once the attack has begun, the load makes no key without a lease.
func withoutGrowth(load *scenario.Scenario) {
	load.Mix = map[string]float64{"get": 30, "put": 20, "cas": 15, "renew": 15, "lock": 20}
	load.StoreAllKeys = true
}

func setQuotas(ctx context.Context, endpoint string, quotas []*api.Quota) error {
	cli, err := client.New(clientv3.Config{Endpoints: []string{endpoint}, Username: string(root), Password: string(root), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer cli.Close()
	for _, q := range quotas {
		if err := client.SetQuota(ctx, cli, q); err != nil {
			return err
		}
	}
	return nil
}

// takeAll writes new keys of every size up to 64 KiB, lists them, and grants leases with small keys, none of which it gives back.
func takeAll(ctx context.Context, a *attacker) {
	const callers, keysAPage, leaseSeconds = 128, 10, 3600
	kv, leases, value := pb.NewKVClient(a.conn), pb.NewLeaseClient(a.conn), make([]byte, 64<<10)
	ctx = a.as(ctx, writer)
	repeat(ctx, callers, func() {
		_, err := kv.Put(ctx, &pb.PutRequest{Key: key(rand.Int()), Value: value[:len(value)>>rand.N(17)]})
		a.note(err)
		_, err = kv.Range(ctx, &pb.RangeRequest{Key: allKeys, RangeEnd: afterAllKeys, Limit: keysAPage})
		a.note(err)
		lease, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: leaseSeconds})
		if a.note(err); err == nil {
			_, err = kv.Put(ctx, &pb.PutRequest{Key: key(rand.Int()), Lease: lease.ID})
			a.note(err)
		}
	})
}

// fillAndTakeAll begins with the largest values that still fit.
func fillAndTakeAll(ctx context.Context, a *attacker) {
	for value := make([]byte, largeValueBytes); len(value) > 0 && ctx.Err() == nil; {
		if a.txn(ctx, txnOf(1, func(int) *pb.RequestOp { return put(&pb.PutRequest{Key: key(rand.Int()), Value: value}) })) != nil {
			value = value[:len(value)/2]
		}
	}
	takeAll(ctx, a)
}
