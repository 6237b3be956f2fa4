package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// maxRenewalBytes bounds a stream's pipeline. Beyond it, or beyond its caller's share of the room
	// for messages, the stream is not read, and flow control holds the client back.
	maxRenewalBytes = 16 << 20
	// A pipeline is charged for in whole steps. Less than one is part of what the stream itself costs.
	renewalChargeStep = 4 << 10
)

// renewals serves a LeaseKeepAlive stream from the network. It has no goroutine while it waits, since
// some clients open a stream for each lease.
type renewals struct {
	*generation
	stream *h2.Stream
	ctx    context.Context
	began  time.Time

	mu       sync.Mutex
	pipeline pipeline
	charged  int   // for the pipeline
	failed   bool  // it is about to end, and does nothing more
	ushered  bool  // its first renewal has been shown to the usher, or need not be
	held     bool  // by the usher
	end      error // follows the pipeline; io.EOF after a half-close
}

// startRenewals does not block.
func (g *generation) startRenewals(s *h2.Stream) {
	defer g.contain(s.Finish)
	r := &renewals{generation: g, stream: s, ctx: g.pinStream(s.NewContext(), s, true), began: time.Now(), ushered: !s.EtcdClient()}
	r.pipeline.submit = r.submitRenewals
	s.MarkRepeatable()
	if err := g.admitBy(r.ctx, g.streamLeader); err != nil {
		s.Finish(err)
		return
	}
	var release func()
	r.ctx, release = g.outlast(r.ctx, api.ScopeOfRenewals())
	context.AfterFunc(r.ctx, func() {
		release()
		visitOf(s).sawStream(true)
		s.Finish(contextError(r.ctx))
	})
	if lost := g.streamLeader.lostFor(r.ctx); lost != nil {
		go func() {
			select {
			case <-lost:
				s.Finish(rpctypes.ErrGRPCNoLeader)
			case <-r.ctx.Done():
			}
		}()
	}
	go r.step()
}

// step sends the answers that are due, and submits the requests that have come. It runs whenever there may be either.
func (r *renewals) step() {
	defer r.contain(r.stream.Finish)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failed {
		return
	}
	for due := r.pipeline.next(); due != nil; due = r.pipeline.next() {
		if due.failure != nil {
			r.fail(*due.failure)
			return
		}
		r.stream.Push(r.withHeader(due.response, nil)...)
	}
	for more := true; r.hasRoom() && more && r.end == nil && !r.held; {
		more, r.end = r.read()
	}
	switch {
	case r.pipeline.bytes() > 0 || r.end == nil:
	case errors.Is(r.end, io.EOF):
		r.stream.Finish(nil)
	default:
		r.stream.Finish(r.end)
	}
}

// fail ends the stream. It needs r.mu.
func (r *renewals) fail(a service.Answer) {
	r.failed = true
	if errors.Is(a.Err, rpctypes.ErrGRPCInvalidAuthToken) && isUnconfirmed(r.ctx) {
		if rest, given := secondChance(r.stream); given {
			time.AfterFunc(rest, r.bounce)
			return
		}
	}
	r.stream.Finish(clientError(a))
}

// hasRoom charges the stream for its pipeline, and reports whether that may grow. It needs r.mu.
func (r *renewals) hasRoom() bool {
	owed := r.pipeline.bytes() / renewalChargeStep * renewalChargeStep
	if owed != r.charged && !r.stream.Keep(owed) {
		r.stream.Keep(min(owed, r.charged))
		return owed == 0
	}
	r.charged = owed
	return owed < maxRenewalBytes
}

// read takes the next request, if there is one. It needs r.mu.
func (r *renewals) read() (found bool, _ error) {
	data, found, err := r.stream.Poll(r.step)
	if !found {
		return false, err
	}
	if !hasFewFields(data) {
		return false, errTooManyFields
	}
	var req pb.LeaseKeepAliveRequest
	if err := unmarshal(data, &req); err != nil {
		return false, err
	}
	cutOff := r.stream.EtcdClient() && r.usher.stance() == CutOff && time.Since(r.began) >= shortestStream
	if r.ushered && cutOff || !r.ushered && r.cannotServe.Load() && isClosed(r.stream.Dismissed()) {
		r.stream.Finish(errTryElsewhere)
		return false, errTryElsewhere
	}
	r.pipeline.add(req.ID)
	if r.ushered {
		r.pipeline.flush()
	} else {
		r.ushered, r.held = true, true
		r.usher.receive(ticket{applicant: r, stream: r.stream, client: r.stream.Caller().Client, body: service.RenewalOf(req.ID).Body})
	}
	return true, nil
}

func (r *renewals) submitRenewals(c *api.Command, done func(service.Answer)) {
	r.start(r.ctx, c, func(a service.Answer) {
		go r.after(func() { done(a) })
	})
}

func (r *renewals) bounce() { r.stream.Finish(errTryElsewhere) }

func (r *renewals) enter() {
	go r.after(func() {
		r.held = false
		r.pipeline.flush()
	})
}

// after makes a change, and then a step. It is for those who may hold r.mu, or must not wait for it.
func (r *renewals) after(change func()) {
	defer r.contain(r.stream.Finish)
	func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		change()
	}()
	r.step()
}
