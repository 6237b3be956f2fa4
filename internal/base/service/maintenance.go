package service

import (
	"context"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// A Maintainer is a Backend that has the state itself, and a part in elections. Its methods
// block, and return gRPC status errors. Those that take a credential require root's, each time that they act.
type Maintainer interface {
	// FreshStatus is like Status, but no older than any answer that this replica has given. It needs
	// no quorum. If the replica's loop is stuck it soon gives up, and returns what Status would.
	FreshStatus(ctx context.Context) *Status
	// Snapshot writes a backup, at a pace that clients do not feel and no faster than w takes it.
	// The backup has every write that was acknowledged before the call. If no quorum confirms that, the call fails
	// with api.ErrStaleBackup, or with allowStale writes a backup that says so.
	Snapshot(ctx context.Context, credential []byte, allowStale bool, w io.Writer) error
	// MoveLeader has this replica, which must lead, hand over to the given member.
	MoveLeader(ctx context.Context, credential []byte, to uint64) error
}

// A LogSource is a Backend that has the log itself, and serves api.ArchiveService. Its methods are like a Maintainer's.
type LogSource interface {
	// SendLog follows the committed log until it fails. The entries' data is shared, and never changes.
	SendLog(ctx context.Context, credential []byte, req *api.LogRequest, send func(*api.LogPiece) error) error
	NoteArchive(ctx context.Context, credential []byte, report *api.ArchiveReport) (*api.ArchiveReportResponse, error)
}

// An Alarm is one of etcd's alarms.
type Alarm struct {
	Member uint64 // 0 when the cluster has raised it itself, on reaching its quota
	Type   pb.AlarmType
}
