package etcdapi

import (
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// maxPipelinedRenewals bounds a stream's unanswered renewals, of at most 11 bytes each.
// Beyond it the stream is not read, and flow control holds the client back.
const maxPipelinedRenewals = 64

// keepAlive answers renewals in order. Each one takes a round of consensus, so a client with
// many leases could not keep them if its renewals went one at a time. This handler is for local callers: see renewals.
func (g *generation) keepAlive(stream grpc.ServerStream) error {
	ctx, release := g.outlast(stream.Context(), api.ScopeOfRenewals())
	defer release()
	leaderLost := g.streamLeader.lostFor(ctx)
	pipeline := make(chan (<-chan service.Answer), maxPipelinedRenewals)
	var readErr error // valid once pipeline is closed
	go func() {
		defer close(pipeline)
		defer g.contain(func(err error) { readErr = err })
		readErr = g.readRenewals(ctx, stream, pipeline)
	}()

	// Exactly one of next and oldest is not nil.
	next := pipeline
	var oldest <-chan service.Answer
	for {
		select {
		case oldest = <-next:
			if oldest == nil {
				return readErr
			}
			next = nil
		case a := <-oldest:
			if err := clientError(a); err != nil {
				return err
			}
			if err := stream.SendMsg(g.withHeader(a.Body, nil)); err != nil {
				return err
			}
			next, oldest = pipeline, nil
		case <-g.retired:
			return errTryElsewhere
		case <-leaderLost:
			return rpctypes.ErrGRPCNoLeader
		case <-ctx.Done():
			return contextError(ctx)
		}
	}
}

// readRenewals submits renewals until the stream ends. A half-close is not an error.
func (g *generation) readRenewals(ctx context.Context, stream grpc.ServerStream, pipeline chan<- (<-chan service.Answer)) error {
	var req pb.LeaseKeepAliveRequest
	for {
		if err := stream.RecvMsg(&req); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case pipeline <- g.submit(ctx, renewalOf(req.ID)):
		case <-ctx.Done():
			return contextError(ctx)
		}
	}
}

// renewalOf encodes a request afresh, which drops unknown fields. They could be of any size.
func renewalOf(lease int64) *api.Command {
	body := protowire.AppendTag(make([]byte, 0, 11), 1, protowire.VarintType)
	return &api.Command{Op: api.Op_OP_LEASE_RENEW, Body: protowire.AppendVarint(body, uint64(lease))}
}
