package api

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// AllowStaleKey is the gRPC metadata key by which a caller of etcd's Snapshot accepts a backup that may lack
// acknowledged writes. Its value must be "true".
const AllowStaleKey = "steadyhand-allow-stale"

// ErrStaleBackup refuses a backup that could be stale, to a caller that has not accepted one.
// Its code is not Unavailable, on which etcd's Go client would repeat the call for ever.
var ErrStaleBackup = status.Error(codes.FailedPrecondition, "steadyhand: no quorum confirms that this replica is up to date, "+
	"so a backup could lack acknowledged writes; ask another, or take what it has with steadyhand snapshot save --allow-stale")
