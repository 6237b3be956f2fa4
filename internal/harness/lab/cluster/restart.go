//go:build linux

package cluster

import (
	"context"
	"fmt"
	"syscall"
	"time"
)

// stopLimit is how long a replica has to exit once it is asked to.
const stopLimit = 30 * time.Second

// restartInTurn is a rolling restart, spread evenly over the time until end. It stops no replica
// before the last one serves again, even if that takes it past end. It returns how long each
// took from its start to a linearizable read.
func (c *Cluster) restartInTurn(ctx context.Context, targets []*replica, end time.Time) (took []time.Duration, err error) {
	const comeBackLimit = 2 * time.Minute
	began := time.Now()
	share := end.Sub(began) / time.Duration(len(targets))
	for i, r := range targets {
		if !wait(ctx, time.Until(began.Add(time.Duration(i)*share))) {
			break
		}
		if err := r.stop(); err != nil {
			return took, err
		}
		started := time.Now()
		if err := r.start(); err != nil {
			return took, err
		}
		c.Note("%s restarted", r.name)
		limited, cancel := context.WithTimeout(ctx, comeBackLimit)
		err := r.await(limited)
		if cancel(); err != nil {
			break // the audit reports it as stuck
		}
		took = append(took, time.Since(started))
		c.Note("%s serves after %.1f s", r.name, took[i].Seconds())
	}
	return took, nil
}

// stop is kill, but gracefully.
func (r *replica) stop() error {
	r.mu.Lock()
	p := r.process
	r.process = nil
	r.mu.Unlock()
	if p == nil {
		return nil
	}
	_ = p.Signal(syscall.SIGTERM) // it fails only if the process has exited already
	select {
	case <-p.Exited():
		return nil
	case <-time.After(stopLimit):
		_ = p.Kill()
		<-p.Exited()
		return fmt.Errorf("%s had not exited %v after SIGTERM", r.name, stopLimit)
	}
}
