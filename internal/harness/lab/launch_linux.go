package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/harness/lab/cgroup"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// The lab's executable must pass these subcommands of "lab" to Conduct, supervise.Main and network.DelayMain.
const (
	ConductCommand   = "conduct"
	SuperviseCommand = "supervise"
	DelayCommand     = "delay"
)

const (
	memoryDir      = "/dev/shm"
	memoryDirBytes = 4 << 30 // the least free space that makes it the default
	memorySync     = time.Millisecond
)

// Options say how to run a scenario.
type Options struct {
	Scenario        *scenario.Scenario
	Server          []string // the command that runs a replica; empty means this executable's "serve"
	Stock           bool
	Secure          bool   // with TLS and authentication
	Dir             string // for the data; empty means memory, with a sync made to take 1 ms
	Logs            string // empty means a temporary folder, which is kept only if the run fails
	CoresPerReplica int
	Loopback        bool // behave as if without root
}

// A plan is what the conducting process is told.
type plan struct {
	Options
	Self, Name, Data string
	BaseSync         time.Duration
	ReplicaCores     []string
	NotIsolated      string
}

// Run runs a scenario, showing progress on out. The work is done by a child process in network
// and mount namespaces of its own; however that ends, this one removes what it leaves.
func Run(ctx context.Context, o Options, out io.Writer) (result *Result, err error) {
	if err := o.Scenario.Validate(); err != nil {
		return nil, err
	}
	if o.Scenario.Workers != nil && (o.Secure || o.Stock) {
		return nil, errors.New("a scenario with workers runs without --secure and --stock-client")
	}
	p := plan{Options: o}
	if p.Self, err = os.Executable(); err != nil {
		return nil, err
	}
	if len(p.Server) == 0 {
		p.Server = append([]string{p.Self, "serve"}, p.Scenario.ServeFlags...)
	}
	argv, err := p.pin([]string{p.Self, "lab", ConductCommand})
	if err != nil {
		return nil, err
	}
	if err := p.makeFolders(); err != nil {
		return nil, err
	}
	defer func() {
		err = errors.Join(err, cgroup.RemoveAll(cgroup.Root, p.Name+"-"), os.RemoveAll(p.Data))
		if o.Logs == "" && (ctx.Err() != nil || err == nil && result.Err() == nil) {
			err = errors.Join(err, os.RemoveAll(p.Logs))
		} else {
			fmt.Fprintln(os.Stderr, "the logs and the record are in", p.Logs)
		}
	}()
	log, err := os.Create(filepath.Join(p.Logs, "lab.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	return p.launch(ctx, argv, io.MultiWriter(log, out))
}

func (p *plan) makeFolders() (err error) {
	parent := p.Dir
	var memory unix.Statfs_t
	mayUseMemory := parent == "" && p.Scenario.MemoryMiB == 0 // files there would count against the limit
	if mayUseMemory && unix.Statfs(memoryDir, &memory) == nil && memory.Bavail*uint64(memory.Bsize) >= memoryDirBytes {
		parent, p.BaseSync = memoryDir, memorySync
	}
	if p.Logs == "" {
		p.Logs, err = os.MkdirTemp("", "steadyhand-lab-logs-")
	} else {
		err = os.MkdirAll(p.Logs, 0o755)
	}
	if err != nil {
		return err
	}
	if p.Data, err = os.MkdirTemp(parent, "steadyhand-lab-"); err != nil {
		return err
	}
	p.Name = filepath.Base(p.Data)
	// Writes are recognised by the paths that the kernel reports, which are absolute and real.
	if p.Data, err = filepath.Abs(p.Data); err == nil {
		p.Data, err = filepath.EvalSymlinks(p.Data)
	}
	return err
}

// pin shares out the cores that this process may use: the first to the replicas, the rest to the clients.
func (p *plan) pin(argv []string) ([]string, error) {
	if p.CoresPerReplica <= 0 {
		return argv, nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	sets := min(p.Scenario.Machines(), p.Scenario.Replicas+p.Scenario.Standbys+1) // a replaced member's go to the next newcomer
	if len(cores) <= p.CoresPerReplica*sets {
		return nil, fmt.Errorf("%d cores leave none for the clients after %d a replica", len(cores), p.CoresPerReplica)
	}
	for range sets {
		p.ReplicaCores = append(p.ReplicaCores, strings.Join(cores[:p.CoresPerReplica], ","))
		cores = cores[p.CoresPerReplica:]
	}
	return append([]string{"taskset", "-c", strings.Join(cores, ",")}, argv...), nil
}

const namespaces = syscall.CLONE_NEWNET | syscall.CLONE_NEWNS

// cannotIsolate says why the replicas must run on loopback, if they must.
func (p *plan) cannotIsolate() string {
	if p.Loopback || os.Geteuid() != 0 {
		return "it needs root"
	}
	for _, tool := range []string{"ip", "tc", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			return "it needs the " + tool + " command"
		}
	}
	probe := exec.Command("ip", "link", "add", "probe", "type", "veth")
	probe.SysProcAttr = &syscall.SysProcAttr{Unshareflags: namespaces}
	if err := probe.Run(); err != nil {
		return "it needs network namespaces: " + err.Error()
	}
	return ""
}

func (p *plan) launch(ctx context.Context, argv []string, out io.Writer) (*Result, error) {
	runtime.LockOSThread() // the child is told to stop when this thread ends
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if p.NotIsolated = p.cannotIsolate(); p.NotIsolated == "" {
		cmd.SysProcAttr.Unshareflags = namespaces
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 3 * time.Second // then it is killed, and the replicas die with it
	input, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	var answer bytes.Buffer
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(input), &answer, out
	if err := cmd.Run(); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, fmt.Errorf("the lab could not finish the run: %w", err)
	}
	result := &Result{}
	return result, json.Unmarshal(answer.Bytes(), result)
}
