package main

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// A lane says what a stage may run beside, when stages overlap:
//
//	realTime:  | builds | a few stages at once      |
//	compute:   | a few stages, at the idle priority | then each exclusive stage, alone
type lane int

const (
	// realTime stages wait on real clocks, so they fail if they are starved. They mostly sleep. Each
	// of their test processes has a network namespace, since some use fixed ports.
	realTime lane = iota
	// compute stages give the same result however slowly they run, so they get the cycles left over.
	compute
	// exclusive stages measure time, or do as much as they can in a fixed time.
	exclusive
)

// These are chosen for 32 cores. journal/quick-ci.md has the measurements.
const (
	coresToOverlap = 16
	// realTimeCapacity is the most that the weights of the running real-time stages may add up to.
	realTimeCapacity = 3
	// One compute stage can fill the machine. The others use the cores while it compiles, or ends on one long test.
	computeAtOnce = 3
	buildsAtOnce  = 4
	shardCount    = 4
)

// A machine holds the starts of command lines with which stages are kept apart. Each is nil if it does not work here.
type machine struct {
	isolate []string // gives the rest of the line a network of its own
	yield   []string // runs the rest of the line only when a core would be idle, and never on the first quarter of them
}

func probeMachine() machine {
	ifItWorks := func(prefix ...string) []string {
		if exec.Command(prefix[0], slices.Concat(prefix[1:], []string{"true"})...).Run() != nil {
			return nil
		}
		return prefix
	}
	cores := allowedCores()
	return machine{
		isolate: ifItWorks("unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"),
		// The simulator draws its number of seeds from GOMAXPROCS, which therefore stays that of the whole machine.
		yield: ifItWorks("chrt", "--idle", "0", "taskset", "-c", strings.Join(cores[len(cores)/4:], ","),
			"env", fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0))),
	}
}

// A runner runs stages, and prints their output.
type runner struct {
	ctx     context.Context
	scratch string // a temporary folder that all jobs share
	began   time.Time

	mu       sync.Mutex
	out      io.Writer
	finished []*job
}

// inTurn runs one stage at a time, and shows its output as it comes.
func (r *runner) inTurn(stages []*stage) {
	for _, s := range stages {
		r.run(&job{name: s.name, live: r.out}, s.run)
	}
}

// overlapping runs the lanes side by side. It shows a stage's output when the stage ends.
func (r *runner) overlapping(stages []*stage, m machine) {
	if m.yield == nil {
		r.inTurn(stages)
		return
	}
	lanes := map[lane][]*stage{}
	for _, s := range stages {
		lanes[s.lane] = append(lanes[s.lane], s)
	}
	var both sync.WaitGroup
	both.Go(func() {
		r.build(stages)
		r.realTimeLane(lanes[realTime], m.isolate)
	})
	both.Go(func() { r.computeLane(lanes[compute], m.yield) })
	both.Wait()
	r.inTurn(lanes[exclusive])
}

// build does the stages' compiling, each step once, so that no compiler competes with a real-time test.
// It also fetches the modules, which a test could not do from its namespace.
func (r *runner) build(stages []*stage) {
	var steps []*buildStep
	for _, s := range stages {
		for _, step := range s.needs {
			if !slices.Contains(steps, step) {
				steps = append(steps, step)
			}
		}
	}
	var running errgroup.Group
	running.SetLimit(buildsAtOnce)
	for _, step := range steps {
		running.Go(func() error {
			r.run(&job{name: "build " + step.name}, step.run)
			return nil
		})
	}
	_ = running.Wait()
}

// realTimeLane starts the stages in order, as capacity comes free. Without namespaces, it runs one process at a time.
func (r *runner) realTimeLane(stages []*stage, isolate []string) {
	capacity := semaphore.NewWeighted(realTimeCapacity)
	var running sync.WaitGroup
	for _, s := range stages {
		weight := int64(max(s.weight, 1))
		if isolate == nil {
			weight = realTimeCapacity
		}
		_ = capacity.Acquire(context.Background(), weight) // It fails only if the context ends.
		running.Go(func() {
			defer capacity.Release(weight)
			r.run(&job{name: s.name, isolate: isolate, sharded: isolate != nil}, s.run)
		})
	}
	running.Wait()
}

func (r *runner) computeLane(stages []*stage, yield []string) {
	var running errgroup.Group
	running.SetLimit(computeAtOnce)
	for _, s := range stages {
		running.Go(func() error {
			r.run(&job{name: s.name, prefix: yield, sharded: true}, s.run)
			return nil
		})
	}
	_ = running.Wait()
}

// run does one job, and reports its start and its end.
func (r *runner) run(j *job, do func(*job)) {
	j.ctx, j.scratch, j.beganAt = r.ctx, r.scratch, time.Since(r.began)
	r.mu.Lock()
	fmt.Fprintf(r.out, "== %s begins, at %.0f s\n", j.name, j.beganAt.Seconds())
	r.mu.Unlock()

	if r.ctx.Err() == nil {
		do(j)
	} else {
		j.failf("not run, since the run was interrupted")
	}
	j.took = time.Since(r.began) - j.beganAt

	r.mu.Lock()
	defer r.mu.Unlock()
	outcome := "passed"
	if len(j.failures) > 0 {
		outcome = "FAILED"
	}
	fmt.Fprintf(r.out, "== %s %s, in %.0f s\n%s", outcome, j.name, j.took.Seconds(), strings.Join(j.held, ""))
	r.finished = append(r.finished, j)
}
