//go:build linux

package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
	"github.com/quarrystone/steadyhand/internal/harness/lab/network"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
)

// An Injection is what became of a fault.
type Injection struct {
	Onset    time.Duration // since the load began
	Replicas []string
	Skipped  string // why it was not injected
	// ServingAgain is how long each replica of a rolling restart took, from its start to a read.
	// In a scenario with ServeWithin, it is also how long each took from the end of any other fault.
	ServingAgain []time.Duration
	Backup       *Backup // if it was one
}

// Inject runs one fault from its start to its end, or until ctx ends. An error means that the
// lab failed, and that the run proves nothing.
func (c *Cluster) Inject(ctx context.Context, f scenario.Fault, start time.Time) (Injection, error) {
	if !wait(ctx, time.Until(start.Add(f.Start()))) {
		return Injection{Skipped: "the run ended first"}, nil
	}
	end := start.Add(min(f.End(), c.Scenario.Seconds.Duration()))
	if f.Kind == scenario.MoveLeader { // it goes round the replicas, and so claims none
		in := Injection{Onset: time.Since(start)}
		c.moveLeaders(ctx, f, end)
		return in, nil
	}
	targets, err := c.claim(f)
	if err != nil {
		c.Note("skipped %v: %v", f, err)
		return Injection{Skipped: err.Error()}, nil
	}
	defer c.release(targets, f.Kind.Damages())
	in := Injection{Onset: time.Since(start)}
	for _, r := range targets {
		in.Replicas = append(in.Replicas, r.name)
	}
	names := strings.Join(in.Replicas, " ")
	c.Note("+ %v: %s", f, names)
	defer c.Note("- %s: %s", f.Kind, names)

	if f.Kind == scenario.Restart {
		in.ServingAgain, err = c.restartInTurn(ctx, targets, end)
		return in, err
	}
	if f.Kind == scenario.Backup {
		in.Backup, err = c.backUp(ctx, targets[0])
		return in, err
	}
	if f.Kind == scenario.Replace {
		in.ServingAgain, err = c.replace(ctx, targets[0])
		return in, err
	}
	for again := true; again; {
		length := time.Until(end)
		if f.On > 0 {
			length = min(length, f.On.Duration())
		}
		spell, cancel := context.WithTimeout(ctx, length)
		errs := make([]error, len(targets))
		var wg sync.WaitGroup
		for i, r := range targets {
			wg.Go(func() { errs[i] = r.suffer(spell, f, targets) })
		}
		wg.Wait()
		cancel()
		if err := errors.Join(errs...); err != nil {
			return in, fmt.Errorf("%v: %w", f, err)
		}
		again = f.On > 0 && time.Until(end) > f.Off.Duration() && wait(ctx, f.Off.Duration())
	}
	if limit := c.Scenario.ServeWithin.Duration(); limit > 0 {
		in.ServingAgain = timeToServe(ctx, targets, limit)
	}
	return in, nil
}

// timeToServe returns how long each replica takes from now to serve a linearizable read, or
// meter.Never if that is over the limit.
func timeToServe(ctx context.Context, replicas []*replica, limit time.Duration) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	took := make([]time.Duration, len(replicas))
	var wg sync.WaitGroup
	for i, r := range replicas {
		wg.Go(func() {
			took[i] = meter.Never
			if r.await(ctx) == nil {
				took[i] = time.Since(began)
			}
		})
	}
	wg.Wait()
	return took
}

func wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// claim picks replicas that have no other fault: the leader if it is wanted and free, then the
// followers that have been spared longest. It keeps to the promises' condition that no more
// than a minority of disks have lost synced data and not yet caught up.
func (c *Cluster) claim(f scenario.Fault) ([]*replica, error) {
	if why := c.Unavailable[f.Kind]; why != nil {
		return nil, why
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	free := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool {
		return !r.member || r.standby || r.claimed || r == c.leader && f.Target == scenario.Follower
	})
	rank := func(r *replica) int {
		if r == c.leader {
			return -1
		}
		return r.lastClaim
	}
	slices.SortStableFunc(free, func(a, b *replica) int { return cmp.Compare(rank(a), rank(b)) })
	size := f.Size(c.Scenario.Replicas)
	if f.Target == scenario.All {
		size = max(1, len(free))
	}
	if len(free) < size {
		return nil, errors.New("too few replicas are free of other faults")
	}
	targets, damaged := free[:size], 0
	for _, r := range c.replicas {
		if r.damages > 0 || slices.Contains(targets, r) {
			damaged++
		}
	}
	if f.Kind.Damages() && damaged > c.Scenario.Minority() {
		return nil, errors.New("with the replicas that are still catching up, a majority of disks would be damaged")
	}
	c.claims++
	for _, r := range targets {
		r.claimed, r.lastClaim = true, c.claims
		if f.Kind.Damages() {
			r.damages++
		}
	}
	return targets, nil
}

