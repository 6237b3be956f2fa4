package etcdapi

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// TraceWith has a tracer follow every command. Call it before serving.
func (s *Server) TraceWith(tracer service.Tracer) { s.tracer = tracer }

func traceParentOf(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, service.TraceParentKey); len(values) > 0 {
		return service.TraceParent(values[0])
	}
	return ""
}

// beginTrace makes all the attempts at a command one call.
func (c *remoteCommand) beginTrace(ctx context.Context) {
	if first := c.request.tracing; first != nil {
		c.Tracing = *first
		return
	}
	c.request.tracing, c.Tracing.Parent = &c.Tracing, traceParentOf(ctx)
	c.follow(c.generation.tracer.Begin(&c.Call, c.request.arrivedAt))
}

func (c *remoteCommand) follow(trace *service.Trace) {
	if c.request.traced = trace != nil; trace != nil {
		c.stream.Follow(trace)
	}
}

// traceHold explains a call that is about to be bounced. A CutOff server may have held it, and its backend, which has not seen it, will say nothing.
func (c *remoteCommand) traceHold() {
	if c.generation.callGate.stance() != CutOff {
		return
	}
	stage := service.StagePause // A server whose loop has hung takes that stance too.
	if st, _ := c.generation.backend.Status(); st.CutOff {
		stage = service.StageElection
	}
	a := service.Answer{Outcome: service.Refused, Timing: new(service.Timing)}
	a.Timing.Stages[stage] = arrival.Now() - c.Tracing.Began - c.Tracing.Age()
	c.traceAnswer(&a)
}

// traceAnswer does not block, since it may run on the replica's loop.
func (c *remoteCommand) traceAnswer(a *service.Answer) {
	tracer := c.generation.tracer
	if c.request.traced {
		c.stream.Answered(*a)
	} else if trace := tracer.Reconsider(&c.Call, c.request.op, c.request.body, len(a.Body)); trace != nil {
		tracer.Answered(trace, *a)
		c.follow(trace)
	}
}

// takeArrival returns when the request that a handler serves came. Only the handler's first command is dated so.
func takeArrival(ctx context.Context) (at time.Duration) {
	switch room := roomOf(ctx).(type) {
	case streamRoom:
		at = room.TakeArrival()
	case *Meter:
		room.mu.Lock()
		defer room.mu.Unlock()
		at, room.arrivedAt = room.arrivedAt, 0
	}
	return at
}

// Arrived is told when the meter's request came, as package arrival has that. If the request is for keys, its
// command's trace lasts until Release, since converting and writing a large response takes long.
func (m *Meter) Arrived(at time.Duration, forKeys bool) { m.arrivedAt, m.keepsTrace = at, forKeys }

// answered ends the trace of a handler's command, or leaves that to its meter. It does not block.
func (s *Server) answered(ctx context.Context, trace *service.Trace, a service.Answer) {
	if trace == nil {
		return
	}
	s.tracer.Answered(trace, a)
	if m, ok := roomOf(ctx).(*Meter); ok && m.keepsTrace {
		m.mu.Lock()
		if !m.released {
			m.trace, trace = trace, m.trace
		}
		m.mu.Unlock()
	}
	s.tracer.End(trace)
}
