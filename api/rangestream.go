package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// CheckRangeStream refuses, in etcd's words, the requests that etcd refuses.
// RangeStream is not a command of its own: it is served as one or more ranges.
func CheckRangeStream(r *pb.RangeRequest) error {
	if len(r.Key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	if pb.RangeRequest_SortTarget_name[int32(r.SortTarget)] == "" || pb.RangeRequest_SortOrder_name[int32(r.SortOrder)] == "" {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	// etcd accepts any target without an order, which means ascending.
	if r.SortOrder == pb.RangeRequest_DESCEND || r.SortOrder == pb.RangeRequest_ASCEND && r.SortTarget != pb.RangeRequest_KEY {
		return status.Error(codes.Unimplemented, "RangeStream does not support custom sort orders")
	}
	if r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0 {
		return status.Error(codes.Unimplemented, "RangeStream does not support revision filters")
	}
	return nil
}
