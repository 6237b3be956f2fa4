package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/cluster"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/record"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/lab/workers"
)

const (
	comeBackLimit = 2 * time.Minute // after the last fault; a replica that takes longer needs a hand
	usageSamples  = 30
	prefix        = "/lab/"
)

// A conductor runs one scenario.
type conductor struct {
	plan
	progress
	cluster *cluster.Cluster
	fleet   *workers.Fleet    // nil unless the scenario has workers
	usage   [][]cluster.Usage // by second, then by replica
	result  Result

	start    time.Time // of the load
	readings []reading
	receipts []receipt
	backups  []*cluster.Backup
	archive  *cluster.Archive
}

// Conduct is the child process of Run. It reads its plan from standard input, shows progress
// on standard error, and writes the Result to standard output.
func Conduct(ctx context.Context) error {
	c := &conductor{progress: progress{out: os.Stderr}}
	if err := json.NewDecoder(os.Stdin).Decode(&c.plan); err != nil || c.Scenario == nil {
		return errors.New("this command is only for the lab's own use")
	}
	path := filepath.Join(c.Logs, "record")
	writer, err := record.Create(path, record.Header{Prefix: prefix, Part: 1, Parts: 1})
	if err != nil {
		return err
	}
	if err := errors.Join(c.experiment(ctx, writer), writer.Close(), ctx.Err()); err != nil {
		return err
	}
	c.restore(ctx)
	c.restoreArchive(ctx)
	c.line("checking the record")
	verdict, err := record.Check([]string{path}, record.Clocks{}, checker.History{Exclusive: c.fleet == nil})
	if err != nil {
		return err
	}
	c.result.Verdict = &verdict
	return json.NewEncoder(os.Stdout).Encode(&c.result)
}

func (c *conductor) experiment(ctx context.Context, writer *record.Writer) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := cluster.Config{Scenario: c.Scenario, Name: c.Name, Server: c.Server, Helper: []string{c.Self, "lab", SuperviseCommand},
		Delayer: []string{c.Self, "lab", DelayCommand}, Data: c.Data, Logs: c.Logs, Cores: c.ReplicaCores, BaseSync: c.BaseSync,
		Secure: c.Secure, Note: c.note}
	if c.NotIsolated != "" {
		config.NotIsolated = errors.New(c.NotIsolated)
	}
	c.line("starting %d replicas, with data in %s and logs in %s", c.Scenario.Replicas, c.Data, c.Logs)
	if c.cluster, err = cluster.Start(ctx, config); err != nil {
		return err
	}
	defer c.cluster.Stop()
	login, err := c.cluster.Admit(ctx, prefix)
	if err != nil {
		return err
	}
	g, err := load.New(load.Config{Login: login, Scenario: c.Scenario, Endpoints: c.cluster.Endpoints(), Stock: c.Stock,
		Prefix: prefix, Part: 1, Parts: 1, Record: writer.Add})
	if err != nil {
		return err
	}
	defer g.Close()
	if _, err := c.prepare(ctx, g, func() { c.awaitStandbys(ctx) }); err != nil {
		return err
	}
	stopArchive, err := c.startArchive(ctx)
	if err != nil {
		return err
	}
	defer stopArchive()
	stopWorkers, err := c.startWorkers(ctx)
	if err != nil {
		return err
	}
	defer stopWorkers()
	if err := c.disturb(ctx, g); err != nil {
		return err
	}
	stopArchive()
	c.audit(ctx, g)
	return nil
}

// awaitStandbys does what an operator would before relying on them. No write waits for a standby, so storing
// the keys can leave one far behind. A linearizable read is answered only once it has caught up.
func (c *conductor) awaitStandbys(ctx context.Context) {
	if c.Scenario.Standbys == 0 {
		return
	}
	c.line("waiting for the standbys to catch up")
	ctx, cancel := context.WithTimeout(ctx, comeBackLimit)
	defer cancel()
	if _, stuck := c.cluster.Await(ctx); len(stuck) > 0 {
		c.result.Unfinished = fmt.Sprintf("%v did not catch up before the load", stuck)
	}
}

