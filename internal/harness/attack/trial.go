package attack

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/record"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/local"
)

const (
	// lead is how long the load runs before the attack.
	lead = time.Second
	// patience is how long a trial may take, beyond its load.
	patience      = 2 * time.Minute
	bystanderKeys = "/bystanders/"
)

// A trial is one attack on one cluster.
type trial struct {
	Options
	outcome
	out     io.Writer
	dir     string
	cluster *local.Cluster
}

// try returns what it has measured even with an error.
func try(ctx context.Context, a attack, o Options, out io.Writer) (_ outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience+o.Load.Seconds.Duration())
	defer cancel()
	if a.adjust != nil {
		o.Load = new(*o.Load)
		a.adjust(o.Load)
	}
	t := &trial{Options: o, out: out}
	t.dir, err = os.MkdirTemp(o.Dir, "steadyhand-attack-")
	if err != nil {
		return outcome{}, err
	}
	defer os.RemoveAll(t.dir)
	t.cluster, err = local.Start(local.Config{
		Binary: o.Program, Replicas: o.Load.Replicas, Dir: t.dir,
		Flags: slices.Concat([]string{"--memory-budget", fmt.Sprint(o.BudgetBytes)}, o.Load.ServeFlags, a.flags),
	})
	if err != nil {
		return outcome{}, err
	}
	peak := make(chan int64)
	go func() { peak <- t.watchMemory(ctx, cancel) }()
	err = t.run(ctx, a)
	cancel()
	t.peakBytes = <-peak
	return t.outcome, errors.Join(err, t.cluster.Crashed(), t.cluster.Stop())
}

// watchMemory returns the highest peak of any replica when ctx ends. It gives the trial up if a
// replica dies, or takes so much that the machine is in danger.
func (t *trial) watchMemory(ctx context.Context, giveUp func()) (peak int64) {
	for {
		ended := ctx.Err() != nil
		for i := range t.Load.Replicas {
			report, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", t.cluster.PID(i)))
			_, rest, _ := strings.Cut(string(report), "VmHWM:")
			var kibibytes int64
			_, _ = fmt.Sscan(rest, &kibibytes) // A process that has ended has no figure.
			peak = max(peak, kibibytes<<10)
		}
		if ended {
			return peak
		}
		if peak > 2*t.BudgetBytes || t.cluster.Crashed() != nil {
			giveUp()
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (t *trial) run(ctx context.Context, a attack) error {
	if err := t.cluster.WaitServing(ctx); err != nil {
		return err
	}
	leader, err := t.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	endpoints := t.cluster.Endpoints()
	attacked := endpoints[leader]
	if err := makeUsers(ctx, attacked); err != nil {
		return fmt.Errorf("turning authentication on: %w", err)
	}
	operator, err := dial(ctx, attacked, root)
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := setQuotas(ctx, attacked, a.quotas); err != nil {
		return fmt.Errorf("setting the quotas: %w", err)
	}
	if a.target == aRelay {
		address, stop, err := t.startRelay(ctx)
		if err != nil {
			return err
		}
		defer stop()
		attacked, endpoints = address, []string{address}
	}
	hostile, err := t.startAttacker(ctx, a.name, attacked)
	if err != nil {
		return err
	}
	defer hostile.stop()

	// No leader can come or go without a new term.
	before, err := operator.Status(ctx, operator.Endpoints()[0])
	if err != nil {
		return err
	}
	if err := t.loadBeside(ctx, hostile, endpoints); err != nil {
		return err
	}
	after, err := operator.Status(ctx, operator.Endpoints()[0])
	if err != nil {
		return err
	}
	t.elections, t.finished = after.RaftTerm-before.RaftTerm, true
	if t.elections > 0 {
		t.printEvidence()
	}
	return nil
}

// printEvidence shows what the replicas logged about each other's health. Their logs do not outlive the trial.
func (t *trial) printEvidence() {
	for i := range t.Load.Replicas {
		for line := range strings.Lines(t.cluster.Log(i)) {
			if strings.Contains(line, " evidence=") {
				fmt.Fprintf(t.out, "replica %d: %s", i+1, line)
			}
		}
	}
}

func dial(ctx context.Context, endpoint string, u user) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: []string{endpoint}, Username: string(u), Password: string(u), Logger: zap.NewNop(),
	})
}

