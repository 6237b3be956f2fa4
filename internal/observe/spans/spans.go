// Package spans sends calls and their stages to an OpenTelemetry collector.
//
// No span is open while a call runs. A finished trace is copied to a queue, and becomes a span, with a child for each
// stage, on another goroutine. So a collector that is slow or absent costs only spans.
//
// A span has no key and no user's name, since a collector's readers need not have the right to see those.
package spans

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	otelcodes "go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

const (
	// Million is the highest sampling rate.
	Million = 1_000_000
	// queuedCalls is how many calls may wait for Export. That bounds the work that callers can ask for with a header.
	queuedCalls = 1024
	// closeTime is how long a stopping process waits for its collector.
	closeTime = time.Second
)

// Config has etcd's flags for tracing.
type Config struct {
	Enabled                          bool
	Address, ServiceName, InstanceID string
	// PerMillion is how many of the calls that have no traceparent are sampled. The others are if their callers' spans are.
	PerMillion int
}

// An Exporter turns traces into spans. A nil one does nothing. Its methods are safe for concurrent use.
type Exporter struct {
	perMillion int
	provider   *sdk.TracerProvider
	queue      chan service.Trace
	dropped    atomic.Uint64
}

// New returns an exporter, which must be closed, or nil if tracing is off. It does not wait for the collector.
func New(cfg Config, log *slog.Logger) (*Exporter, error) {
	if !cfg.Enabled {
		return nil, nil
	}
	if cfg.PerMillion < 0 || cfg.PerMillion > Million {
		return nil, fmt.Errorf("--distributed-tracing-sampling-rate must be from 0 to %d, not %d", Million, cfg.PerMillion)
	}
	collector, err := otlptracegrpc.New(context.Background(), otlptracegrpc.WithInsecure(), otlptracegrpc.WithEndpoint(cfg.Address))
	if err != nil {
		return nil, fmt.Errorf("--distributed-tracing-address: %w", err)
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("spans were lost", "collector", cfg.Address, "error", err) }))
	identity := []attribute.KeyValue{attribute.String("service.name", cfg.ServiceName)}
	if cfg.InstanceID != "" {
		identity = append(identity, attribute.String("service.instance.id", cfg.InstanceID))
	}
	provider := sdk.NewTracerProvider(
		sdk.WithBatcher(collector, sdk.WithMaxQueueSize(queuedCalls*int(1+service.Stages)), sdk.WithBatchTimeout(time.Second)),
		sdk.WithResource(resource.NewSchemaless(identity...)),
		sdk.WithSampler(sdk.AlwaysSample()), // Samples has chosen.
	)
	return &Exporter{perMillion: cfg.PerMillion, provider: provider, queue: make(chan service.Trace, queuedCalls)}, nil
}

// parentOf returns a context with the span that a traceparent names, or with none if it is malformed.
func parentOf(header string) context.Context {
	return propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{service.TraceParentKey: header})
}

// Offer is shown each trace that has ended, and copies those that are to be exported. It does not block.
func (e *Exporter) Offer(t *service.Trace) {
	if !t.Exported {
		return
	}
	select {
	case e.queue <- *t:
	default:
		e.dropped.Add(1)
	}
}

// Samples decides whether to export a call with that traceparent, which may be empty.
func (e *Exporter) Samples(header string) bool {
	if e == nil {
		return false
	}
	if header != "" {
		if parent := trace.SpanContextFromContext(parentOf(header)); parent.IsValid() {
			return parent.IsSampled()
		}
	}
	return rand.IntN(Million) < e.perMillion
}

// Dropped counts the sampled calls that found the queue full.
func (e *Exporter) Dropped() uint64 {
	if e == nil {
		return 0
	}
	return e.dropped.Load()
}

// Export makes spans of the calls that are queued now. It does not wait for the collector, and is for one goroutine.
func (e *Exporter) Export(describe func(*service.Trace) *api.SampledCall) {
	if e == nil {
		return
	}
	for range len(e.queue) {
		t := <-e.queue
		e.export(&t, describe(&t))
	}
}

// export lays the stages end to end, in their usual order. Their lengths are exact, but one that came in parts is shown whole.
func (e *Exporter) export(t *service.Trace, c *api.SampledCall) {
	tracer, at := e.provider.Tracer("steadyhand"), arrival.TimeOfDay(t.Began)
	ctx, call := tracer.Start(parentOf(t.Parent), top.VerbOf(c), trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(at),
		trace.WithAttributes(
			attribute.String("client.address", c.Client),
			attribute.Int("rpc.grpc.status_code", int(c.ErrorCode)),
			attribute.Int("steadyhand.request_bytes", t.RequestBytes),
			attribute.Int("steadyhand.response_bytes", t.ResponseBytes),
			attribute.StringSlice("steadyhand.waited_for", c.Explanation.WaitedFor),
		))
	if c.Failed {
		call.SetStatus(otelcodes.Error, codes.Code(c.ErrorCode).String())
	}
	for _, stage := range c.Explanation.Stages {
		_, span := tracer.Start(ctx, stage.Name, trace.WithTimestamp(at))
		at = at.Add(time.Duration(stage.Took))
		span.End(trace.WithTimestamp(at))
	}
	call.End(trace.WithTimestamp(at))
}

// Close sends what Export has made, if the collector takes it soon.
func (e *Exporter) Close() {
	if e != nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeTime)
		defer cancel()
		_ = e.provider.Shutdown(ctx) // It has reported what it lost.
	}
}
