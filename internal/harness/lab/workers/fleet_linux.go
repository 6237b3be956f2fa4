package workers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
)

const (
	// patience is how long a program may take to start, and the workers to finish their jobs after the run.
	patience     = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Config describes a fleet.
type Config struct {
	Scenario  *scenario.Scenario
	Endpoints []string // the replicas' client URLs
	Program   string   // steadyhand, for the relays
	Helper    []string // a command that calls supervise.Main
	Sockets   string   // a folder with a short path
	Logs      string
	Note      func(format string, args ...any) // reports an event; any goroutine may call it
}

// A Fleet is the workers and their relays.
type Fleet struct {
	Config
	Meter meter.Meter // of the jobs; one that was never done counts as failed

	scheduler *clientv3.Client
	workers   []*worker
	tier      []*supervise.Process
	processes []*supervise.Process
	reading   sync.WaitGroup
}

// Start returns once every worker holds its lock. After an error, nothing is left running.
func Start(ctx context.Context, config Config) (_ *Fleet, err error) {
	f := &Fleet{Config: config}
	defer func() {
		if err != nil {
			f.Stop()
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if f.scheduler, err = client.New(clientv3.Config{Endpoints: f.Endpoints}); err != nil {
		return nil, err
	}
	upstream, err := f.startTier(ctx)
	if err != nil {
		return nil, err
	}
	for range f.Scenario.Workers.Copies {
		for _, command := range f.Scenario.Workers.Commands {
			if err := f.addWorker(ctx, command, upstream); err != nil {
				return nil, err
			}
		}
	}
	for _, w := range f.workers {
		if err := w.awaitLock(ctx, f.scheduler); err != nil {
			return nil, fmt.Errorf("%w: see %s", err, f.logPath(w.name))
		}
	}
	return f, nil
}

// startTier returns the URLs that the workers' own relays are to use.
func (f *Fleet) startTier(ctx context.Context) (urls []string, err error) {
	if f.Scenario.Workers.Tier == 0 {
		return f.Endpoints, nil
	}
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)) // Several labs may share the loopback device.
	for i := range f.Scenario.Workers.Tier {
		url := fmt.Sprintf("http://%s%d:23790", network, i+1)
		p, err := f.startRelay(ctx, tierName(i), url, f.Endpoints)
		if err != nil {
			return nil, err
		}
		f.tier, urls = append(f.tier, p), append(urls, url)
	}
	return urls, nil
}

func tierName(i int) string { return fmt.Sprint("tier", i+1) }

func (f *Fleet) logPath(name string) string { return filepath.Join(f.Logs, name+".log") }

// startRelay returns once the relay knows of a leader.
func (f *Fleet) startRelay(ctx context.Context, name, url string, upstream []string, flags ...string) (*supervise.Process, error) {
	log, err := os.Create(f.logPath(name))
	if err != nil {
		return nil, err
	}
	argv := []string{f.Program, "relay", "--name", name, "--listen-client-urls", url, "--endpoints", strings.Join(upstream, ",")}
	p, err := f.start(log, append(argv, flags...)...)
	for ; err == nil; time.Sleep(pollInterval) {
		if status, _ := client.Inspect(ctx, url, nil); status.GetLeader() != 0 {
			return p, nil
		}
		err = ctx.Err()
	}
	return nil, fmt.Errorf("starting the relay %s: %w", name, err)
}

// start closes output.
func (f *Fleet) start(output *os.File, argv ...string) (*supervise.Process, error) {
	defer output.Close()
	p, err := supervise.Start(f.Helper, supervise.Spec{Argv: argv}, output)
	if err == nil {
		f.processes = append(f.processes, p)
	}
	return p, err
}

func (f *Fleet) addWorker(ctx context.Context, command, upstream []string) error {
	w := &worker{name: fmt.Sprint("w", len(f.workers)+1), meter: &f.Meter, note: f.Note, pending: map[string]job{}}
	endpoints := strings.ReplaceAll(strings.Join(upstream, ","), "http://", "")
	if !f.Scenario.Workers.Direct {
		endpoints = "unix://" + filepath.Join(f.Sockets, w.name+".sock")
		if _, err := f.startRelay(ctx, w.name+"-relay", endpoints, upstream, "--sidecar"); err != nil {
			return err
		}
	}
	log, err := os.Create(f.logPath(w.name))
	if err != nil {
		return err
	}
	lines, output, err := os.Pipe()
	if err != nil {
		return errors.Join(err, log.Close())
	}
	f.reading.Go(func() {
		defer log.Close()
		defer lines.Close()
		w.read(lines, log)
	})
	f.workers = append(f.workers, w)
	w.process, err = f.start(output, slices.Concat(command, []string{w.name, endpoints})...)
	return err
}

// Run gives the workers their jobs, and freezes the tier's relays, until the scenario is over.
func (f *Fleet) Run(ctx context.Context, start time.Time) {
	var running sync.WaitGroup
	defer running.Wait()
	for i, freeze := range f.Scenario.Workers.Freezes {
		running.Go(func() { f.freeze(ctx, i%len(f.tier), start.Add(freeze.Start()), start.Add(freeze.End())) })
	}
	for i, w := range f.workers {
		random := rand.New(rand.NewPCG(f.Scenario.Seed, uint64(i)))
		running.Go(func() {
			for due := time.Duration(0); due < f.Scenario.Seconds.Duration() && sleepUntil(ctx, start.Add(due)); {
				key := w.assign(job{due: due, dueAt: start.Add(due)})
				running.Go(func() { f.write(ctx, key) })
				due += scenario.Seconds(random.ExpFloat64() / f.Scenario.Workers.Rate).Duration()
			}
		})
	}
}

// write leaves a job that it cannot write to be counted as missed.
func (f *Fleet) write(ctx context.Context, key string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := f.scheduler.Put(ctx, key, ""); err != nil {
		f.Note("a job could not be written: %v", err)
	}
}

func (f *Fleet) freeze(ctx context.Context, relay int, from, to time.Time) {
	if !sleepUntil(ctx, from) {
		return
	}
	f.Note("+ pause: %s", tierName(relay))
	_ = f.tier[relay].Signal(syscall.SIGSTOP) // It fails only if the relay has exited, which Finish reports.
	sleepUntil(ctx, to)
	_ = f.tier[relay].Signal(syscall.SIGCONT)
	f.Note("- pause: %s", tierName(relay))
}

func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(at)):
		return true
	}
}

// Finish follows Run. It waits for the last jobs, and checks what the workers have said against the store.
func (f *Fleet) Finish(ctx context.Context) (tally Tally, err error) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline) && slices.ContainsFunc(f.workers, (*worker).isBusy); {
		if !sleepUntil(ctx, time.Now().Add(pollInterval)) {
			break
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, w := range f.workers {
		err = errors.Join(err, w.audit(ctx, f.scheduler, &tally))
	}
	if slices.ContainsFunc(f.processes, hasExited) {
		err = errors.Join(err, errors.New("a worker or a relay has exited"))
	}
	return tally, err
}

func hasExited(p *supervise.Process) bool {
	select {
	case <-p.Exited():
		return true
	default:
		return false
	}
}

// Stop kills the workers and the relays.
func (f *Fleet) Stop() {
	for _, p := range slices.Backward(f.processes) {
		_ = p.Kill() // It fails only if the process has exited already.
		<-p.Exited()
	}
	f.reading.Wait()
	if f.scheduler != nil {
		f.scheduler.Close()
	}
}
