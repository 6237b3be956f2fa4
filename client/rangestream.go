package client

import (
	"context"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// RangeStream reads a range in chunks, all at one revision. As over gRPC, only the last has the header, the count and "more".
func (s kvStub) RangeStream(ctx context.Context, in *pb.RangeRequest, _ ...grpc.CallOption) (pb.KV_RangeStreamClient, error) {
	return &rangeStream{streamBase: streamBase{ctx: ctx}, kv: s, next: proto.CloneOf(in), limit: in.Limit, chunkKeys: api.FirstChunkKeys}, nil
}

type rangeStream struct {
	streamBase
	kv                     kvStub
	next                   *pb.RangeRequest // nil after the last chunk
	limit, sent, chunkKeys int64

	// Of the first chunk.
	header  *pb.ResponseHeader
	count   int64
	history api.History
	end     context.CancelFunc // nil unless further pages followed
}

// Recv joins small pages into one chunk. So the stream runs ahead of a slow reader, as gRPC's does by its
// window, and a small range is read before a compaction can overtake it.
func (s *rangeStream) Recv() (*pb.RangeStreamResponse, error) {
	if s.next == nil {
		return nil, io.EOF
	}
	chunk := new(pb.RangeResponse)
	for bytes := 0; s.next != nil && bytes < api.ChunkBytes/2; {
		part, err := s.readPart()
		if s.next == nil && s.end != nil {
			s.end()
		}
		if err != nil {
			return nil, err
		}
		bytes += proto.Size(part)
		part.Kvs = append(chunk.Kvs, part.Kvs...)
		chunk = part
	}
	return &pb.RangeStreamResponse{RangeResponse: chunk}, nil
}

// readPart reads the next page, and prepares the request for the one after it.
func (s *rangeStream) readPart() (*pb.RangeResponse, error) {
	req := s.next
	s.next = nil
	if err := api.CheckRangeStream(req); err != nil {
		return nil, err
	}
	if req.SortTarget != pb.RangeRequest_KEY { // Only a range in the order of its keys can be read in pages.
		return s.kv.Range(s.ctx, req)
	}
	if s.sent == 0 {
		api.MarkFirstPage(req)
	}
	page, err := s.readPage(req)
	if err != nil {
		return nil, err
	}
	n := int64(len(page.Kvs))
	s.sent += n
	chunk := &pb.RangeResponse{Kvs: page.Kvs}
	if !page.More || n == 0 || s.sent == s.limit {
		chunk.Header, chunk.Count, chunk.More = s.header, s.count, page.More
		return chunk, nil
	}
	if req.Revision <= 0 {
		req.Revision = s.header.GetRevision()
	}
	if s.end == nil {
		s.outlastToken(req.Revision)
	}
	req.Serializable, req.Key = true, slices.Concat(page.Kvs[n-1].Key, []byte{0})
	api.MarkLaterPage(req)
	s.next, s.chunkKeys = req, max(1, min(8*n, n*api.ChunkBytes/int64(proto.Size(page))))
	return chunk, nil
}

// outlastToken has the further pages show a receipt, which is kept until the stream or its context ends.
func (s *rangeStream) outlastToken(revision int64) {
	md, _ := metadata.FromOutgoingContext(s.ctx)
	p, release := s.kv.r.outlast(tokenIn(md), api.ScopeAt(revision))
	s.ctx, s.end = context.WithCancel(context.WithValue(s.ctx, purposeKey{}, p))
	context.AfterFunc(s.ctx, release)
}

func (s *rangeStream) readPage(req *pb.RangeRequest) (*pb.RangeResponse, error) {
	for {
		if req.Limit = s.chunkKeys; s.limit > 0 {
			req.Limit = min(s.chunkKeys, s.limit-s.sent)
		}
		page, err := s.kv.Range(s.ctx, req)
		history := s.kv.r.usedHistory()
		switch {
		case s.history.Differs(history):
			return nil, ErrHistoryChanged
		case s.sent > 0 && req.Serializable && errors.Is(err, rpctypes.ErrGRPCFutureRev): // This replica is behind the last.
			req.Serializable = false
		case req.Limit > 1 && status.Code(err) == codes.ResourceExhausted && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
			s.chunkKeys = max(1, req.Limit/8) // The values here are far larger than those before.
		case err == nil && s.sent == 0:
			s.header, s.count, s.history = page.Header, page.Count, history
			return page, nil
		default:
			return page, err
		}
	}
}
