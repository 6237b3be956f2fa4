package etcdapi

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// rangeStream reads a range in chunks, all at one revision, so that neither side need hold
// the whole of it. Only the last chunk has the header, the count and "more".
func (g *generation) rangeStream(stream grpc.ServerStream) error {
	req := new(pb.RangeRequest)
	if err := stream.RecvMsg(req); err != nil {
		return err
	}
	if err := api.CheckRangeStream(req); err != nil {
		return err
	}
	if req.SortTarget != pb.RangeRequest_KEY {
		return g.sendWhole(stream, req)
	}
	return g.readChunks(service.WithSteps(stream.Context()), req, func(chunk *pb.RangeResponse) error {
		return stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: chunk})
	})
}

// readChunks gives each chunk of a range in key order to send. It changes the request, which ends up with the revision that was read.
func (g *generation) readChunks(ctx context.Context, req *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	api.MarkFirstPage(req)
	var first *pb.RangeResponse
	limit, sent := req.Limit, int64(0)
	for chunkKeys := int64(api.FirstChunkKeys); ; {
		req.Limit = chunkKeys
		if limit > 0 {
			req.Limit = min(chunkKeys, limit-sent)
		}
		page, size, err := g.readPage(ctx, req)
		if first != nil && errors.Is(err, rpctypes.ErrGRPCFutureRev) { // a relay has asked another replica
			req.Serializable = false
			page, size, err = g.readPage(ctx, req)
		}
		if err != nil {
			// Once a chunk is out, the client must not repeat the call as if none were.
			if first != nil && err == errTryElsewhere {
				return api.ErrNotServing
			}
			return err
		}
		if first == nil {
			first = &pb.RangeResponse{Header: page.Header, Count: page.Count}
			if req.Revision <= 0 {
				req.Revision = first.GetHeader().GetRevision()
			}
			var release func()
			ctx, release = g.outlast(ctx, api.ScopeAt(req.Revision))
			defer release()
		}
		n := int64(len(page.Kvs))
		sent += n
		chunk := &pb.RangeResponse{Kvs: page.Kvs}
		last := !page.More || n == 0 || sent == limit
		if last {
			st, _ := g.backend.Status()
			chunk.Header, chunk.Count, chunk.More = header(st, first.GetHeader().GetRevision()), first.Count, page.More
		}
		if err := send(chunk); err != nil || last {
			return err
		}
		req.Serializable = true // This replica has the revision now.
		api.MarkLaterPage(req)
		req.Key = append(page.Kvs[n-1].Key, 0)
		chunkKeys = max(1, min(8*n, n*api.ChunkBytes/size))
	}
}

// sendWhole answers with one chunk, since only a range in the order of its keys can be read in pages.
func (g *generation) sendWhole(stream grpc.ServerStream, req *pb.RangeRequest) error {
	whole, _, err := g.readPage(stream.Context(), req)
	if err != nil {
		return err
	}
	st, _ := g.backend.Status()
	whole.Header = header(st, whole.GetHeader().GetRevision())
	return stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: whole})
}

func (g *generation) readPage(ctx context.Context, req *pb.RangeRequest) (page *pb.RangeResponse, size int64, err error) {
	body, err := proto.Marshal(req)
	if err != nil {
		return nil, 0, err
	}
	if body, err = g.run(ctx, api.Op_OP_RANGE, body); err != nil {
		return nil, 0, err
	}
	page = new(pb.RangeResponse)
	return page, int64(len(body)), proto.Unmarshal(body, page)
}
