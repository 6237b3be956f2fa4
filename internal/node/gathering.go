package node

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// Pollers rest while so many calls come in a period, with a write among them. With fewer, they would save no wake-ups.
	gatheredCalls = 4
	// They do not for promptLasts after a serializable read, since that waits for no batch or round.
	promptLasts = 100 * time.Millisecond
)

// A readSchedule says when the clients' sockets should next be read.
//
// A busy frontend sends a batch of writes once in a period, and its rounds of reads go with those. A call that is read
// sooner only waits here and not in its socket, having woken a thread. So the pollers read once in a period, all at the same
// moment, and what they have read goes at once (journal/gathered-input.md).
type readSchedule struct {
	period      time.Duration
	began       time.Duration // the latest period
	calls       [2]int        // in that, and in the one before
	writeAt     time.Duration
	promptUntil time.Duration
}

// note is told of each call as it comes.
func (c *readSchedule) note(kind store.Kind, now time.Duration) {
	c.advance(now)
	c.calls[0]++
	if kind == store.Write {
		c.writeAt = now
	}
	if kind == store.StaleRead {
		c.promptUntil = now + promptLasts
	}
}

func (c *readSchedule) advance(now time.Duration) {
	switch began := now.Truncate(c.period); {
	case began == c.began+c.period:
		c.began, c.calls = began, [2]int{0, c.calls[0]}
	case began > c.began:
		c.began, c.calls = began, [2]int{}
	}
}

// rest returns the time until the next reading, or zero if input should be read as it comes.
func (c *readSchedule) rest(now time.Duration) time.Duration {
	c.advance(now)
	if max(c.calls[0], c.calls[1]) < gatheredCalls || c.writeAt < c.began-c.period || now < c.promptUntil {
		return 0
	}
	return c.began + c.period - now
}

// gatherFor changes the period.
func (b *clientQueue) gatherFor(period time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.readSchedule.period = period
}

// A readScheduler makes the queue a poll.Gatherer.
type readScheduler struct {
	*clientQueue
	clock func() time.Duration
}

func (g readScheduler) BeginGathered() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.filling++
}

func (g readScheduler) EndGathered() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.filling--; g.filling == 0 && g.tasks.Len() > 0 {
		g.gathered.Store(true)
		g.wake()
	}
}

func (g readScheduler) NextReadIn() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.readSchedule.rest(g.clock())
}
