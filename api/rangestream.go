package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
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

// OmitCountField is a field of RangeRequest that etcd does not have. See OmitCount.
const OmitCountField = 50_000

// OmitCount marks a request for a later page of a range, whose response need not have the right
// count. At a past revision, counting means visiting every key that is left, for each page.
func OmitCount(r *pb.RangeRequest) {
	r.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, OmitCountField, protowire.VarintType), 1))
}
