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

// These are fields of RangeRequest that etcd does not have, so no client of etcd's sets them. See MarkFirstPage and MarkLaterPage.
const (
	LaterPageField = 50_000
	FirstPageField = 50_001
)

// MarkFirstPage marks a range with a limit as the first page of a stream. Its caller promises to go by "more", and so may be
// given fewer keys than the limit if their values are large. An unmarked range gets all that it asks for, or an error.
func MarkFirstPage(r *pb.RangeRequest) { mark(r, FirstPageField) }

// MarkLaterPage is like MarkFirstPage, and the response need not have the right count either.
// At a past revision, counting means visiting every key that is left, for each page.
func MarkLaterPage(r *pb.RangeRequest) { mark(r, LaterPageField) }

func mark(r *pb.RangeRequest, field protowire.Number) {
	r.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), 1))
}

// FirstChunkKeys is how many keys the first chunk of a RangeStream has.
const FirstChunkKeys = 10

// ChunkBytes is the size that later chunks aim for, judging by the keys in the one before. It is half of the default limit on a request.
const ChunkBytes = 768 << 10
