// Package cpu models the processor time that one process gets, in simulated time.
//
// A process is a few threads, each with a core of its own. What slows them is what slows a real
// one: a CFS quota that they share, pauses of the whole process, time stolen from single cores, and
// cores that simply run slowly. Only the first of those is visible to the process, as in a cgroup.
package cpu

import (
	"math"
	"time"
)

const (
	// Period is that of the CFS quota.
	Period = 100 * time.Millisecond
	// slice is how much queued work a thread does in one event of the simulation.
	slice = 200 * time.Microsecond
	never = time.Duration(math.MaxInt64)
)

// A Clock is the simulation's time.
type Clock interface {
	Now() time.Duration
	After(d time.Duration, f func())
}

// A Processor is the cores of one machine. Its exported fields may be changed at any time.
type Processor struct {
	// Quota, if not zero, is the cores' worth of time that all threads may use in each Period.
	Quota float64
	// Slowdown multiplies the time that work takes. The extra counts as used, and nothing shows why.
	Slowdown float64
	// Pauses stop every thread. Processors that share one pause together.
	Pauses []*Pauses

	clock       Clock
	phase       time.Duration // of the quota's periods
	periods     [128]period   // a ring, since a throttled thread books time ahead
	frozenUntil time.Duration
	used        time.Duration
}

type period struct {
	number int64
	used   time.Duration
}

// New returns a healthy processor, whose quota's periods are offset by phase.
func New(clock Clock, phase time.Duration) *Processor {
	return &Processor{Slowdown: 1, clock: clock, phase: phase}
}

// Freeze stops every thread until the given time. Work that has begun is not put off.
func (p *Processor) Freeze(until time.Duration) { p.frozenUntil = max(p.frozenUntil, until) }

// Used is the time that all threads have run for, as rusage gives it.
func (p *Processor) Used() time.Duration { return p.used }

// periodAt returns the account of the period that holds the given time, and its end.
func (p *Processor) periodAt(at time.Duration) (*period, time.Duration) {
	number := int64((at + p.phase) / Period)
	account := &p.periods[number%int64(len(p.periods))]
	if account.number != number {
		*account = period{number: number}
	}
	return account, time.Duration(number+1)*Period - p.phase
}

// A Thread does one piece of work at a time.
type Thread struct {
	// Steal, if not nil, stops this thread alone, as a host does that takes one core away.
	Steal *Pauses

	processor *Processor
	wakeCost  time.Duration
	freeAt    time.Duration
	busy      time.Duration

	jobs     []job
	next     int // the first of jobs that has not been done
	draining bool
	drain    func()
}

type job struct {
	at   time.Duration // when it was queued
	work time.Duration
	do   func()
}

// NewThread returns an idle thread. Waking it from Do costs wakeCost, so that it is more
// efficient the busier it is, as a thread is that batches its system calls.
func (p *Processor) NewThread(wakeCost time.Duration) *Thread {
	t := &Thread{processor: p, wakeCost: wakeCost}
	t.drain = t.drainJobs
	return t
}

// runnable returns the first stretch, from the given time on, in which the thread may run.
func (t *Thread) runnable(at time.Duration) (from, until time.Duration) {
	p := t.processor
	from = max(at, p.frozenUntil)
	for {
		tried := from
		from, until = t.Steal.gap(from)
		for _, pauses := range p.Pauses {
			resumes, stops := pauses.gap(from)
			from, until = resumes, min(until, stops)
		}
		if p.Quota > 0 {
			account, ends := p.periodAt(from)
			left := time.Duration(p.Quota*float64(Period)) - account.used
			if left <= 0 {
				from = ends
			}
			until = min(until, ends, from+left)
		}
		if from == tried {
			return from, until
		}
	}
}

// ReadyAt is the first time at which the thread could begin more work.
func (t *Thread) ReadyAt() time.Duration {
	from, _ := t.runnable(max(t.freeAt, t.processor.clock.Now()))
	return from
}

// Spend adds work, as timed on a healthy core, and returns when the thread will have finished it.
func (t *Thread) Spend(work time.Duration) time.Duration {
	p := t.processor
	began := max(t.freeAt, p.clock.Now())
	left := time.Duration(float64(work) * p.Slowdown)
	p.used += left
	t.freeAt = began
	for left > 0 {
		from, until := t.runnable(t.freeAt)
		run := min(left, until-from)
		if p.Quota > 0 {
			account, _ := p.periodAt(from)
			account.used += run
		}
		t.freeAt = from + run
		left -= run
	}
	t.busy += t.freeAt - began
	return t.freeAt
}

// Busy is the time that work has taken by the clock, with any stops in the middle of it.
func (t *Thread) Busy() time.Duration { return t.busy }

// Do calls do when the thread begins the given work, after all that it was given earlier. On an
// idle thread that is at once.
func (t *Thread) Do(work time.Duration, do func()) {
	if !t.draining {
		clock := t.processor.clock
		wait := t.ReadyAt() - clock.Now()
		if wait == 0 {
			t.Spend(t.wakeCost + work)
			do()
			return
		}
		t.draining = true
		clock.After(wait, t.drain)
	}
	t.jobs = append(t.jobs, job{t.processor.clock.Now(), work, do})
}

// Wait is how long the oldest work that has not begun has been queued.
func (t *Thread) Wait() time.Duration {
	if t.next == len(t.jobs) {
		return 0
	}
	return t.processor.clock.Now() - t.jobs[t.next].at
}

func (t *Thread) drainJobs() {
	clock := t.processor.clock
	now := clock.Now()
	if t.ReadyAt() == now {
		for t.next < len(t.jobs) && t.freeAt < now+slice {
			j := t.jobs[t.next]
			t.jobs[t.next] = job{}
			t.next++
			t.Spend(j.work)
			j.do()
		}
	}
	if t.next > len(t.jobs)/2 {
		t.jobs = t.jobs[:copy(t.jobs, t.jobs[t.next:])]
		t.next = 0
	}
	t.draining = len(t.jobs) > 0
	if t.draining {
		clock.After(t.ReadyAt()-now, t.drain)
	}
}
