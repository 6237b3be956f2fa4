package explain

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/observe/activity"
)

// Tracing every call cost a sixth of a replica's reads (journal/stages-of-a-call.md). So two kinds of call are traced:
//
//   - A random sample, which thins out as a second goes on. Each call in it counts for as many as it stands for.
//   - Every call that is slow, or has a large answer. Each counts once, whether or not it was in the sample.
//
// So the figures are unbiased, and the tail is exact. In an overload every call is slow, so the time from which all are traced rises.

const (
	// A stripe's first wholeCalls in a second are all in the sample, and half as many each time that their number doubles.
	wholeCalls = 64
	// slowCallsASecond is about the most that are traced for being slow.
	slowCallsASecond = 500
)

// Begin implements service.Tracer. It ignores the process's own calls.
func (o *Observer) Begin(c *service.Call, arrivedAt time.Duration) *service.Trace {
	if !c.From.IsClient() {
		return nil
	}
	t, now := &c.Tracing, arrival.Now()
	arrivedAt = min(cmp.Or(arrivedAt, now), now)
	if c.Tenant == share.Unauthenticated {
		t.Client = 0 // Only its sender says how old it is.
	}
	t.Began, t.Socket, t.SlowAfter = arrivedAt-t.Client, now-arrivedAt, time.Duration(o.slowAfter.Load())
	t.Weight, t.Exported = o.stripes[c.Client%callstats.Stripes].sample(), o.cfg.Spans.Samples(t.Parent)
	if t.Outstanding(t.Age(), 0) {
		t.Weight = 1
	}
	// The time to check a password is known to no backend.
	if t.Wanted = t.Wanted || t.Weight > 0 || t.Exported || c.Command.Op == api.Op_OP_AUTHENTICATE; !t.Wanted {
		return nil
	}
	return o.newTrace(c, c.Command.Op, c.Command.Body)
}

// sample returns how many calls the next one stands for, or zero if it is not in the sample.
func (s *stripe) sample() uint16 {
	every := uint32(1) << min(bits.Len32((s.begun.Add(1)-1)/wholeCalls), 15)
	if rand.Uint32()&(every-1) != 0 {
		return 0
	}
	return uint16(every)
}

// Reconsider implements service.Tracer.
func (o *Observer) Reconsider(c *service.Call, op api.Op, body []byte, answerBytes int) *service.Trace {
	if !c.Tracing.Outstanding(arrival.Now()-c.Tracing.Began, answerBytes) {
		return nil
	}
	return o.newTrace(c, op, body)
}

func (o *Observer) newTrace(c *service.Call, op api.Op, body []byte) *service.Trace {
	t := o.traces.Get().(*service.Trace)
	*t = service.Trace{Tracer: o, Tracing: c.Tracing}
	activity.SetSubject(&t.Subject, c, op, body)
	return t
}

// resample begins a second, given the calls of the last.
func (o *Observer) resample(last *tally) {
	for i := range o.stripes {
		o.stripes[i].begun.Store(0)
	}
	slowAfter := min(slowTime, o.cfg.WarnAfter)
	if last.calls > slowCallsASecond {
		slowAfter = max(slowAfter, last.allKinds().Calls.Quantile(1-slowCallsASecond/float64(last.calls)))
	}
	o.slowAfter.Store(int64(slowAfter))
}
