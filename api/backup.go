package api

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// AllowStaleKey is the gRPC metadata key by which a caller of etcd's Snapshot accepts a backup that may lack
// acknowledged writes. With Authenticate, it stands for AuthenticateExtension.AllowStale. Its value must be "true".
const AllowStaleKey = "steadyhand-allow-stale"

// AllowStaleLogin returns a copy of an encoded AuthenticateRequest, with AuthenticateExtension.AllowStale set.
func AllowStaleLogin(request []byte) []byte {
	extension, _ := proto.Marshal(&AuthenticateExtension{AllowStale: true}) // It has no text that could be invalid.
	return slices.Concat(request, extension)
}

// ErrStaleBackup refuses a backup that could be stale, to a caller that has not accepted one.
// Its code is not Unavailable, on which etcd's Go client would repeat the call for ever.
var ErrStaleBackup = status.Error(codes.FailedPrecondition, "steadyhand: no quorum confirms that this replica is up to date, "+
	"so a backup could lack acknowledged writes; ask another, or take what it has with steadyhand snapshot save --allow-stale")
