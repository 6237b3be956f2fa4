package load

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
)

// asClient returns as much of etcd's client as a scenario's commands use.
func (b *bareClient) asClient() *clientv3.Client {
	return &clientv3.Client{KV: clientv3.NewKVFromKVClient(bareKV{b: b}, nil), Lease: bareLease{b: b}}
}

type bareKV struct {
	pb.KVClient // nil
	b           *bareClient
}

func (k bareKV) Range(_ context.Context, in *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	out := new(pb.RangeResponse)
	return out, k.b.exchange(api.Op_OP_RANGE, in, out)
}

func (k bareKV) Put(_ context.Context, in *pb.PutRequest, _ ...grpc.CallOption) (*pb.PutResponse, error) {
	out := new(pb.PutResponse)
	return out, k.b.exchange(api.Op_OP_PUT, in, out)
}

func (k bareKV) DeleteRange(_ context.Context, in *pb.DeleteRangeRequest, _ ...grpc.CallOption) (*pb.DeleteRangeResponse, error) {
	out := new(pb.DeleteRangeResponse)
	return out, k.b.exchange(api.Op_OP_DELETE_RANGE, in, out)
}

func (k bareKV) Txn(_ context.Context, in *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	out := new(pb.TxnResponse)
	return out, k.b.exchange(api.Op_OP_TXN, in, out)
}

type bareLease struct {
	clientv3.Lease // nil
	b              *bareClient
}

func (l bareLease) Grant(_ context.Context, ttl int64) (*clientv3.LeaseGrantResponse, error) {
	var out pb.LeaseGrantResponse
	err := l.b.exchange(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: ttl}, &out)
	return &clientv3.LeaseGrantResponse{ID: clientv3.LeaseID(out.ID), TTL: out.TTL}, err
}

func (l bareLease) KeepAliveOnce(_ context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	var out pb.LeaseKeepAliveResponse
	err := l.b.exchange(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: int64(id)}, &out)
	if err == nil && out.TTL <= 0 {
		err = rpctypes.ErrLeaseNotFound
	}
	return &clientv3.LeaseKeepAliveResponse{ID: id, TTL: out.TTL}, err
}
