package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// The types in this file decide when to hedge, retry and move. They read no clock and do no I/O.

const (
	minHedgeDelay = 8 * time.Millisecond
	maxHedgeDelay = time.Second
	hedgeFactor   = 3
	// hedgeDelayPerByte allows for a large request's own transfer, at 50 MB/s.
	hedgeDelayPerByte = 20 * time.Nanosecond
)

// A pace tracks the typical latency of one kind of command. It falls fast and rises slowly, so
// that a stall does not put off the hedges that would hide the next one.
type pace struct {
	typical time.Duration
	best    time.Duration // about the least of the last few hundred
}

func (p *pace) observe(latency time.Duration) {
	if p.best == 0 || latency < p.best {
		p.best = latency
	}
	p.best += min(latency-p.best, p.best) / 256
	switch {
	case p.typical == 0:
		p.typical = latency
	case latency < p.typical:
		p.typical -= (p.typical - latency) / 4
	default:
		p.typical += min(latency-p.typical, max(p.typical, time.Millisecond)) / 8
	}
}

// hedgeDelay is how long a request of the given size may go unanswered before it is late.
func (p *pace) hedgeDelay(bytes int) time.Duration {
	return min(max(hedgeFactor*p.typical, minHedgeDelay), maxHedgeDelay) + time.Duration(bytes)*hedgeDelayPerByte
}

// Each budget adds at most one copy for every commandsPerToken commands, after a burst.
const (
	commandsPerToken = 20
	hedgeBurst       = 10
	retryBurst       = 5
)

// A bucket holds up to burst tokens. It starts full.
type bucket struct {
	burst int
	spent int // in commands
}

func (b *bucket) earn(commands int) { b.spent = max(0, b.spent-commands) }

func (b *bucket) ready() bool { return b.spent+commandsPerToken <= b.burst*commandsPerToken }

func (b *bucket) take() bool {
	if !b.ready() {
		return false
	}
	b.spent += commandsPerToken
	return true
}

const (
	// probePeriod is the longest that an empty retry budget goes without allowing a retry.
	probePeriod = 900 * time.Millisecond
	// calmAfter is how long without a failure shows that the trouble is over.
	calmAfter = 500 * time.Millisecond
)

// A retryBudget keeps retries to a trickle while commands fail. Once they have stopped failing,
// each success pays for two retries, so a backlog of any size clears in a few round trips.
type retryBudget struct {
	bucket
	lastRetry, lastFailure time.Time
}

func (b *retryBudget) failed(now time.Time) { b.lastFailure = now }

func (b *retryBudget) succeeded(now time.Time) {
	if b.spent > 0 && now.Sub(b.lastFailure) >= calmAfter {
		b.earn(2 * commandsPerToken)
	}
}

func (b *retryBudget) allow(now time.Time) bool {
	if !b.take() && now.Before(b.nextProbe()) {
		return false
	}
	b.lastRetry = now
	return true
}

func (b *retryBudget) nextProbe() time.Time { return b.lastRetry.Add(probePeriod) }

// backoff is the longest wait after some number of failures in a row: first, doubling up to limit.
func backoff(first, limit time.Duration, failures int) time.Duration {
	return min(first<<min(failures-1, 16), limit)
}

// A doubt weighs the evidence that home is slower than another replica. About three lost races
// close together are enough. In a change of leader, when every replica stalls at once, home can
// lose one at most.
type doubt struct {
	weight   float64
	lastLoss time.Time
}

// prompt records that home answered in good time.
func (d *doubt) prompt() { d.weight *= 0.9 }

// lost records that a command sent to home at sent was answered promptly by another replica, and
// reports whether it is time to leave. Commands that were waiting together count once.
func (d *doubt) lost(sent, now time.Time) (leave bool) {
	if sent.Before(d.lastLoss) {
		return false
	}
	d.weight++
	d.lastLoss = now
	return d.weight > 2.3
}

// A testimony is one connection's latest notice.
type testimony struct {
	*api.Notice
	at time.Time
}

// slowMembers appends the members to treat as slow. One witness is enough, but a witness is
// ignored if a better informed one accuses it: a slow replica's news is old. It reorders witnesses.
func slowMembers(slow []uint64, witnesses []testimony) []uint64 {
	slices.SortFunc(witnesses, func(a, b testimony) int {
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Applied, a.Applied), b.at.Compare(a.at))
	})
	for _, w := range witnesses {
		if !slices.Contains(slow, w.MemberId) {
			slow = append(slow, w.Slow...)
		}
	}
	return slow
}
