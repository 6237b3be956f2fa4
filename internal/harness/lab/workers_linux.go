package lab

import (
	"context"
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/workers"
)

// startWorkers starts the scenario's workers, if it has any.
func (c *conductor) startWorkers(ctx context.Context) (stop func(), err error) {
	if c.Scenario.Workers == nil {
		return func() {}, nil
	}
	c.line("starting the workers")
	c.fleet, err = workers.Start(ctx, workers.Config{Scenario: c.Scenario, Endpoints: c.cluster.Endpoints(),
		Program: c.Self, Helper: c.cluster.Helper, Sockets: c.Data, Logs: c.Logs, Note: c.note})
	return c.fleet.Stop, err
}

func (c *conductor) runWorkers(ctx context.Context, start time.Time) {
	if c.fleet == nil {
		return
	}
	c.fleet.Run(ctx, start)
	tally, err := c.fleet.Finish(ctx)
	if c.result.Workers = &tally; err != nil {
		c.result.Unfinished = err.Error()
	}
}

// recentJobs is the workers' part of the progress line.
func (c *conductor) recentJobs() string {
	if c.fleet == nil {
		return ""
	}
	jobs := c.fleet.Meter.Recent()
	return fmt.Sprintf("; %d jobs, p99 %s ms", jobs.Answered, millis(meter.Millis(jobs.P99)))
}

// measure is Result.measure. If there are workers, the latencies are those of their jobs, and a frozen relay is a fault too.
func (c *conductor) measure(g *load.Generator, faultStarts []time.Duration) *ruler {
	if c.fleet == nil {
		return c.result.measure(g.Scenario, &g.Meter, g.Stats(), faultStarts)
	}
	freezes := c.Scenario.Workers.Freezes
	for _, freeze := range freezes {
		faultStarts = append(faultStarts, freeze.Start())
	}
	m := c.result.measure(g.Scenario, &c.fleet.Meter, g.Stats(), faultStarts)
	c.result.Failed += g.Meter.Between(0, m.length).Failed
	for _, freeze := range freezes {
		d := Disturbance{What: "pause on a relay of the tier", At: float64(freeze.At)}
		m.measure(&d, freeze, freeze.Start(), false)
		c.result.Faults = append(c.result.Faults, d)
	}
	return m
}
