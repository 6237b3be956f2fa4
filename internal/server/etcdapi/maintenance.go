package etcdapi

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// blobBytes is the most of a backup that one message holds.
const blobBytes = 512 << 10

var (
	errNotAReplica = status.Error(codes.FailedPrecondition, "steadyhand: only a replica can do this; call one directly")
	errNoDowngrade = status.Error(codes.Unimplemented,
		"steadyhand: there is no downgrade; to go back to an older version, restore a backup that it made")
)

func describeAlarms(st *service.Status) (lines []string) {
	for _, a := range st.Alarms {
		lines = append(lines, (&pb.AlarmMember{MemberID: a.Member, Alarm: a.Type}).String())
	}
	return lines
}

func (g *generation) downgrade(*pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	return nil, errNoDowngrade
}

func (g *generation) moveLeader(ctx context.Context, req *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	m, ok := g.backend.(service.Maintainer)
	if !ok {
		return nil, errNotAReplica
	}
	err := m.MoveLeader(ctx, g.credentialOf(ctx), req.TargetID)
	st := m.FreshStatus(ctx)
	return &pb.MoveLeaderResponse{Header: header(st, st.Revision)}, err
}

func (g *generation) snapshot(stream grpc.ServerStream) error {
	if err := stream.RecvMsg(new(pb.SnapshotRequest)); err != nil {
		return err
	}
	m, ok := g.backend.(service.Maintainer)
	if !ok {
		return errNotAReplica
	}
	st, _ := g.backend.Status()
	out := &blobWriter{stream: stream, remaining: st.StateBytes}
	ctx := stream.Context()
	allowStale := allowsStale(ctx)
	err := m.Snapshot(ctx, g.credentialOf(ctx), allowStale, out)
	if err == nil {
		return stream.SendMsg(&pb.SnapshotResponse{Version: StorageVersion})
	} else if !out.begun && errors.Is(err, api.ErrNotServing) {
		return errTryElsewhere
	}
	return err
}

// A blobWriter sends a backup. Its size is not known beforehand, so the bytes said to remain
// are a guess, which reaches 0 only with the last message.
type blobWriter struct {
	stream    grpc.ServerStream
	remaining int64
	begun     bool
}

func (w *blobWriter) Write(b []byte) (int, error) {
	for blob := range slices.Chunk(b, blobBytes) {
		w.begun, w.remaining = true, max(w.remaining-int64(len(blob)), 1)
		if err := w.stream.SendMsg(&pb.SnapshotResponse{Blob: blob, RemainingBytes: uint64(w.remaining), Version: StorageVersion}); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}
