package client

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
)

// The functions in this file need a client from New, which must be root's if authentication is on.

// SetQuota limits a prefix or a user. It replaces all the limits of any quota that the same prefix or user has.
func SetQuota(ctx context.Context, cli *clientv3.Client, quota *api.Quota) error {
	_, err := ownCommand[quotaList](ctx, cli, api.Op_OP_QUOTA_SET, write, quota)
	return err
}

// RemoveQuota removes the quota of a prefix or a user. It ignores the other fields, and fails with codes.NotFound if there is none.
func RemoveQuota(ctx context.Context, cli *clientv3.Client, quota *api.Quota) error {
	_, err := ownCommand[quotaList](ctx, cli, api.Op_OP_QUOTA_REMOVE, write, quota)
	return err
}

// Quotas returns every quota, and how much of it is used. It is a linearizable read.
func Quotas(ctx context.Context, cli *clientv3.Client) (*api.QuotaList, error) {
	out, err := ownCommand[quotaList](ctx, cli, api.Op_OP_QUOTA_LIST, read, new(emptypb.Empty))
	if err != nil {
		return nil, err
	}
	return &out.QuotaList, nil
}

// LargestPrefixes has one replica go through all of its keys, in the background, and say which prefixes hold most.
func LargestPrefixes(ctx context.Context, cli *clientv3.Client) (*api.LargestPrefixes, error) {
	out, err := ownCommand[largestPrefixes](ctx, cli, api.Op_OP_LARGEST_PREFIXES, read, new(emptypb.Empty))
	if err != nil {
		return nil, err
	}
	return &out.LargestPrefixes, nil
}

type (
	quotaList       struct{ api.QuotaList }
	largestPrefixes struct{ api.LargestPrefixes }
)

func (*quotaList) GetHeader() *pb.ResponseHeader       { return nil }
func (*largestPrefixes) GetHeader() *pb.ResponseHeader { return nil }
