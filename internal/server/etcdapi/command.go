package etcdapi

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
)

// clientOf names the connection that a call came on.
func clientOf(ctx context.Context) uint64 {
	if p, ok := peer.FromContext(ctx); ok {
		switch address := p.Addr.(type) {
		case *net.TCPAddr:
			return xxhash.Sum64(address.IP) + uint64(address.Port)
		case *service.CertifiedAddr:
			return xxhash.Sum64(address.IP) + uint64(address.Port)
		}
	}
	return 0
}

// submit starts a command. If that has no identity, the replica lends it one.
func (s *Server) submit(ctx context.Context, command *api.Command) <-chan service.Answer {
	answer := make(chan service.Answer, 1)
	s.start(ctx, command, takeArrival(ctx), func(a service.Answer) { answer <- a })
	return answer
}

// start is submit for one who cannot wait. The request came at arrivedAt, as package arrival has that. Done must not block.
func (s *Server) start(ctx context.Context, command *api.Command, arrivedAt time.Duration, done func(service.Answer)) {
	command.Credential = s.credentialOf(ctx)
	nameHolder(ctx, command)
	call := &service.Call{
		Command: command,
		Tenant:  service.TenantOf(s.backend, command, AddressOf(ctx)),
		Client:  clientOf(ctx),
		From:    senderOf(ctx),
		Tracing: service.Tracing{Parent: traceParentOf(ctx)},
		Lasting: locks.NeedsOutcome(ctx),
		Step:    service.StepOf(ctx),
	}
	call.Scope, _ = ctx.Value(scopeKey{}).(api.Scope)
	call.Room, _ = ctx.Value(reservationKey{}).(service.ResultRoom)
	if deadline, ok := ctx.Deadline(); ok {
		call.Timeout = max(time.Until(deadline), time.Millisecond) // Zero would mean no deadline.
	}
	if command.Op == api.Op_OP_AUTHENTICATE {
		call.Unwanted = func() bool { return ctx.Err() != nil }
		command.Body = loginBody(ctx, command.Body)
	}
	early, op, body := s.tracer.Begin(call, arrivedAt), command.Op, command.Body
	call.Done = func(a service.Answer) {
		service.NoteStep(ctx, a)
		a = s.expiredInstead(command, a)
		trace := early
		if trace == nil {
			trace = s.tracer.Reconsider(call, op, body, len(a.Body))
		}
		s.answered(ctx, trace, a)
		done(a)
	}
	s.backend.Submit(call)
}

// repeatable reports whether a command need not wait out a slow replica. A write must, since it
// may be applied yet, unless its client has an identity under which to repeat it.
func repeatable(c *api.Command) bool { return service.IsRead(c.Op) || c.Session != 0 }

// run submits a command and waits for its response, for which its caller is charged.
func (g *generation) run(ctx context.Context, op api.Op, body []byte) ([]byte, error) {
	room, shape := roomOf(ctx), shapeOfCall(ctx, op, body)
	meter, metered := room.(*Meter)
	if stream, isRemote := room.(streamRoom); isRemote && locks.IsStep(ctx) {
		defer stream.IdentifyAgain()
	}
	switch {
	case locks.IsStep(ctx) || !shape.returnsKeys:
		return g.runOnce(ctx, op, body)
	case shape.writes && metered:
		return meter.write(ctx, func(ctx context.Context) ([]byte, error) { return g.runOnce(ctx, op, body) })
	case shape.writes: // No handler makes such a write for a gRPC call.
		return g.runOnce(ctx, op, body)
	}
	for ctx := service.WithSteps(ctx); ; { // A read that is made again is still one call.
		response, err := g.runOnce(ctx, op, body)
		if metered && !g.conversion.allows(op, response) {
			return nil, errTooLargeToConvert
		}
		if err != nil || room.tryHold(len(response)) {
			return response, err
		}
		if err := room.awaitHold(ctx, len(response)); err != nil {
			return nil, err
		}
	}
}

func (g *generation) runOnce(ctx context.Context, op api.Op, body []byte) ([]byte, error) {
	command := &api.Command{Op: op, Body: body}
	if !service.IsRead(op) {
		if err := identify(ctx, command); err != nil {
			return nil, err
		}
	}
	named := command.Session != 0
	var abandon <-chan struct{}
	if repeatable(command) {
		abandon = g.retired
	}
	for giveUpAt := time.Now().Add(callStall); ; {
		select {
		case a := <-g.submit(ctx, command):
			if !lackedMemory(a) || time.Now().After(giveUpAt) {
				return g.response(op, a, named, false)
			}
			command = &api.Command{Op: op, Body: body} // The backend may have changed the last. It only reads, so it needs no identity.
		case <-abandon:
			return nil, errTryElsewhere
		case <-ctx.Done():
			return nil, contextError(ctx)
		}
	}
}

// clientError is the error, if any, to report for an answer.
func clientError(a service.Answer) error {
	// A denial stands only if a quorum has confirmed the users that it rests on, and the answer is then final.
	if a.Outcome == service.Refused && (errors.Is(a.Err, api.ErrNotServing) || service.IsDenial(a.Err)) {
		return errTryElsewhere
	}
	return a.Err
}

// errResultLost is api.ErrResultDropped under a code that no client library repeats. Some do repeat Aborted.
var errResultLost = status.Error(codes.DataLoss, status.Convert(api.ErrResultDropped).Message())

// commandError is clientError for a command that may be a write. Unless its client named it, a repetition would run again.
func commandError(a service.Answer, named bool) error {
	if !named && errors.Is(a.Err, api.ErrResultDropped) {
		return errResultLost
	}
	return clientError(a)
}

func contextError(ctx context.Context) error {
	return status.FromContextError(ctx.Err()).Err()
}
