package local

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/client"
)

// A Relay is a `steadyhand relay` process in front of a Cluster.
type Relay struct {
	program *replica
	port    reservation
}

// StartRelay does not wait for the relay to serve. It must be closed.
func (c *Cluster) StartRelay(name string, flags ...string) (*Relay, error) {
	return c.StartRelayTo(c.Endpoints(), name, flags...)
}

// StartRelayTo is StartRelay with other endpoints than the replicas'.
func (c *Cluster) StartRelayTo(endpoints []string, name string, flags ...string) (*Relay, error) {
	port, err := reserve(0)
	if err != nil {
		return nil, err
	}
	first, scheme := c.replicas[0], "http://"
	if first.tls != nil {
		scheme = "https://"
	}
	endpoint := fmt.Sprint("127.0.0.1:", port.port)
	args := []string{"relay", "--name", name, "--listen-client-urls", scheme + endpoint, "--endpoints", strings.Join(endpoints, ",")}
	r := &Relay{port: port, program: &replica{
		name: name, endpoint: endpoint, logPath: filepath.Join(filepath.Dir(first.logPath), name+".log"),
		binary: first.binary, tls: first.tls, args: append(args, flags...),
	}}
	if err := r.program.start(); err != nil {
		port.release()
		return nil, err
	}
	return r, nil
}

// Endpoint returns its client address, as host:port.
func (r *Relay) Endpoint() string { return r.program.endpoint }

// PID returns the id of its latest process.
func (r *Relay) PID() int { return r.program.process.Load().cmd.Process.Pid }

// Pause freezes it. Its connections stay open.
func (r *Relay) Pause() error { return r.program.signal(pauseSignal) }

// Resume undoes Pause.
func (r *Relay) Resume() error { return r.program.signal(resumeSignal) }

// Restart stops it as an operator would, starts it again, and waits until it serves.
func (r *Relay) Restart(ctx context.Context) error {
	if err := r.program.restart(ctx); err != nil {
		return err
	}
	return r.WaitServing(ctx)
}

// Install is Restart with another program.
func (r *Relay) Install(ctx context.Context, binary string) error {
	r.program.binary = binary
	return r.Restart(ctx)
}

// WaitServing waits until it reaches a replica that has a leader.
func (r *Relay) WaitServing(ctx context.Context) error {
	for {
		status, err := client.Inspect(ctx, r.Endpoint(), r.program.tls)
		if status.GetLeader() != 0 {
			return nil
		}
		if failure := errors.Join(ctx.Err(), r.program.crashed()); failure != nil {
			return fmt.Errorf("waiting for %s: %w", r.program.name, errors.Join(failure, err))
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// Close kills it.
func (r *Relay) Close() {
	r.program.kill()
	r.port.release()
}

// Log returns all that it has logged.
func (r *Relay) Log() string { return r.program.log() }
