package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

const (
	pauseSignal  = syscall.SIGSTOP
	resumeSignal = syscall.SIGCONT

	askTimeout   = time.Second
	logTailLines = 30
)

type replica struct {
	name, endpoint   string
	peerURL          string
	metricsURL       string
	dataDir, logPath string
	binary           string
	tls              *tls.Config
	args, env        []string

	process atomic.Pointer[process] // the latest
}

type process struct {
	cmd            *exec.Cmd
	exited         chan struct{}
	killed, paused atomic.Bool
}

func (r *replica) identity() (flags []string) {
	for i, arg := range r.args {
		if arg == "--name" || arg == "--data-dir" || arg == "--initial-cluster" {
			flags = append(flags, arg, r.args[i+1])
		}
	}
	return flags
}

func (r *replica) start() error {
	log, err := os.OpenFile(r.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{cmd: exec.Command(r.binary, r.args...), exited: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.Env = append(os.Environ(), r.env...)
	p.cmd.SysProcAttr = childAttributes()

	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cmd.Start()
		started <- err
		if err == nil {
			_ = p.cmd.Wait() // The outcome is kept in ProcessState.
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", r.name, err)
	}
	r.process.Store(p)
	return nil
}

// restart stops the process as an operator would, and starts another.
func (r *replica) restart(ctx context.Context) error {
	if err := r.signal(syscall.SIGTERM); err != nil {
		return errors.Join(err, r.crashed())
	}
	stopping := r.process.Load()
	select {
	case <-stopping.exited:
	case <-ctx.Done():
		return fmt.Errorf("stopping %s: %w", r.name, ctx.Err())
	}
	if !stopping.cmd.ProcessState.Success() {
		return r.crashed()
	}
	return r.start()
}

func (r *replica) kill() {
	p := r.process.Load()
	if p == nil {
		return
	}
	select {
	case <-p.exited:
	default:
		p.killed.Store(true)
		_ = p.cmd.Process.Kill() // It fails only if the process has just ended.
		<-p.exited
	}
}

func (r *replica) signal(sig syscall.Signal) error {
	p := r.process.Load()
	if err := p.cmd.Process.Signal(sig); err != nil {
		return fmt.Errorf("signalling %s: %w", r.name, err)
	}
	p.paused.Store(sig == pauseSignal)
	for sig == pauseSignal && p.paused.Load() && stillRuns(p.cmd.Process.Pid) {
		time.Sleep(100 * time.Microsecond)
	}
	return nil
}

func (r *replica) crashed() error {
	p := r.process.Load()
	if p == nil {
		return nil
	}
	select {
	case <-p.exited:
		if !p.killed.Load() {
			return fmt.Errorf("%s ended by itself (%v):\n%s", r.name, p.cmd.ProcessState, r.logTail())
		}
	default:
	}
	return nil
}

func (r *replica) log() string {
	text, err := os.ReadFile(r.logPath)
	if err != nil {
		return err.Error()
	}
	return string(text)
}

func (r *replica) logTail() string {
	lines := strings.SplitAfter(r.log(), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "")
}

type clientConn = grpc.ClientConnInterface

// ask makes a call on a new connection: an old one would be backing off from the times when
// the replica refused it.
func (r *replica) ask(ctx context.Context, call func(context.Context, clientConn) error) error {
	transport := insecure.NewCredentials()
	if r.tls != nil {
		transport = credentials.NewTLS(r.tls)
	}
	conn, err := grpc.NewClient("passthrough:///"+r.endpoint, grpc.WithTransportCredentials(transport))
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return call(ctx, conn)
}
