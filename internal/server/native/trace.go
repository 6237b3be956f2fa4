package native

import (
	"unsafe"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// traceBytes is what an unsent answer's trace holds.
const traceBytes = int(unsafe.Sizeof(service.Trace{}))

// dateFrame notes when the frame in hand came. That is unknown, and counts as now, if the poller read none of it.
func (c *conn) dateFrame(messageBytes int, w waiting) {
	const headBytes = 5
	if c.arrivedAt = 0; w == mustNotWait || !c.input.AllTaken() {
		c.arrivedAt = c.input.Take(headBytes + messageBytes)
	}
}

// endTraces is told of frames that have been written, or never will be.
func (c *conn) endTraces(frames []outgoing, written bool) {
	for i := range frames {
		c.endTrace(frames[i].trace, written)
	}
}

func (c *conn) endTrace(t *service.Trace, written bool) {
	if t != nil && !written {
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
