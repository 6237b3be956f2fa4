// Package idle lets the periodic jobs of a process sleep while it has no work. A wake-up costs far more than such a job.
package idle

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// After is how long nothing must have stirred a Gate for it to be idle.
	After = 2 * time.Second
	// RoundEvery is how often the jobs run all the same.
	RoundEvery = 500 * time.Millisecond
)

// A Gate is stepped by one loop, its owner. Its other methods are for any goroutine. The zero value is
// ready for use, and a nil one is never idle.
//
// Invariants:
//   - A Stir wakes every job at once, or if it races with a Step, by the end of that. The jobs then keep their own pace for After.
//   - An idle Gate has no timer. Its jobs run together, when its owner is awake anyway.
type Gate struct {
	stirred atomic.Bool
	round   atomic.Pointer[chan struct{}] // nil unless it is idle; whoever removes it closes it

	roundDue time.Duration // the owner's
}

// Stir says that there is work, or something to keep an eye on. It is cheap enough to call for each message.
func (g *Gate) Stir() {
	if g != nil && !g.stirred.Load() {
		g.stirred.Store(true)
		g.replaceRound(nil)
	}
}

// Step must be called several times a second.
func (g *Gate) Step(now time.Duration) {
	if g == nil {
		return
	}
	if g.stirred.Swap(false) {
		g.roundDue = now + After
	}
	if now < g.roundDue {
		return
	}
	g.roundDue = now + RoundEvery
	g.replaceRound(new(make(chan struct{})))
	if g.stirred.Load() {
		g.replaceRound(nil)
	}
}

func (g *Gate) replaceRound(next *chan struct{}) {
	if previous := g.round.Swap(next); previous != nil {
		close(*previous)
	}
}

// Idle reports whether the jobs are asleep.
func (g *Gate) Idle() bool { return g.NextRound() != nil }

// NextRound returns a channel that is closed when the jobs should next run, or nil if the Gate is not idle.
func (g *Gate) NextRound() <-chan struct{} {
	if g == nil {
		return nil
	}
	if round := g.round.Load(); round != nil {
		return *round
	}
	return nil
}

// Sleep is a job's pause between two runs: for its period, or while idle until the next round. It reports false if ctx has ended.
func (g *Gate) Sleep(ctx context.Context, period time.Duration) bool {
	var due <-chan time.Time
	round := g.NextRound()
	if round == nil {
		due = time.After(period)
	}
	select {
	case <-ctx.Done():
	case <-round:
	case <-due:
	}
	return ctx.Err() == nil
}
