package client

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
)

// clusterStub stands in for the gRPC stub beneath clientv3's Cluster. A change is a write like
// any other: it is retried and made once, even if it removes the replica that was asked.
type clusterStub struct {
	r     *router
	stock pb.ClusterClient
}

func (s clusterStub) MemberAdd(ctx context.Context, in *pb.MemberAddRequest, _ ...grpc.CallOption) (*pb.MemberAddResponse, error) {
	return command[pb.MemberAddResponse](ctx, s.r, api.Op_OP_MEMBER_ADD, write, in)
}

func (s clusterStub) MemberRemove(ctx context.Context, in *pb.MemberRemoveRequest, _ ...grpc.CallOption) (*pb.MemberRemoveResponse, error) {
	return command[pb.MemberRemoveResponse](ctx, s.r, api.Op_OP_MEMBER_REMOVE, write, in)
}

func (s clusterStub) MemberUpdate(ctx context.Context, in *pb.MemberUpdateRequest, _ ...grpc.CallOption) (*pb.MemberUpdateResponse, error) {
	return command[pb.MemberUpdateResponse](ctx, s.r, api.Op_OP_MEMBER_UPDATE, write, in)
}

func (s clusterStub) MemberPromote(ctx context.Context, in *pb.MemberPromoteRequest, _ ...grpc.CallOption) (*pb.MemberPromoteResponse, error) {
	return command[pb.MemberPromoteResponse](ctx, s.r, api.Op_OP_MEMBER_PROMOTE, write, in)
}

// MemberList leaves a serializable request to gRPC, where even a replica that is cut off answers it.
func (s clusterStub) MemberList(ctx context.Context, in *pb.MemberListRequest, opts ...grpc.CallOption) (*pb.MemberListResponse, error) {
	if !in.Linearizable {
		return s.stock.MemberList(ctx, in, opts...)
	}
	return command[pb.MemberListResponse](ctx, s.r, api.Op_OP_MEMBER_LIST, read, in)
}