func makeUsers(ctx context.Context, endpoint string) error {
	cli, err := dial(ctx, endpoint, stranger)
	if err != nil {
		return err
	}
	defer cli.Close()
	var errs []error
	check := func(_ any, err error) { errs = append(errs, err) }
	for _, u := range []user{root, bystander, writer, reader, powerless} {
		name := string(u)
		check(cli.UserAdd(ctx, name, name))
		check(cli.RoleAdd(ctx, name))
		check(cli.UserGrantRole(ctx, name, name))
	}
	grant := func(u user, prefix string, kind clientv3.PermissionType) {
		check(cli.RoleGrantPermission(ctx, string(u), prefix, clientv3.GetPrefixRangeEnd(prefix), kind))
	}
	grant(bystander, bystanderKeys, clientv3.PermissionType(clientv3.PermReadWrite))
	grant(writer, attackedKeys, clientv3.PermissionType(clientv3.PermReadWrite))
	grant(reader, attackedKeys, clientv3.PermissionType(clientv3.PermRead))
	check(cli.AuthEnable(ctx))
	return errors.Join(errs...)
}

func (t *trial) startRelay(ctx context.Context) (address string, stop func(), err error) {
	free, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	address = free.Addr().String()
	free.Close()
	cmd := exec.CommandContext(ctx, t.Program, "relay",
		"--listen-client-urls", "http://"+address, "--endpoints", strings.Join(t.cluster.Endpoints(), ","))
	if err := cmd.Start(); err != nil {
		return "", nil, err
	}
	stop = func() { end(cmd) }
	// A login is retried until the relay has reached a replica.
	cli, err := dial(ctx, address, root)
	if err != nil {
		stop()
		return "", nil, fmt.Errorf("waiting for the relay: %w", err)
	}
	cli.Close()
	return address, stop, nil
}

func end(cmd *exec.Cmd) {
	_ = cmd.Process.Kill() // It fails only if the process has ended.
	_ = cmd.Wait()         // It would report the kill.
}

// A process runs Perform.
type process struct {
	cmd   *exec.Cmd
	in    io.WriteCloser
	lines *bufio.Scanner
}

func (p *process) stop() { end(p.cmd) }

// startAttacker returns when the attacker is ready to begin.
func (t *trial) startAttacker(ctx context.Context, name, address string) (*process, error) {
	cmd := exec.CommandContext(ctx, t.Program, "lab", PerformCommand, name, address)
	cmd.Stderr = t.out
	// A hostile client has a machine of its own, and could not take the replicas' cores.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4")
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{cmd, in, bufio.NewScanner(out)}
	if !p.lines.Scan() {
		p.stop()
		return nil, errors.New("the attacker could not prepare")
	}
	return p, nil
}

// loadBeside runs the load, lets the attacker loose on it, and checks every answer.
func (t *trial) loadBeside(ctx context.Context, hostile *process, endpoints []string) error {
	path := filepath.Join(t.dir, "record")
	history, err := record.Create(path, record.Header{Prefix: bystanderKeys, Part: 1, Parts: 1})
	if err != nil {
		return err
	}
	whole := *t.Load
	whole.Seconds += scenario.Seconds(lead.Seconds())
	g, err := load.New(load.Config{
		Scenario: &whole, Endpoints: endpoints, Prefix: bystanderKeys, Part: 1, Parts: 1, Record: history.Add,
		Login: clientv3.Config{Username: string(bystander), Password: string(bystander)},
	})
	if err == nil {
		err = t.measure(ctx, g, hostile)
		g.Close()
	}
	if err := errors.Join(err, history.Close()); err != nil {
		return err
	}
	verdict, err := record.Check([]string{path}, record.Clocks{}, checker.History{})
	t.violations = verdict.Violations
	for _, example := range verdict.Examples {
		fmt.Fprintf(t.out, "VIOLATION %s: %s\n", example.Promise, example.Detail)
	}
	return err
}

func (t *trial) measure(ctx context.Context, g *load.Generator, hostile *process) error {
	start, err := g.Prepare(ctx, runtime.GC)
	if err != nil {
		return err
	}
	end := g.Scenario.Seconds.Duration()
	// An attacker that has died fails these writes, and is found out by its missing last line.
	time.AfterFunc(time.Until(start.Add(lead)), func() { _, _ = fmt.Fprintln(hostile.in) })
	time.AfterFunc(time.Until(start.Add(end)), func() { hostile.in.Close() })
	g.Run(ctx, start)
	t.bystanders = g.Meter.Between(lead, end)
	for text, n := range g.Stats().Failures {
		fmt.Fprintf(t.out, "%d bystanders' commands failed: %s\n", n, text)
	}
	if !hostile.lines.Scan() {
		return errors.New("the attack was cut short")
	}
	t.attacker = hostile.lines.Text()
	return g.Finish(ctx)
}
