package main

import (
	"errors"
	"time"

	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/observe/explain"
)

// explainingFlags are etcd's, with its defaults.
func explainingFlags(f *pflag.FlagSet, e *node.Explaining) {
	e.WarnAfter = explain.DefaultWarnAfter
	f.Var((*threshold)(&e.WarnAfter), "warning-unary-request-duration", "log the calls that take this long, with their stages, up to four a second")
	f.BoolVar(&e.Tracing.Enabled, "enable-distributed-tracing", false, "send sampled calls and their stages to an OpenTelemetry collector")
	f.StringVar(&e.Tracing.Address, "distributed-tracing-address", "localhost:4317", "the collector's host and port, for OTLP over gRPC without TLS")
	f.StringVar(&e.Tracing.ServiceName, "distributed-tracing-service-name", "etcd", "the service.name of the spans")
	f.StringVar(&e.Tracing.InstanceID, "distributed-tracing-instance-id", "", "the service.instance.id of the spans")
	f.IntVar(&e.Tracing.PerMillion, "distributed-tracing-sampling-rate", 0, "how many in a million calls without a traceparent are sampled; the others are if their callers' spans are")
}

// A threshold is a duration that is not negative.
type threshold time.Duration

func (t *threshold) String() string { return time.Duration(*t).String() }
func (*threshold) Type() string     { return "duration" }

func (t *threshold) Set(text string) error {
	d, err := time.ParseDuration(text)
	if err == nil && d < 0 {
		err = errors.New("it must not be negative")
	}
	*t = threshold(d)
	return err
}
