package api

import (
	"bytes"
	"math"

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

// floorField is another such field.
const floorField = 96

// SetFloor says that "now", for a watch from now, is no earlier than a revision which its client may have been shown. A replica that
// has yet to reach that revision sends no event up to it. Its answer to the creation still has its own revision.
func SetFloor(r *pb.WatchCreateRequest, revision int64) {
	r.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, floorField, protowire.VarintType), uint64(revision)))
}

// FloorOf returns what SetFloor has given a watch from now, or zero.
func FloorOf(r *pb.WatchCreateRequest) int64 {
	unknown := r.ProtoReflect().GetUnknown()
	number, kind, n := protowire.ConsumeTag(unknown)
	if n < 0 || number != floorField || kind != protowire.VarintType || r.StartRevision != 0 {
		return 0
	}
	if revision, _ := protowire.ConsumeVarint(unknown[n:]); revision < math.MaxInt64 {
		return int64(revision)
	}
	return 0
}

// linearizableMark is another such field.
var linearizableMark = protowire.AppendVarint(protowire.AppendTag(nil, 100, protowire.VarintType), 1)

// MarkLinearizable says that "now", for a watch from now, is that of a linearizable read. The replica creates the watch once it has
// applied all that was committed before the request came. If it cannot reach a quorum, it ends the stream with ErrNotServing.
func MarkLinearizable(r *pb.WatchCreateRequest) {
	r.ProtoReflect().SetUnknown(bytes.Clone(linearizableMark))
}

// IsLinearizable reports whether MarkLinearizable has marked a request.
func IsLinearizable(r *pb.WatchCreateRequest) bool {
	return bytes.Equal(r.ProtoReflect().GetUnknown(), linearizableMark)
}

// IsResumed reports whether MarkResumed has marked a request.
func IsResumed(r *pb.WatchCreateRequest) bool {
	return bytes.Equal(r.ProtoReflect().GetUnknown(), resumedMark)
}

// clientField is a field that etcd's WatchRequest does not have.
const clientField = 270

// SetWatchClient says whom a relay creates a watch for, as Request.RelayedFor does for a call.
func SetWatchClient(r *pb.WatchRequest, client []byte) {
	if len(client) > 0 {
		r.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, clientField, protowire.BytesType), client))
	}
}

// WatchClientOf returns what SetWatchClient has given a request. It is its sender's word, and proves nothing.
func WatchClientOf(r *pb.WatchRequest) []byte {
	client, _ := bytesField(r.ProtoReflect().GetUnknown(), clientField)
	return client
}

// WholeStream is the watch ID of a response that concerns no one watcher: a refusal, or the answer to a progress request.
const WholeStream = -1
