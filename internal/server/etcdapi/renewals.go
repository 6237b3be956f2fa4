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

// renewals serves a LeaseKeepAlive stream from the network. It has no goroutine while it waits, since
// some clients open a stream for each lease.
type renewals struct {
	*generation
	stream *h2.Stream
	ctx    context.Context
	began  time.Time

	mu       sync.Mutex
	pipeline []*renewal // oldest first
	ushered  bool       // its first renewal has been shown to the usher, or need not be
	held     bool       // by the usher
	end      error      // follows the pipeline; io.EOF after a half-close
}

type renewal struct {
	command *api.Command
	answer  *service.Answer // guarded by renewals.mu
}

// startRenewals does not block.
func (g *generation) startRenewals(s *h2.Stream) {
	defer g.contain(s.Finish)
	r := &renewals{generation: g, stream: s, ctx: g.pinStream(s.NewContext(), s, true), began: time.Now(), ushered: !s.EtcdClient()}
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
	for len(r.pipeline) > 0 && r.pipeline[0].answer != nil {
		a := r.pipeline[0].answer
		if errors.Is(a.Err, rpctypes.ErrGRPCInvalidAuthToken) && isUnconfirmed(r.ctx) {
			if rest, given := secondChance(r.stream); given {
				r.pipeline[0] = new(renewal) // which is never answered
				time.AfterFunc(rest, r.bounce)
				return
			}
		}
		if a.Err != nil {
			r.stream.Finish(clientError(*a))
			return
		}
		r.pipeline[0], r.pipeline = nil, r.pipeline[1:]
		r.stream.Push(r.withHeader(a.Body, nil)...)
	}
	for more := true; more && r.end == nil && !r.held && len(r.pipeline) < maxPipelinedRenewals; {
		more, r.end = r.read()
	}
	switch {
	case len(r.pipeline) > 0 || r.end == nil:
	case errors.Is(r.end, io.EOF):
		r.stream.Finish(nil)
	default:
		r.stream.Finish(r.end)
	}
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
	next := &renewal{command: renewalOf(req.ID)}
	if r.pipeline = append(r.pipeline, next); r.ushered {
		r.submitRenewal(next)
	} else {
		r.ushered, r.held = true, true
		r.usher.receive(ticket{applicant: r, stream: r.stream, client: r.stream.Caller().Client, body: next.command.Body})
	}
	return true, nil
}

func (r *renewals) submitRenewal(next *renewal) {
	r.start(r.ctx, next.command, func(a service.Answer) {
		go r.after(func() { next.answer = &a })
	})
}

func (r *renewals) bounce() { r.stream.Finish(errTryElsewhere) }

func (r *renewals) enter() {
	go r.after(func() {
		r.held = false
		r.submitRenewal(r.pipeline[0])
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
