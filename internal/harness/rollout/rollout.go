// Package rollout restarts every relay in turn under a fleet of workers, and counts what that costs them.
//
// Everything runs on loopback, with TLS. Each worker is one of etcd's own clients, with a user of its own, two relays as endpoints,
// a lease and a watch. Half have a password, and half only a token that is older than --auth-token-ttl when the restarts begin.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	fleetPrefix   = "/fleet/"
	settingKey    = fleetPrefix + "setting"
	workersPrefix = fleetPrefix + "workers/"
	errorKinds    = 8
)

// Config describes a run.
type Config struct {
	Binary           string   // the steadyhand program
	WorkersCommand   []string // its arguments for RunWorkers
	Dir              string   // an empty folder for data, keys and logs
	Replicas, Relays int
	Workers          int
	LeaseTTL         time.Duration // each worker also writes about this often
	TokenTTL         time.Duration
	Rest             time.Duration // after each restart
}

// Check refuses what cannot be run.
func (c Config) Check() error {
	switch {
	case c.Workers < 1 || c.Replicas < 1 || c.Relays < 2:
		return errors.New("it takes a worker, a replica and two relays at least")
	case c.LeaseTTL < time.Second || c.TokenTTL < time.Second:
		return errors.New("leases and tokens must last a second at least")
	}
	return nil
}

// A Tally is what workers have seen since they joined.
type Tally struct {
	Calls       int `json:"calls"`
	FailedCalls int `json:"failed_calls"`
	Renewals    int `json:"renewals"`
	// GivenUpLeases are those whose clients stopped renewing. ExpiredLeases are those whose keys are gone.
	GivenUpLeases int `json:"given_up_leases"`
	ExpiredLeases int `json:"expired_leases"`
	Events        int `json:"events"`
	// BrokenWatches ended, skipped or repeated a change, or never reached the last.
	BrokenWatches int           `json:"broken_watches"`
	LongestCall   time.Duration `json:"longest_call_ns"`
	LongestGap    time.Duration `json:"longest_gap_between_renewals_ns"`
	// LongestPause is how late a timer was in the workers' own processes. If it is seconds, they lacked the CPU for a fair run.
	LongestPause time.Duration `json:"longest_pause_of_workers_ns"`
	// Errors counts the first errorKinds different ones.
	Errors map[string]int `json:"errors,omitempty"`
}

func (t *Tally) add(other Tally) {
	t.Calls += other.Calls
	t.FailedCalls += other.FailedCalls
	t.Renewals += other.Renewals
	t.GivenUpLeases += other.GivenUpLeases
	t.Events += other.Events
	t.BrokenWatches += other.BrokenWatches
	t.LongestCall = max(t.LongestCall, other.LongestCall)
	t.LongestGap = max(t.LongestGap, other.LongestGap)
	t.LongestPause = max(t.LongestPause, other.LongestPause)
	for text, n := range other.Errors {
		if t.Errors == nil {
			t.Errors = map[string]int{}
		}
		if t.Errors[text] > 0 || len(t.Errors) < errorKinds {
			t.Errors[text] += n
		}
	}
}

// Err is nil if nothing was lost.
func (t *Tally) Err() error {
	if lost := max(t.GivenUpLeases, t.ExpiredLeases); lost+t.FailedCalls+t.BrokenWatches > 0 {
		return fmt.Errorf("the workers lost %d leases, %d calls and %d watches", lost, t.FailedCalls, t.BrokenWatches)
	}
	return nil
}

// Run prints its progress. Its error says that it could not be done, and not that something was lost.
func Run(ctx context.Context, cfg Config, progress io.Writer) (*Tally, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	say := func(format string, args ...any) {
		fmt.Fprintf(progress, "%4.0f s  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	s := &site{cfg: cfg}
	defer s.close()
	if err := s.open(ctx); err != nil {
		return nil, err
	}
	say("%d replicas and %d relays are serving %d users", cfg.Replicas, cfg.Relays, cfg.Workers)
	f := new(fleet)
	defer f.close()
	if err := f.start(ctx, cfg, s.ca.File, s.relayEndpoints()); err != nil {
		return nil, err
	}
	say("all workers have joined; waiting for their tokens to grow old")
	rest(ctx, cfg.TokenTTL*5/4+time.Second)
	for i, relay := range s.relays {
		stopped := time.Now()
		if err := s.restartDuringAChange(ctx, relay); err != nil {
			return nil, err
		}
		say("relay %d has restarted, in %.1f s", i+1, time.Since(stopped).Seconds())
		rest(ctx, cfg.Rest)
	}
	if _, err := s.root.Put(ctx, settingKey, ""); err != nil {
		return nil, err
	}
	rest(ctx, cfg.LeaseTTL+time.Second) // for a lease that is no longer renewed to expire
	alive, err := s.root.Get(ctx, workersPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return nil, err
	}
	total, err := f.tally(int64(cfg.Relays) + 1)
	total.ExpiredLeases = cfg.Workers - int(alive.Count)
	return &total, err
}

func rest(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}
