package etcdapi

import (
	"context"
	"path"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// archiveService is not etcd's, but shares its port, its logins and its limits.
func (g *generation) archiveService() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: api.ArchiveService,
		Methods:     []grpc.MethodDesc{operation(g, path.Base(api.ArchiveReportTo), g.noteArchive), g.command(path.Base(api.ArchiveSet), api.Op_OP_SET_ARCHIVED)},
		Streams:     []grpc.StreamDesc{g.stream(path.Base(api.ArchiveLog), false, g.sendLog)},
	}
}

func (g *generation) noteArchive(ctx context.Context, report *api.ArchiveReport) (*api.ArchiveReportResponse, error) {
	source, ok := g.backend.(service.LogSource)
	if !ok {
		return nil, errNotAReplica
	}
	return source.NoteArchive(ctx, g.credentialOf(ctx), report)
}

func (g *generation) sendLog(stream grpc.ServerStream) error {
	req := new(api.LogRequest)
	if err := stream.RecvMsg(req); err != nil {
		return err
	}
	source, ok := g.backend.(service.LogSource)
	if !ok {
		return errNotAReplica
	}
	ctx := stream.Context()
	return source.SendLog(ctx, g.credentialOf(ctx), req, func(piece *api.LogPiece) error { return stream.SendMsg(encodePiece(piece)) })
}

// encodePiece shares the entries' data, since a copy would double the garbage of a busy follower. Marshalling cannot fail.
func encodePiece(piece *api.LogPiece) encoded {
	head, _ := (&api.LogPiece{
		Source: piece.Source, After: piece.After, CurrentUnixMicros: piece.CurrentUnixMicros, AuthEnabled: piece.AuthEnabled, Lineage: piece.Lineage,
	}).MarshalVT()
	parts := encoded{head}
	entriesField := piece.ProtoReflect().Descriptor().Fields().ByName("entries")
	dataField := entriesField.Message().Fields().ByName("data")
	for _, e := range piece.Entries {
		rest, _ := (&api.LoggedEntry{Position: e.Position, Term: e.Term, BadTokens: e.BadTokens}).MarshalVT()
		rest = appendLength(rest, dataField.Number(), len(e.Data))
		parts = append(parts, append(appendLength(nil, entriesField.Number(), len(rest)+len(e.Data)), rest...), e.Data)
	}
	return parts
}

// appendLength begins a field of so many bytes.
func appendLength(b []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(length))
}
