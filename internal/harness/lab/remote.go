package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pbnjay/memory"

	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/record"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/node/heap"
)

// Load runs one part's share of a scenario's load, without its faults, against a cluster that is already running,
// reads everything back, and leaves the record in a file for record.Check.
func Load(ctx context.Context, config load.Config, path string, out io.Writer) (result *Result, err error) {
	if err := config.Scenario.Validate(); err != nil {
		return nil, err
	}
	whole := config.Scenario
	if whole.Clients < config.Parts {
		return nil, errors.New("there are fewer clients than parts")
	}
	config.Scenario = whole.Share(config.Part, config.Parts)
	writer, err := record.Create(path, record.Header{Prefix: config.Prefix, Part: config.Part, Parts: config.Parts})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	config.Record = writer.Add
	g, err := load.New(config)
	if err != nil {
		return nil, err
	}
	defer g.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := &progress{out: out}
	start, err := p.prepare(ctx, g, func() {})
	if err != nil {
		return nil, err
	}
	p.run(ctx, g, start, func() string { return "" })
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	result = &Result{}
	result.measure(g.Scenario, &g.Meter, g.Stats(), nil)
	if err := g.Finish(ctx); err != nil {
		result.Unfinished = err.Error()
	}
	writer.Timing = &record.Timing{Scenario: whole, Start: start, Latencies: g.Meter.Latencies(), Stats: g.Stats(), Unfinished: result.Unfinished}
	return result, nil
}

// A progress shows a run second by second, with the events of each second.
type progress struct {
	out io.Writer

	mu     sync.Mutex
	events []string
}

func (p *progress) note(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.events = append(p.events, fmt.Sprintf(format, args...))
}

// line prints a line, followed by the events since the last.
func (p *progress) line(format string, args ...any) {
	p.mu.Lock()
	events := p.events
	p.events = nil
	p.mu.Unlock()
	text := fmt.Sprintf(format, args...)
	if len(events) > 0 {
		text += "  [" + strings.Join(slices.Compact(events), "] [") + "]"
	}
	fmt.Fprintln(p.out, time.Now().Format(time.TimeOnly), text)
}

// prepare also keeps the generator's own pauses out of the figures, until ctx ends. Collections are
// rare, and the heap that will be used between them is touched now,
// because fresh pages are slow in a virtual machine. It calls stored once the keys are, before any lease is running.
func (p *progress) prepare(ctx context.Context, g *load.Generator, stored func()) (start time.Time, err error) {
	const least = 64 << 20
	garbageBytes := max(generatorHeapBytes(g.Scenario), least)
	heap.ManageWarm(ctx, garbageBytes)
	p.line("storing %d keys under %s", g.Scenario.Keys, g.Prefix)
	return g.Prepare(ctx, func() {
		stored()
		// After an early collection the runtime gives back the memory that was touched. So only a
		// heap that is meant to last the whole run is emptied first.
		if garbageBytes > mostCycledBytes {
			runtime.GC()
		}
	})
}

// mostCycledBytes is the most garbage that a generator makes between collections, if it is to have any.
const mostCycledBytes = 4 << 30

// generatorHeapBytes is how much garbage the generator makes between two collections. Each stops
// all of its clients together, as would never happen to separate machines: for 40 ms at full load,
// and for seconds with an overload's goroutines or a huge heap to sweep. So a heavy run gets enough
// to need none if the machine can spare it, and otherwise little enough to keep each one short.
func generatorHeapBytes(s *scenario.Scenario) int {
	const perCommandASecond, most, fullLoad = 64 << 10, mostCycledBytes, 50_000
	const perCommand, shareOfMachine = 4500, 4 // and twice that for one that is retried
	var peak, commands float64
	for at := time.Duration(0); at < s.Seconds.Duration(); at += time.Second {
		peak, commands = max(peak, s.RateAt(at)), commands+s.RateAt(at)
	}
	size, spare := min(peak*perCommandASecond, most), float64(memory.TotalMemory()/shareOfMachine)
	if wholeRun := commands * perCommand; peak >= fullLoad && wholeRun <= spare && !s.Bare { // Bare clients have few stacks to scan.
		size = max(size, wholeRun*float64(1+min(s.Retries, 1)))
	}
	if _, creeps := s.Creep(); creeps && size > most {
		size = spare // most of its commands meet overload, where each makes far more garbage
	}
	return int(min(size, spare))
}

// run sends the load. Each second it prints the commands that ended, and what extra returns.
func (p *progress) run(ctx context.Context, g *load.Generator, start time.Time, extra func() string) {
	p.line("%6s %8s %7s %8s %8s", "second", "answered", "failed", "p50 ms", "p99 ms")
	done := make(chan struct{})
	go func() {
		defer close(done)
		g.Run(ctx, start)
	}()
	for {
		second := int(max(0, time.Since(start))/time.Second) + 1 // a starved generator skips lines
		select {
		case <-done:
			return
		case <-time.After(time.Until(start.Add(time.Duration(second) * time.Second))):
		}
		s := g.Meter.Recent()
		p.line("%6d %8d %7d %8s %8s%s", second, s.Answered, s.Failed, millis(meter.Millis(s.P50)), millis(meter.Millis(s.P99)), extra())
	}
}
