package api

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// ReasonOverShare is why a replica or a relay refuses a watch for which it has no room. Another may have some.
const ReasonOverShare = "steadyhand: too many watchers for this client's share of --memory-budget"

// resumedMark is a field that etcd's WatchCreateRequest does not have, so whoever does not know it passes it over.
var resumedMark = protowire.AppendVarint(protowire.AppendTag(nil, 95, protowire.VarintType), 1)

// MarkResumed says that a request carries on a watch that was moved. Such a watch would not have noticed a client's
// Compact had it stayed, so it ends as compacted only if an event that it needs is gone.
func MarkResumed(r *pb.WatchCreateRequest) { r.ProtoReflect().SetUnknown(bytes.Clone(resumedMark)) }

// IsResumed reports whether MarkResumed has marked a request.
func IsResumed(r *pb.WatchCreateRequest) bool {
	return bytes.Equal(r.ProtoReflect().GetUnknown(), resumedMark)
}
