package explain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/observe/activity"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

// A slowSecond has the slowest call of each of a few clients.
type slowSecond struct {
	began, ended time.Duration
	calls        []slowCall // the slowest first
}

type slowCall struct {
	*api.SampledCall // without its age
	ended            time.Duration
}

type second struct {
	*api.Second // without its age
	ended       time.Duration
}

// Run ends each second until ctx ends, and then the last.
func (o *Observer) Run(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		o.endSecond(arrival.Now())
		o.cfg.Spans.Export(o.describe)
	}
}

func (o *Observer) endSecond(now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.collect()
	o.resample(&o.current)
	o.slow = slices.DeleteFunc(o.slow, func(s slowSecond) bool { return now-s.ended >= activity.NotableFor })
	o.minute = slices.DeleteFunc(o.minute, func(s second) bool { return now-s.ended >= time.Minute })
	began := o.began
	o.began = now
	// A pause is kept even without calls: a client that gives up before it has been greeted sends none.
	summary := o.summarize(now - began)
	if o.current.calls == 0 && time.Duration(summary.LoopDelay) < slowTime {
		return
	}
	o.minute = append(o.minute, second{summary, now})
	if traces := o.current.slow.Take(); len(traces) > 0 {
		slow := slowSecond{began: began, ended: now}
		for i := range traces {
			slow.calls = append(slow.calls, slowCall{o.describe(&traces[i]), traces[i].Began + traces[i].Total()})
		}
		slices.SortFunc(slow.calls, func(a, b slowCall) int { return cmp.Compare(b.Took, a.Took) })
		o.slow = append(o.slow, slow)
		o.warn(slow.calls, o.current.warnings)
	}
	o.totals.Merge(&o.current.StageFigures)
	o.current = tally{}
}

// warn logs those of a second's slowest calls that are slow enough, of which there were so many in all.
func (o *Observer) warn(calls []slowCall, all uint64) {
	calls = slices.DeleteFunc(slices.Clone(calls), func(c slowCall) bool { return time.Duration(c.Took) < o.cfg.WarnAfter })
	for i, c := range calls {
		r := top.RequestOf(c.SampledCall)
		fields := []any{
			"took", latency.Text(time.Duration(c.Took)), "request", r.Request, "caller", r.Caller,
			"began", arrival.TimeOfDay(c.ended - time.Duration(c.Took)), "stages", r.StagesText(),
		}
		if len(r.WaitedFor) > 0 {
			fields = append(fields, "waited_for", r.WaitedForText())
		}
		if r.Error != "" {
			fields = append(fields, "error", r.Error)
		}
		fields = append(fields, "request_bytes", c.RequestBytes, "response_bytes", c.ResponseBytes)
		if leftOut := all - uint64(len(calls)); i == len(calls)-1 && leftOut > 0 {
			fields = append(fields, "left_out", leftOut)
		}
		o.cfg.Log.Warn("slow request", fields...)
	}
}

func (o *Observer) describe(t *service.Trace) *api.SampledCall {
	var user []byte
	if o.cfg.UserName != nil {
		user = o.cfg.UserName(t.Holder.Tenant.UserID())
	}
	c := t.Describe(user)
	c.Took, c.ResponseBytes, c.Failed = int64(t.Total()), uint64(t.ResponseBytes), t.Failed()
	c.Explanation = o.explanation(&t.Timing)
	failure := t.Failure()
	c.ErrorCode, c.Error = uint32(failure.Code()), fmt.Sprintf("%.200s", failure.Message()) // It may quote the request.
	return c
}

func (o *Observer) explanation(t *service.Timing) *api.Explanation {
	e := new(api.Explanation)
	for stage, took := range t.Stages {
		if took > 0 {
			e.Stages = append(e.Stages, &api.StageTime{Name: service.Stage(stage).String(), Took: int64(took)})
		}
	}
	for place, name := range o.cfg.Members() {
		if t.Awaited.Has(place) {
			e.WaitedFor = append(e.WaitedFor, name)
		}
	}
	return e
}

// summarize needs o.mu.
func (o *Observer) summarize(lasted time.Duration) *api.Second {
	all := o.current.allKinds()
	longest := o.current.longest
	s := &api.Second{
		Lasted: int64(lasted), Calls: o.current.calls, Failed: o.current.failed,
		P50: int64(min(all.Calls.Quantile(0.5), longest)), P99: int64(min(all.Calls.Quantile(0.99), longest)),
		Longest: int64(longest), Slowest: o.explanation(&o.current.slowest),
	}
	for stage := range service.Stages {
		if h := all.Stage(stage); h.Seconds > 0 {
			s.Means = append(s.Means, &api.StageTime{Name: stage.String(), Took: int64(h.Seconds * 1e9 / float64(s.Calls))})
		}
	}
	if o.cfg.Annotate != nil {
		o.cfg.Annotate(s)
	}
	// A relay does not annotate, and a replica that has just woken may not have published its delay yet.
	s.LoopDelay = max(s.LoopDelay, int64(lasted-time.Second))
	return s
}

// LastMinute implements service.Tracer.
func (o *Observer) LastMinute() (seconds []*api.Second) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := arrival.Now()
	for _, s := range o.minute {
		aged := proto.CloneOf(s.Second)
		aged.Age = int64(now - s.ended)
		seconds = append(seconds, aged)
	}
	return seconds
}

// AddSlow gives a report the slow calls of the last minutes, but for those of the seconds that ended less than withhold ago.
func (o *Observer) AddSlow(to *api.Activity, withhold time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := arrival.Now()
	for _, s := range o.slow {
		if until := now - withhold; s.ended > until {
			to.CallsWithheld = to.CallsWithheld || s.began > until
			continue
		}
		for _, c := range s.calls {
			aged := proto.CloneOf(c.SampledCall)
			aged.Age = int64(now - c.ended)
			to.Slow = append(to.Slow, aged)
		}
	}
}
