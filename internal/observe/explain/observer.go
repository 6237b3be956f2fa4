// Package explain says where the time of clients' calls goes, in a replica or a relay. docs/monitoring.md says how to read it.
//
// A server begins a trace when it has read a request, and ends it when it has written the answer. The backend's stages
// come with that answer. This package adds those before and after, and counts the call in histograms. Once a
// second it logs the slowest calls, keeps them for `steadyhand top`, and keeps that second's figures for `steadyhand status`.
//
// Invariants:
//   - A call's stages add up to its time. What no other stage claims is the frontend's, or in a relay the relay's.
//   - A call that is not traced costs a clock reading, a counter and a random number. sample.go says which are.
//   - No call waits for the log or a collector.
//   - Memory, and the lines logged in a second, are fixed however many calls are slow.
package explain

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/observe/spans"
)

const (
	// DefaultWarnAfter is etcd's default for --warning-unary-request-duration.
	DefaultWarnAfter = 300 * time.Millisecond
	// slowTime is how long a call must take to be kept for `steadyhand top`, unless quicker ones are logged.
	slowTime = 100 * time.Millisecond
)

// Config is fixed for an observer's life. Only Log and Members are required. The functions run on the observer's
// goroutine, or that of whoever asks for a report.
type Config struct {
	Log *slog.Logger
	// WarnAfter is how long a call must take to be logged. Zero means DefaultWarnAfter.
	WarnAfter time.Duration
	Relay     bool
	// Members returns the names of the members, in the order of a service.MemberSet.
	Members func() []string
	// UserName returns the name of the user with an ID.
	UserName func(id uint32) []byte
	// Annotate adds the state of the replica to a second that has just ended.
	Annotate func(*api.Second)
	Spans    *spans.Exporter
}

// An Observer is a service.Tracer. Its methods are safe for concurrent use.
type Observer struct {
	cfg       Config
	own       service.Stage // that has the time which no other claims
	slowAfter atomic.Int64  // as in service.Tracing
	traces    sync.Pool
	stripes   [callstats.Stripes]stripe

	mu      sync.Mutex // is taken before a stripe's
	totals  service.StageFigures
	current tally // what has been taken from the stripes in this second
	began   time.Duration
	slow    []slowSecond // oldest first
	minute  []second     // likewise
}

type stripe struct {
	begun atomic.Uint32 // calls in this second
	_     [60]byte      // the rest of a cache line

	mu sync.Mutex
	tally
}

// New returns an observer, whose Run must be called.
func New(cfg Config) *Observer {
	cfg.WarnAfter = cmp.Or(cfg.WarnAfter, DefaultWarnAfter)
	o := &Observer{cfg: cfg, own: service.StageFrontend, began: arrival.Now()}
	o.traces.New = func() any { return new(service.Trace) }
	o.resample(&o.current)
	if cfg.Relay {
		o.own = service.StageRelay
	}
	return o
}

// Answered implements service.Tracer. The trace then has every stage but the last.
func (o *Observer) Answered(t *service.Trace, a service.Answer) {
	if t == nil {
		return
	}
	t.Timing, t.AnsweredAt = service.Timing{}, arrival.Now()
	if a.Timing != nil {
		t.Timing = *a.Timing
	}
	t.ResponseBytes, t.Err, t.Outcome = len(a.Body), a.Err, a.Outcome
	if t.Outstanding(t.AnsweredAt-t.Began, len(a.Body)) {
		t.Weight = 1
	}
	o.complete(t, t.AnsweredAt)
}

// complete adds the stages before the backend's, and makes them all add up to the time until now.
func (o *Observer) complete(t *service.Trace, now time.Duration) {
	sender, socket := service.StageClient, service.StageSocket
	if t.Relayed {
		sender = service.StageRelay
	}
	if o.cfg.Relay {
		socket = service.StageRelay
	}
	t.Stages[sender] += t.Client
	t.Stages[socket] += t.Socket
	t.Stages[o.own] += now - t.Began - t.Total()
	// The backend's stages can be a little too long, since loops read the clock seldom, and other machines' run at other rates.
	for t.Stages[o.own] < 0 {
		longest := slices.Index(t.Stages[:], slices.Max(t.Stages[:]))
		moved := min(-t.Stages[o.own], t.Stages[longest])
		t.Stages[longest] -= moved
		t.Stages[o.own] += moved
	}
}

// End implements service.Tracer.
func (o *Observer) End(t *service.Trace) {
	if t == nil {
		return
	}
	now := arrival.Now()
	if t.AnsweredAt == 0 {
		o.complete(t, now)
	} else {
		t.Stages[service.StageAnswer] += now - t.AnsweredAt
	}
	if !service.Matters(t.AnsweredAt-t.Began, now-t.Began) {
		t.Awaited = 0 // The answer was ready long before.
	}
	if s := &o.stripes[t.Holder.Client%callstats.Stripes]; t.Weight > 0 {
		s.mu.Lock()
		s.add(t, now-t.Began, o.cfg.WarnAfter)
		s.mu.Unlock()
	}
	o.cfg.Spans.Offer(t)
	o.traces.Put(t)
}

// Figures returns the histograms of all calls so far.
func (o *Observer) Figures() *service.StageFigures {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.collect()
	figures := o.totals
	figures.Merge(&o.current.StageFigures)
	figures.DroppedSpans = o.cfg.Spans.Dropped()
	return &figures
}

// collect empties the stripes into the current second. It needs o.mu.
func (o *Observer) collect() {
	for i := range o.stripes {
		s := &o.stripes[i]
		s.mu.Lock()
		o.current.take(&s.tally)
		s.mu.Unlock()
	}
}
