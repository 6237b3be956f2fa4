package etcdapi

import (
	"context"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// A range whose response is too large to hold is still sent as one gRPC message, a piece at a time. Encoded
// responses can be joined end to end, so the pieces are the chunks that RangeStream would send. But a message begins
// with its length, so the range is read twice at one revision: first to measure it, and then to send it.

var errPiecesDiffer = status.Error(codes.Internal, "steadyhand: two reads at one revision differ in size")

// sendsInPieces reports whether it has taken over a command that got an answer. It does not block.
func (c *remoteCommand) sendsInPieces(a service.Answer) bool {
	if a.Err == nil || c.request.op != api.Op_OP_RANGE || !service.IsTooLargeToHold(a.Err) {
		return false
	}
	g, stream, body := c.generation, c.stream, c.request.body
	go func() {
		defer g.contain(stream.Finish)
		ctx := service.WithSteps(withRoom(stream.NewContext(), streamRoom{stream}))
		service.NoteStep(ctx, a)
		stream.Finish(g.sendPieces(ctx, stream, body, a.Err))
	}()
	return true
}

// sendPieces returns tooLarge if the range is not in the order of its keys, or is more than a message can have.
func (g *generation) sendPieces(ctx context.Context, stream *h2.Stream, body []byte, tooLarge error) error {
	req := new(pb.RangeRequest)
	if decodeRequest(body, req) != nil || api.CheckRangeStream(req) != nil || req.SortTarget != pb.RangeRequest_KEY {
		return tooLarge
	}
	var length, sent int
	var summary *pb.RangeResponse
	measuring := proto.CloneOf(req)
	err := g.readChunks(ctx, measuring, func(chunk *pb.RangeResponse) error {
		summary = &pb.RangeResponse{Header: chunk.Header, Count: chunk.Count, More: chunk.More} // The last chunk has them.
		if length += proto.Size(chunk); length > math.MaxInt32 {
			return tooLarge
		}
		return nil
	})
	if err != nil {
		return err
	}
	send := func(part *pb.RangeResponse) error {
		piece, err := proto.Marshal(part)
		if err != nil || len(piece) == 0 {
			return err
		}
		if sent += len(piece); sent > length {
			return errPiecesDiffer
		}
		return stream.SendPiece(piece, sent-len(piece), length)
	}
	req.Revision = measuring.Revision
	err = g.readChunks(ctx, req, func(chunk *pb.RangeResponse) error { return send(&pb.RangeResponse{Kvs: chunk.Kvs}) })
	if err == nil {
		err = send(summary)
	}
	if err == nil && sent < length {
		return errPiecesDiffer
	}
	return err
}
