//go:build linux

// Package supervise runs an unmodified program under a helper process that can delay or fail
// its disk calls. The helper hears of each call through a seccomp listener, which needs no root.
// It is a process of its own so that the load generator's work does not add to the delays.
package supervise

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// Disk says what happens to the program's disk calls.
type Disk struct {
	SyncDelay  time.Duration
	WriteDelay time.Duration
	FailSyncs  bool
}

// A Spec describes the program.
type Spec struct {
	Argv       []string
	TrapSyncs  bool
	TrapWrites string // if not empty, writes to files under this folder can be delayed
	Disk       Disk
}

// A Process is a running program. It is killed if its creator dies.
type Process struct {
	*os.Process
	control io.Writer
	exited  chan struct{}
}

// Start runs helper, a command that calls Main, and returns once that has started the program.
func Start(helper []string, spec Spec, log *os.File) (*Process, error) {
	cmd := exec.Command(helper[0], helper[1:]...)
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the lab to handle
	control, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	var answer started
	if err = errors.Join(json.NewEncoder(control).Encode(spec), json.NewDecoder(answers).Decode(&answer)); err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	if err != nil {
		control.Close()
		_ = cmd.Wait() // err says more than the exit code
		return nil, fmt.Errorf("starting %s: %w", spec.Argv[0], err)
	}
	p := &Process{control: control, exited: make(chan struct{})}
	p.Process, _ = os.FindProcess(answer.PID) // it cannot fail on Unix
	go func() {
		_ = cmd.Wait() // the helper logs how the program ended
		close(p.exited)
	}()
	return p, nil
}

type started struct {
	PID   int
	Error string
}

// SetDisk takes effect at once, also on calls that are being held. It does nothing to a
// process that has exited.
func (p *Process) SetDisk(d Disk) { _ = json.NewEncoder(p.control).Encode(d) }

// Exited is closed when the program has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }
