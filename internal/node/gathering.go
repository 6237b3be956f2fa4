package node

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// Pollers rest for long enough that so many calls come, with a write among them. With fewer, they would save no wake-ups.
	gatheredCalls = 4
	// They do not for promptLasts after a serializable read, since that waits for no batch or round.
	promptLasts = 100 * time.Millisecond
)

// A readSchedule says when the clients' sockets should next be read.
//
// A busy frontend sends only so many batches of writes in a period, and its rounds of reads go with those. A call that is read
// sooner only waits here and not in its socket, having woken a thread. So the pollers read once for each batch, all at the same
// moment, and what they have read goes at once (journal/gathered-input.md).
type readSchedule struct {
	replica.Gathering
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
	switch began := now.Truncate(c.Period); {
	case began == c.began+c.Period:
		c.began, c.calls = began, [2]int{0, c.calls[0]}
	case began > c.began:
		c.began, c.calls = began, [2]int{}
	}
}

// rest returns the time until the next reading, or zero if input should be read as it comes.
func (c *readSchedule) rest(now time.Duration) time.Duration {
	c.advance(now)
	readings := min(max(c.calls[0], c.calls[1])/gatheredCalls, c.Batches)
	if readings == 0 || c.writeAt < c.began-c.Period || now < c.promptUntil {
		return 0
	}
	between := c.Period / time.Duration(readings)
	return between - (now-c.began)%between
}

// gatherBy changes the schedule.
func (b *clientQueue) gatherBy(g replica.Gathering) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.readSchedule.Gathering = g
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
