package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

const (
	// maxRenewalBytes bounds a stream's pipeline. Beyond it, or beyond its caller's share of the room
	// for messages, the stream is not read, and flow control holds the client back.
	maxRenewalBytes = 16 << 20
	// A pipeline is charged for in whole steps. Less than one is part of what the stream itself costs.
	renewalChargeStep = 4 << 10
)

// renewals is the h2.Handler of a LeaseKeepAlive stream.
type renewals struct {
	*generation
	stream     duplex
	steered    *h2.Stream      // see steerable
	ctx        context.Context // has the credential, and ends only if that does
	release    func()          // of ctx
	leaderLost <-chan struct{}
	began      time.Duration // by the usher's clock

	pipeline pipeline
	charged  int   // for the pipeline
	failed   bool  // it is about to end, and does nothing more
	ushered  bool  // its first renewal has been shown to the usher, or need not be
	held     bool  // by the usher
	end      error // follows the pipeline; io.EOF after a half-close

	mu      sync.Mutex
	changes []func() // for the next step to make
}

// startRenewals does not block.
func (g *generation) startRenewals(s *h2.Stream) {
	defer g.contain(s.Finish)
	ctx := g.pinStream(s.Values(), s, true)
	s.MarkRepeatable()
	if err := g.admitBy(ctx, g.streamLeader); err != nil {
		s.Finish(err)
		return
	}
	r := g.newRenewals(ctx, s, steerable(s))
	if r.ctx.Done() != nil {
		context.AfterFunc(r.ctx, func() { s.Finish(contextError(r.ctx)) })
	}
	s.Handle(r)
}

// keepAlive serves a local caller.
func (g *generation) keepAlive(stream grpc.ServerStream) error {
	d := newLocalDuplex(stream)
	r := g.newRenewals(stream.Context(), d, nil)
	return g.serveLocally(r.ctx, d, r)
}

func (g *generation) newRenewals(ctx context.Context, stream duplex, steered *h2.Stream) *renewals {
	r := &renewals{
		generation: g, stream: stream, steered: steered, leaderLost: g.streamLeader.lostFor(ctx), began: g.callGate.now(), ushered: steered == nil,
	}
	r.ctx, r.release = g.outlast(ctx, api.ScopeOfRenewals())
	r.pipeline.submit, r.pipeline.post = r.submitRenewals, r.post
	return r
}

func (r *renewals) Close() { r.release() }

// Step sends the answers that are due, and submits the requests that have come.
func (r *renewals) Step() {
	defer r.contain(r.stream.Finish)
	if isClosed(r.leaderLost) {
		r.stream.Finish(rpctypes.ErrGRPCNoLeader)
		return
	}
	for _, change := range r.takeChanges() {
		change()
	}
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

// fail ends the stream.
func (r *renewals) fail(a service.Answer) {
	r.failed = true
	if errors.Is(a.Err, rpctypes.ErrGRPCInvalidAuthToken) && isUnconfirmed(r.ctx) {
		if rest, given := secondChance(r.steered); given {
			time.AfterFunc(rest, func() { r.stream.Finish(errTryElsewhere) })
			return
		}
	}
	if err := clientError(a); errors.Is(err, errTryElsewhere) {
		r.bounce()
	} else {
		r.stream.Finish(err)
	}
}

// hasRoom charges the stream for its pipeline, and reports whether that may grow.
func (r *renewals) hasRoom() bool {
	owed := r.pipeline.bytes() / renewalChargeStep * renewalChargeStep
	if owed != r.charged && !r.stream.Keep(owed) {
		r.stream.Keep(min(owed, r.charged))
		return owed == 0
	}
	r.charged = owed
	return owed < maxRenewalBytes
}

// read takes the next request, if there is one.
func (r *renewals) read() (found bool, _ error) {
	data, found, err := r.stream.Poll()
	if !found {
		return false, err
	}
	var req pb.LeaseKeepAliveRequest
	if err := decodeRequest(data, &req); err != nil {
		return false, err
	}
	cutOff := r.steered != nil && r.callGate.stance() == CutOff && r.callGate.now()-r.began >= shortestStream
	if r.ushered && cutOff || !r.ushered && r.cannotServe.Load() && r.steered.Dismissed() {
		r.stream.Finish(errTryElsewhere)
		return false, errTryElsewhere
	}
	r.pipeline.add(req.ID)
	if r.ushered {
		r.pipeline.flush()
	} else {
		r.ushered, r.held = true, true
		r.callGate.receive(gatedCall{applicant: r, stream: r.steered, client: r.steered.Caller().Client, body: service.RenewalOf(req.ID).Body})
	}
	return true, nil
}

func (r *renewals) submitRenewals(c *api.Command, done func(service.Answer)) {
	r.start(r.ctx, c, r.stream.TakeArrival(), func(a service.Answer) {
		r.post(func() { done(a) })
	})
}

func (r *renewals) bounce() { r.stream.Redirect(errTryElsewhere) }

func (r *renewals) enter() {
	r.post(func() {
		r.held = false
		r.pipeline.flush()
	})
}

// post has the next step make a change. It may be called from anywhere.
func (r *renewals) post(change func()) {
	r.mu.Lock()
	r.changes = append(r.changes, change)
	r.mu.Unlock()
	r.stream.Wake(poll.Prompt)
}

func (r *renewals) takeChanges() []func() {
	r.mu.Lock()
	defer r.mu.Unlock()
	changes := r.changes
	r.changes = nil
	return changes
}
