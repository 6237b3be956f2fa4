package client

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// AddStandby adds a member that has no vote until a voter is slow or silent. To etcd's API it is a learner.
// The client must be from New, and be root's if authentication is on.
func AddStandby(ctx context.Context, cli *clientv3.Client, peerURLs []string) (*clientv3.MemberAddResponse, error) {
	out, err := ownCommand[pb.MemberAddResponse](ctx, cli, api.Op_OP_STANDBY_ADD, write, &pb.MemberAddRequest{PeerURLs: peerURLs})
	return (*clientv3.MemberAddResponse)(out), err
}

// ListMembers is a linearizable MemberList that also says which learners are standbys, and each member's zone. The client must be from New.
func ListMembers(ctx context.Context, cli *clientv3.Client) ([]*pb.Member, *api.Standbys, error) {
	extension, in := &api.MemberListExtension{Standbys: new(api.Standbys)}, &pb.MemberListRequest{Linearizable: true}
	asked, _ := proto.Marshal(extension) // it cannot fail
	in.ProtoReflect().SetUnknown(asked)
	out, err := ownCommand[pb.MemberListResponse](ctx, cli, api.Op_OP_MEMBER_LIST, read, in)
	if err != nil {
		return nil, nil, err
	}
	err = proto.Unmarshal(out.ProtoReflect().GetUnknown(), extension)
	return out.Members, extension.Standbys, err
}

// RemoveMember removes a member as ListMembers has described it. That is refused if the member has since gained or lost its vote,
// as it may in a swap. The client must be from New, and be root's if authentication is on.
func RemoveMember(ctx context.Context, cli *clientv3.Client, seen *pb.Member) (*clientv3.MemberRemoveResponse, error) {
	in := &pb.MemberRemoveRequest{ID: seen.ID}
	role, _ := proto.Marshal(&api.MemberRemoveExtension{Votes: new(!seen.IsLearner)}) // it cannot fail
	in.ProtoReflect().SetUnknown(role)
	out, err := ownCommand[pb.MemberRemoveResponse](ctx, cli, api.Op_OP_MEMBER_REMOVE, write, in)
	return (*clientv3.MemberRemoveResponse)(out), err
}

// Swap changes the settings for swaps and the leader's zone, or begins to give a voter's vote to a standby, or both. It returns the record of
// swaps, in which one that it has begun is the last. ListMembers shows how that ends.
// The client must be from New, and be root's if authentication is on.
func Swap(ctx context.Context, cli *clientv3.Client, request *api.SwapRequest) (*api.Swaps, error) {
	out, err := ownCommand[swapResponse](ctx, cli, api.Op_OP_SWAP, write, request)
	if err != nil {
		return nil, err
	}
	return out.Swaps, nil
}

type swapResponse struct{ api.SwapResponse }

func (*swapResponse) GetHeader() *pb.ResponseHeader { return nil }
