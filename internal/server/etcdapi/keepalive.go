package etcdapi

import (
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// maxLocalRenewalBytes bounds the pipeline of a local caller's stream, which is charged to no share. Beyond it the stream is not read.
const maxLocalRenewalBytes = 128 << 10

// keepAlive serves a LeaseKeepAlive stream for local callers: see renewals.
func (g *generation) keepAlive(stream grpc.ServerStream) error {
	ctx, release := g.outlast(stream.Context(), api.ScopeOfRenewals())
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaderLost := g.streamLeader.lostFor(ctx)
	leases, answers := make(chan int64), make(chan func())
	var readErr error // valid once leases is closed
	go func() {
		defer close(leases)
		defer g.contain(func(err error) { readErr = err })
		readErr = readRenewals(ctx, stream, leases)
	}()
	post := func(change func()) { handOver(ctx, answers, change) }
	p := pipeline{post: post, submit: func(c *api.Command, done func(service.Answer)) {
		g.start(ctx, c, takeArrival(ctx), func(a service.Answer) { go post(func() { done(a) }) })
	}}

	for open := true; open || p.bytes() > 0; {
		var requests <-chan int64
		if open && p.bytes() < maxLocalRenewalBytes {
			requests = leases
		}
		var lease int64
		select {
		case lease, open = <-requests:
			if open {
				p.add(lease)
				p.flush()
			}
		case take := <-answers:
			take()
			if err := g.sendRenewed(stream, &p); err != nil {
				return err
			}
		case <-g.retired:
			return errTryElsewhere
		case <-leaderLost:
			return rpctypes.ErrGRPCNoLeader
		case <-ctx.Done():
			return contextError(ctx)
		}
	}
	return readErr
}

// sendRenewed sends the answers that are due.
func (g *generation) sendRenewed(stream grpc.ServerStream, p *pipeline) error {
	for due := p.next(); due != nil; due = p.next() {
		if due.failure != nil {
			return clientError(*due.failure)
		}
		if err := stream.SendMsg(g.withHeader(due.response, nil)); err != nil {
			return err
		}
	}
	return nil
}

// readRenewals passes on renewals until the stream ends. A half-close is not an error.
func readRenewals(ctx context.Context, stream grpc.ServerStream, leases chan<- int64) error {
	var req pb.LeaseKeepAliveRequest
	for {
		if err := stream.RecvMsg(&req); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !handOver(ctx, leases, req.ID) {
			return contextError(ctx)
		}
	}
}

// handOver sends a value, unless the context ends first.
func handOver[T any](ctx context.Context, to chan<- T, value T) (sent bool) {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