// faults plans the run, and says which kinds this machine cannot inject.
func (c *conductor) faults() []scenario.Fault {
	var available []scenario.Kind
	for _, kind := range scenario.Kinds {
		if why := c.cluster.Unavailable[kind]; why == nil {
			available = append(available, kind)
		} else if c.Scenario.Random {
			c.line("no %s faults: %v", kind, why)
		}
	}
	return c.Scenario.Plan(available)
}

// disturb runs the load and the faults, and measures what clients saw.
func (c *conductor) disturb(ctx context.Context, g *load.Generator) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	faults := c.faults()
	injections := make([]cluster.Injection, len(faults))
	changesBefore := c.cluster.LeaderChanges()
	c.usage = append(c.usage, c.cluster.Usage())
	start := time.Now()
	c.start = start
	var injecting sync.WaitGroup
	for i, f := range faults {
		injecting.Go(func() {
			var err error
			if injections[i], err = c.cluster.Inject(ctx, f, start); err != nil {
				abort(err)
			}
		})
	}
	injecting.Go(func() { c.runWorkers(ctx, start) })
	collectionsBefore, cpuBefore := collections(), ownCPU()
	c.run(ctx, g, start, c.sample)
	c.result.GeneratorCores = math.Round(100*(ownCPU()-cpuBefore).Seconds()/time.Since(start).Seconds()) / 100
	c.result.Collections = collections() - collectionsBefore
	c.sample()
	c.summarizeUsage(time.Since(start))
	if injecting.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}

	var starts []time.Duration
	for i, f := range faults {
		if injections[i].Skipped == "" {
			starts = append(starts, f.Start())
		}
	}
	ruler := c.measure(g, starts)
	c.measureWindows(&g.Meter)
	c.result.Received, _ = c.during(&g.Meter, warmUp, c.Scenario.Seconds.Duration())
	for i, b := range c.Scenario.Bursts { // they come first
		c.result.Bursts[i].Received, c.result.Bursts[i].LeaderChanges = c.during(&g.Meter, b.Start(), b.End())
	}
	for i, f := range faults {
		d := Disturbance{What: f.String(), At: float64(f.At), Replicas: injections[i].Replicas, Skipped: injections[i].Skipped}
		if backup := injections[i].Backup; backup != nil {
			c.backups = append(c.backups, backup)
			f.For = scenario.Seconds(backup.Took.Seconds())
		}
		if d.Skipped == "" {
			ruler.measure(&d, f.Span, injections[i].Onset, f.Kind.Restarts())
			d.Received, d.LeaderChanges = c.during(&g.Meter, f.Start(), f.End())
		} else if !c.maySkip(f) {
			c.result.Unfinished = cmp.Or(c.result.Unfinished, fmt.Sprintf("at %g s, %s was skipped: %s", d.At, d.What, d.Skipped))
		}
		for _, took := range injections[i].ServingAgain {
			d.ServingAgain = append(d.ServingAgain, meter.Millis(took))
		}
		c.result.Faults = append(c.result.Faults, d)
	}
	c.measureSwaps(&g.Meter)
	c.result.LeaderChanges = c.cluster.LeaderChanges() - changesBefore
	c.result.judge(c.Scenario.Expect)
	c.recordCourse(ruler.Meter, changesBefore)
	return nil
}

// measureSwaps times each demotion from the start of the replica's latest fault.
func (c *conductor) measureSwaps(latencies *meter.Meter) {
	for _, demotion := range c.cluster.Demotions() {
		at := demotion.At.Sub(c.start)
		swap := Swap{Replica: demotion.Replica, At: at.Seconds(), After: meter.Never.Seconds()}
		for _, d := range c.result.Faults {
			if slices.Contains(d.Replicas, swap.Replica) && d.At < swap.At {
				swap.After = min(swap.After, swap.At-d.At)
			}
		}
		swap.P99 = meter.Millis(latencies.Between(at-time.Second, at+time.Second).P99)
		c.result.Swaps = append(c.result.Swaps, swap)
	}
	for _, o := range c.cluster.Obstacles() {
		c.result.SwapObstacles = append(c.result.SwapObstacles, SwapObstacle{At: o.At.Sub(c.start).Seconds(), Why: o.Why})
	}
}

// maySkip reports whether a run can pass without a fault: this machine cannot inject it, or the
// schedule is random, and so crowds its faults on purpose.
func (c *conductor) maySkip(f scenario.Fault) bool {
	return c.cluster.Unavailable[f.Kind] != nil || c.Scenario.Random
}

