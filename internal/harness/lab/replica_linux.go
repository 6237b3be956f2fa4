package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/lab/cgroup"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/network"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
)

// askAhead is how long before a fault every machine asks who leads.
const askAhead = 250 * time.Millisecond

// ReplicaOptions describe one replica of an experiment on several machines.
type ReplicaOptions struct {
	Load   load.Config // the whole scenario, every replica's client URL, the prefix and the number of parts
	Self   string      // which of those URLs is this replica's
	Device string      // the network device for loss
	Argv   []string
}

func (o *ReplicaOptions) validate() error {
	s := o.Load.Scenario
	if !slices.Contains(o.Load.Endpoints, o.Self) {
		return errors.New("--self must be one of --endpoints")
	}
	if o.Load.Parts < 2 || o.Load.Prefix == "" || s.Random {
		return errors.New("it needs the --prefix of a load of 2 or more --parts, and a scenario that is not random")
	}
	var free time.Duration
	for _, f := range s.Plan(nil) {
		switch {
		case !slices.Contains([]scenario.Kind{scenario.Fsync, scenario.CPU, scenario.Loss, scenario.Pause}, f.Kind) || f.On > 0 || f.Start() < free:
			return fmt.Errorf("%v: only steady fsync, cpu, loss and pause faults, one at a time, work across machines", f)
		case f.Kind == scenario.Loss && o.Device == "":
			return errors.New("loss needs --device")
		case f.Kind == scenario.Loss:
			if _, err := exec.LookPath("nft"); err != nil {
				return fmt.Errorf("loss needs nftables: %w", err)
			}
		}
		free = f.End()
	}
	s.Replicas = len(o.Load.Endpoints)
	return s.Validate()
}

// A patient is a replica that suffers its share of a scenario's faults.
type patient struct {
	ReplicaOptions
	progress
	cli     *clientv3.Client
	process *supervise.Process
	group   *cgroup.Group

	positions map[uint64]int // of the members among the endpoints, by ID
	missed    []error        // the faults that found no leader
}

// Replica runs a server until ctx ends, and injects the faults that fall to it. Nothing is sent
// to it: it takes its time zero from the load's keys, and asks the cluster who leads.
func Replica(ctx context.Context, o ReplicaOptions, log *os.File) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	p := &patient{ReplicaOptions: o, progress: progress{out: log}, positions: map[uint64]int{}}
	has := func(kind scenario.Kind) bool {
		return slices.ContainsFunc(o.Load.Scenario.Faults, func(f scenario.Fault) bool { return f.Kind == kind })
	}
	if has(scenario.CPU) {
		name := fmt.Sprintf("steadyhand-lab-%d-replica", os.Getpid())
		if p.group, err = cgroup.Create(cgroup.Root, name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cgroup.RemoveAll(cgroup.Root, name)) }()
	}
	if p.cli, err = clientv3.New(clientv3.Config{Endpoints: o.Load.Endpoints, Logger: zap.NewNop()}); err != nil {
		return err
	}
	defer p.cli.Close()
	spec := supervise.Spec{Argv: o.Argv, TrapSyncs: has(scenario.Fsync)}
	if p.process, err = supervise.Start([]string{"/proc/self/exe", "lab", SuperviseCommand}, spec, log); err != nil {
		return err
	}
	defer func() { _ = p.process.Kill(); <-p.process.Exited() }()
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() { <-p.process.Exited(); stop() }()
	if err := p.follow(running); err != nil && running.Err() == nil {
		return err
	}
	if <-running.Done(); ctx.Err() == nil {
		return errors.New("the server exited")
	}
	return errors.Join(p.missed...)
}

func (p *patient) follow(ctx context.Context) error {
	if p.group != nil {
		if err := p.group.Add(p.process.Pid); err != nil {
			return err
		}
	}
	start, err := load.AwaitStart(ctx, p.cli, p.Load)
	if err != nil {
		return err
	}
	p.line("lab: the load starts at %s", start.Format(time.StampMilli))
	p.latestStatus(ctx, len(p.Load.Endpoints)) // learns every ID while all are healthy
	return p.inject(ctx, start)
}

// inject goes through the scenario's faults, and suffers those that fall to this replica.
func (p *patient) inject(ctx context.Context, start time.Time) error {
	for _, f := range p.Load.Scenario.Plan(nil) {
		waitUntil(ctx, start.Add(f.Start()-askAhead))
		asking, cancel := context.WithDeadline(ctx, start.Add(f.End()))
		leader, term := p.leader(asking)
		cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if leader < 0 {
			// The server must outlive this, or the load could not finish and its record would be lost.
			missed := fmt.Errorf("at %g s, %v: SKIPPED, since no replica knows of a leader", f.At, f)
			p.line("lab: %v", missed)
			p.missed = append(p.missed, missed)
			continue
		}
		chosen := targets(f, p.Load.Endpoints, leader)
		p.line("lab: at %g s, %v: %s; %s leads term %d", f.At, f, strings.Join(chosen, " "), p.Load.Endpoints[leader], term)
		if slices.Contains(chosen, p.Self) {
			waitUntil(ctx, start.Add(f.Start()))
			if err := p.suffer(f, func() {
				p.line("lab: + %v, at %.3f s", f, time.Since(start).Seconds())
				waitUntil(ctx, start.Add(f.End()))
			}); err != nil {
				return fmt.Errorf("%v: %w", f, err)
			}
		}
	}
	return nil
}

func waitUntil(ctx context.Context, t time.Time) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(t)):
	}
}

// targets takes a fault's followers from those listed after the leader.
func targets(f scenario.Fault, endpoints []string, leader int) []string {
	if f.Target == scenario.Follower {
		leader++
	}
	return slices.Concat(endpoints[leader:], endpoints[:leader])[:f.Size(len(endpoints))]
}

// suffer keeps a fault in force while it calls wait.
func (p *patient) suffer(f scenario.Fault, wait func()) (err error) {
	var lift func() error
	switch f.Kind {
	case scenario.Fsync:
		p.process.SetDisk(supervise.Disk{SyncDelay: scenario.Millis(f.Amount).Duration()})
		lift = func() error { p.process.SetDisk(supervise.Disk{}); return nil }
	case scenario.CPU:
		err, lift = p.group.Limit(f.Amount, f.Period.Duration()), func() error { return p.group.Limit(0, 0) }
	case scenario.Loss:
		err, lift = network.Lose(p.Device, f.Amount), network.Mend
	default:
		err, lift = p.process.Signal(syscall.SIGSTOP), func() error { return p.process.Signal(syscall.SIGCONT) }
	}
	if err == nil {
		wait()
	}
	return errors.Join(err, lift())
}