func (c *Cluster) release(targets []*replica, damaged bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range targets {
		if r.claimed = false; !damaged {
			continue
		}
		c.running.Go(func() {
			if r.await(c.ctx) == nil {
				c.Note("%s has caught up", r.name)
				c.mu.Lock()
				defer c.mu.Unlock()
				r.damages--
			}
		})
	}
}

// suffer applies a fault to one of its targets until ctx ends, and then lifts it.
func (r *replica) suffer(ctx context.Context, f scenario.Fault, targets []*replica) error {
	amount := scenario.Millis(f.Amount).Duration()
	during := func(begin, end func() error) error {
		if err := begin(); err != nil {
			return err
		}
		<-ctx.Done()
		return end()
	}
	switch f.Kind {
	case scenario.CPU:
		return during(func() error { return r.group.Limit(f.Amount, f.Period.Duration()) },
			func() error { return r.group.Limit(r.cluster.Scenario.CPULimit, 0) })
	case scenario.Fsync:
		r.setDisk(supervise.Disk{SyncDelay: amount})
		defer r.setDisk(supervise.Disk{})
	case scenario.Write:
		r.setDisk(supervise.Disk{WriteDelay: amount})
		defer r.setDisk(supervise.Disk{})
	case scenario.FailSync:
		r.setDisk(supervise.Disk{FailSyncs: true})
		defer r.setDisk(supervise.Disk{})
	case scenario.Pause:
		r.signal(syscall.SIGSTOP)
		defer r.signal(syscall.SIGCONT)
	case scenario.Full:
		err := r.volume.Fill()
		for err == nil && wait(ctx, 100*time.Millisecond) {
			err = r.volume.Fill()
		}
		return errors.Join(err, r.volume.Free())
	case scenario.Kill, scenario.Wipe, scenario.Corrupt:
		return during(func() error { return r.killAndDamage(f) }, r.start)
	case scenario.Power:
		return during(r.cutPower, func() error { return errors.Join(r.host.Set(network.Link{}), r.start()) })
	case scenario.Rollback:
		return during(r.saveDisk, func() error { r.kill(); return errors.Join(r.volume.Restore(), r.start()) })
	default:
		return during(func() error { return r.host.Set(r.link(f, targets)) }, func() error { return r.host.Set(network.Link{}) })
	}
	<-ctx.Done()
	return nil
}

func (r *replica) killAndDamage(f scenario.Fault) error {
	r.kill()
	switch f.Kind {
	case scenario.Wipe:
		return r.volume.Wipe()
	case scenario.Corrupt:
		rng := rand.New(rand.NewPCG(r.cluster.Scenario.Seed, uint64(f.Start())+uint64(slices.Index(r.cluster.replicas, r))))
		places, err := r.volume.FlipBits(max(1, int(f.Amount)), rng)
		r.cluster.Note("%s has %d flipped bits, first %v", r.name, len(places), places[:min(3, len(places))])
		return err
	}
	return nil
}

// cutPower freezes the process first, so that it neither syncs nor answers anything more, and
// darkens its link before killing it, because a machine without power closes no connections.
func (r *replica) cutPower() error {
	r.signal(syscall.SIGSTOP)
	r.setDisk(supervise.Disk{SyncDelay: time.Hour})
	defer r.setDisk(supervise.Disk{})
	err := r.host.Set(network.Link{Dark: true})
	r.kill()
	return errors.Join(err, r.volume.LosePower(), os.RemoveAll(r.memoryDir()))
}

// saveDisk copies the data at one instant, as a volume snapshot would. The replica is paused meanwhile.
func (r *replica) saveDisk() error {
	r.mu.Lock() // keeps a replica that has just exited from being restarted
	defer r.mu.Unlock()
	if p := r.process; p != nil && p.Signal(syscall.SIGSTOP) == nil {
		defer func() { _ = p.Signal(syscall.SIGCONT) }()
		time.Sleep(50 * time.Millisecond) // for the calls that are under way
	}
	return r.volume.Save()
}

func (r *replica) link(f scenario.Fault, targets []*replica) (l network.Link) {
	var fellows, others []string
	for _, other := range r.cluster.replicas {
		if !slices.Contains(targets, other) {
			others = append(others, other.addr)
		} else if other != r {
			fellows = append(fellows, other.addr)
		}
	}
	switch f.Kind {
	case scenario.Loss:
		l.LossPercent = f.Amount
	case scenario.Delay:
		l.Delay = scenario.Millis(f.Amount).Duration()
	case scenario.Bandwidth:
		l.Mbit = f.Amount
	case scenario.Partition:
		l.MuteTo, l.DeafTo = others, others
	case scenario.Mute:
		l.MuteTo = others
	case scenario.Deaf:
		l.DeafTo = others
	case scenario.Partial:
		l.MuteTo = fellows
	}
	return l
}
