package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.opentelemetry.io/otel/propagation"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

const (
	callersTrace, callersSpan = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"

	sampledParent   = "00-" + callersTrace + "-" + callersSpan + "-01"
	unsampledParent = "00-" + callersTrace + "-" + callersSpan + "-00"
)

// A collector takes spans over OTLP, on loopback.
type collector struct {
	collectorpb.UnimplementedTraceServiceServer
	address string
	hangs   bool

	mu       sync.Mutex
	received []*tracepb.ResourceSpans
}

func startCollector(t *testing.T, hangs bool) *collector {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	c, server := &collector{address: listener.Addr().String(), hangs: hangs}, grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, c)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return c
}

func (c *collector) Export(ctx context.Context, r *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	c.mu.Lock()
	c.received = append(c.received, r.ResourceSpans...)
	c.mu.Unlock()
	if c.hangs {
		<-ctx.Done()
	}
	return new(collectorpb.ExportTraceServiceResponse), nil
}

func (c *collector) flags(instance string, more ...string) []string {
	return append(more, "--enable-distributed-tracing", "--distributed-tracing-address="+c.address, "--distributed-tracing-instance-id="+instance)
}

// spans returns those of one instance.
func (c *collector) spans(instance string) (spans []*tracepb.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.received {
		if strings.Contains(r.Resource.String(), instance) {
			for _, scope := range r.ScopeSpans {
				spans = append(spans, scope.Spans...)
			}
		}
	}
	return spans
}

// awaitPuts waits for so many spans of puts, with children that fill them exactly.
func (c *collector) awaitPuts(t *testing.T, instance string, want int) (puts []*tracepb.Span) {
	t.Helper()
	eventually(t, func() error {
		spans := c.spans(instance)
		puts = slices.DeleteFunc(slices.Clone(spans), func(s *tracepb.Span) bool { return s.Name != "put" })
		if len(puts) < want {
			return fmt.Errorf("%s has sent %d puts, of %d", instance, len(puts), want)
		}
		return nil
	})
	for _, put := range puts {
		var sum uint64
		var stages []string
		for _, s := range c.spans(instance) {
			if slices.Equal(s.ParentSpanId, put.SpanId) {
				sum, stages = sum+s.EndTimeUnixNano-s.StartTimeUnixNano, append(stages, s.Name)
			}
		}
		if sum != put.EndTimeUnixNano-put.StartTimeUnixNano || !slices.Contains(stages, "sync") || strings.Contains(put.String(), "secret") {
			t.Errorf("%v has the stages %v, of %d ns", put, stages, sum)
		}
	}
	if len(puts) != want {
		t.Errorf("%s has sent %d puts, and not %d", instance, len(puts), want)
	}
	return puts
}

// under gives a call a parent, both as gRPC's instrumentation does and as OpenTelemetry's API does.
func under(ctx context.Context, parent string) context.Context {
	ctx = metadata.AppendToOutgoingContext(ctx, "traceparent", parent)
	return propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{"traceparent": parent})
}

func TestSpansFollowTheCallersByEachProtocolAndThroughARelay(t *testing.T) {
	t.Parallel()
	collector := startCollector(t, false)
	c, _ := explainingCluster(t, 1, collector.flags("the-replica")...)
	relay := explainingRelay(t, c, collector.flags("the-relay")...)
	for _, endpoint := range []string{c.Endpoints()[0], relay.Endpoint()} {
		by := putters(t, endpoint)
		for _, parent := range []string{unsampledParent, "malformed", strings.Repeat("0", 5000)} {
			by["grpc"](under(patient(t), parent), "secret-key")
			by["native"](under(patient(t), parent), "secret-key")
		}
		for _, put := range by {
			put(under(patient(t), sampledParent), "secret-key")
		}
	}
	for _, put := range slices.Concat(collector.awaitPuts(t, "the-replica", 6), collector.awaitPuts(t, "the-relay", 3)) {
		if hex.EncodeToString(put.TraceId) != callersTrace || hex.EncodeToString(put.ParentSpanId) != callersSpan {
			t.Errorf("%v is not the caller's", put)
		}
	}
}

func TestTheSamplingRateIsForCallsWithoutAParent(t *testing.T) {
	t.Parallel()
	collector := startCollector(t, false)
	c, _ := explainingCluster(t, 1, collector.flags("the-replica", "--distributed-tracing-sampling-rate=1000000")...)
	put := putters(t, c.Endpoints()[0])["grpc"]
	put(under(patient(t), unsampledParent), "k")
	put(patient(t), "k")
	if put := collector.awaitPuts(t, "the-replica", 1)[0]; len(put.ParentSpanId) > 0 {
		t.Errorf("%v has a parent", put)
	}
}

// More spans are made than any queue holds, and the collector takes none.
func TestACollectorThatHangsOrIsAbsentHoldsUpNoCallAndNoStop(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *collector{
		"hangs":  func(t *testing.T) *collector { return startCollector(t, true) },
		"absent": func(t *testing.T) *collector { return &collector{address: freeAddress(t)} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := explainingCluster(t, 1, start(t).flags("r", "--distributed-tracing-sampling-rate=1000000")...)
			own, ctx := connect(t, c.Endpoints()...), patient(t)
			for range 5 {
				var calling sync.WaitGroup
				for range 2000 {
					calling.Go(func() {
						if _, err := own.Get(ctx, "k"); err != nil {
							t.Error(err)
						}
					})
				}
				calling.Wait()
			}
			eventually(t, func() error {
				stdout, _, _ := steadyhand(t, "status", "--last-minute", "--timeout=1m", endpointsFlag(c))
				return holds(stdout, "ITS STAGES")
			})
			must(t, c.Roll(ctx, 0))
		})
	}
}

func TestBadFlagsForExplainingAreRefused(t *testing.T) {
	serve := []string{"serve", "--data-dir", t.TempDir(), "--listen-client-urls=http://" + freeAddress(t), "--listen-peer-urls=http://" + freeAddress(t)}
	mustRefuse(t, "must not be negative", append(serve, "--warning-unary-request-duration=-1s")...)
	mustRefuse(t, "must be from 0 to 1000000", append(serve, "--enable-distributed-tracing", "--distributed-tracing-sampling-rate=1000001")...)
}
