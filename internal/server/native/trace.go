package native

import (
	"strings"
	"time"
	"unsafe"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// traceBytes is what an unsent answer's trace holds.
const traceBytes = int(unsafe.Sizeof(service.Trace{}))

// dateFrame notes when a frame came that the poller has left. That is unknown, and counts as now, if the poller read none of it.
func (c *conn) dateFrame(bytes int) {
	if c.arrivedAt = 0; !c.input.AllTaken() {
		c.arrivedAt = c.input.Take(bytes)
	}
}

func tracingOf(r *api.Request) service.Tracing {
	return service.Tracing{
		Client: time.Duration(r.AgeUs) * time.Microsecond, Parent: strings.Clone(service.TraceParent(r.TraceParent)),
		Relayed: r.Relayed, Wanted: r.WantStages,
	}
}

// traceAnswer runs on the replica's loop. A backend explains every slow call, so the others need no look at the clock.
func (call *call) traceAnswer(a *service.Answer) {
	tracer := call.conn.server.tracer
	if call.trace == nil && a.Timing != nil {
		call.trace = tracer.Reconsider(&call.Call, call.command.Op, call.command.Body, len(a.Body))
	}
	if call.trace != nil {
		tracer.Answered(call.trace, *a)
	}
}

// endTraces is told of frames that have been written, or never will be.
func (c *conn) endTraces(frames []outgoing, written bool) {
	for i := range frames {
		c.endTrace(frames[i].trace, written)
	}
}

func (c *conn) endTrace(t *service.Trace, written bool) {
	if t == nil {
		return
	}
	if !written {
		t.Code = codes.Canceled
	}
	c.server.tracer.End(t)
}

// lastMinuteFor returns the seconds that a request for the status asks for, if any.
func (s *Server) lastMinuteFor(command *api.Command) []*api.Second {
	var wanted api.InspectRequest
	if wanted.UnmarshalVTUnsafe(command.GetBody()) != nil || !wanted.LastMinute {
		return nil
	}
	return s.tracer.LastMinute()
}

// withholdNames takes the members out of the seconds that a relay tells a stranger. The rest is no more than its metrics say,
// and stays, since a relay cannot tell a user without the replicas, which may be the trouble.
func withholdNames(status *api.Status) {
	for _, second := range status.LastMinute {
		status.MembersWithheld = true
		second.Leader, second.SlowMembers, second.Slowest.WaitedFor = "", nil, nil
	}
}