// restore times the restoring of each backup. If one fails, the record is still worth checking.
func (c *conductor) restore(ctx context.Context) {
	for _, b := range c.backups {
		c.line("restoring a backup")
		took, err := c.cluster.Restore(ctx, b)
		if err != nil {
			c.result.Unfinished = cmp.Or(c.result.Unfinished, err.Error())
			return
		}
		c.result.Backups = append(c.result.Backups, Backup{Bytes: b.Bytes, Save: meter.Millis(b.Took), Restore: meter.Millis(took)})
	}
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for wrong arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// collections counts this process's garbage collections so far.
func collections() uint64 {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	return cycles[0].Value.Uint64()
}

func (c *conductor) recordCourse(latencies *meter.Meter, earlierChanges int) {
	course := newCourse(c.Scenario, latencies)
	course.Server, course.Stock = filepath.Base(c.Server[0]), c.Stock
	if c.Server[0] == c.Self {
		course.Server = "Steadyhand"
	}
	for _, change := range c.cluster.Changes()[earlierChanges:] {
		course.Leaders = append(course.Leaders, Takeover{change.At.Sub(c.start).Seconds(), change.Leader})
	}
	c.result.Course = course
}

// sample notes what the replicas take, and describes it for the progress line.
func (c *conductor) sample() string {
	usage := c.cluster.Usage()
	c.usage = append(c.usage, usage)
	c.noteReceived()
	c.readings = append(c.readings, newReading(c.start, usage))
	var memory, disk int
	for _, u := range usage {
		memory, disk = max(memory, u.MemoryMiB), max(disk, u.DiskMiB)
	}
	return fmt.Sprintf("  %s leads, most MiB: %d memory, %d disk%s", c.cluster.Leader(), memory, disk, c.recentJobs())
}

func (c *conductor) summarizeUsage(elapsed time.Duration) {
	step := (len(c.usage) + usageSamples - 1) / usageSamples
	c.result.SampleSeconds = step
	size := &Size{StateBytes: int64(c.Scenario.Keys) * int64(c.Scenario.ValueBytes)}
	c.result.Size = size
	for i := range c.Scenario.Machines() {
		cpu := c.usage[len(c.usage)-1][i].CPU - c.usage[0][i].CPU
		r := ReplicaUsage{Cores: math.Round(100*cpu.Seconds()/elapsed.Seconds()) / 100}
		for span := range slices.Chunk(c.usage, step) {
			var memory, disk int
			for _, second := range span {
				memory, disk = max(memory, second[i].MemoryMiB), max(disk, second[i].DiskMiB)
			}
			r.MemoryMiB, r.DiskMiB = append(r.MemoryMiB, memory), append(r.DiskMiB, disk)
		}
		size.StoredMiB = max(size.StoredMiB, c.usage[0][i].MemoryMiB)
		size.MemoryMiB, size.DiskMiB = max(size.MemoryMiB, slices.Max(r.MemoryMiB)), max(size.DiskMiB, slices.Max(r.DiskMiB))
		var checkpoints []int
		for _, second := range c.usage {
			checkpoints = append(checkpoints, second[i].Checkpoints)
		}
		r.CheckpointsAt = checkpointTimes(checkpoints)
		c.result.Replicas = append(c.result.Replicas, r)
	}
}

// audit looks at the cluster once every fault has been lifted. If it is in too bad a state to
// be read, the record so far is still worth checking.
func (c *conductor) audit(ctx context.Context, g *load.Generator) {
	c.line("waiting for every replica to serve")
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, comeBackLimit)
	defer cancel()
	serving, stuck := c.cluster.Await(limited)
	c.result.WholeAgain, c.result.Stuck = meter.Millis(time.Since(began)), stuck
	if len(stuck) > 0 {
		c.result.WholeAgain = meter.Millis(meter.Never)
	}
	err := errors.New("no replica serves, so nothing could be read back")
	if len(serving) > 0 {
		c.line("reading everything back, and comparing %d replicas", len(serving))
		if err = g.Finish(ctx); err == nil {
			err = g.Compare(ctx, serving)
		}
	}
	if err != nil {
		c.result.Unfinished = err.Error()
	}
	c.result.Crashes = c.cluster.Crashes()
}
