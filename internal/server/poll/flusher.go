package poll

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/queue"
)

// An Urgency orders the connections that have something to send.
type Urgency uint8

const (
	// Background is for what may go to thousands of clients at once, such as notices and watch events.
	Background Urgency = iota
	// Prompt is for answers.
	Prompt
)

// backgroundTurn is how many background writes may come between two looks for prompt ones.
const backgroundTurn = 4

// A FlushFunc sends what a connection has queued, as far as its socket takes it at once. It must not block.
type FlushFunc[C any] func(C, Urgency)

// A Flusher writes, on one goroutine, to all of a shard's connections. So a broadcast occupies one
// processor for each shard, and never holds up answers or the replica's loop.
type Flusher[C any] struct {
	flush  FlushFunc[C]
	stop   <-chan struct{}
	queues [Prompt + 1]*queue.Queue[task[C]]
}

// A task is a connection to flush, or else a barrier.
type task[C any] struct {
	conn    C
	reached chan struct{}
}

func newFlusher[C any](flush FlushFunc[C], stop <-chan struct{}) *Flusher[C] {
	f := &Flusher[C]{flush: flush, stop: stop}
	for u := range f.queues {
		f.queues[u] = queue.New[task[C]](0)
	}
	return f
}

// A Listing says in which of its flusher's queues a connection is. Being in each at most once is what bounds them.
// The connection guards it.
type Listing [Prompt + 1]bool

// Remove must be called by the FlushFunc, before it looks for what to send.
func (l *Listing) Remove(u Urgency) { l[u] = false }

// covers reports whether the connection will be flushed at least as soon as u asks.
func (l *Listing) covers(u Urgency) bool { return slices.Contains(l[u:], true) }

// Schedule has conn flushed.
func (f *Flusher[C]) Schedule(conn C, listed *Listing, u Urgency) {
	if listed.covers(u) {
		return
	}
	listed[u] = true
	f.queues[u].Force(task[C]{conn: conn})
}

// barrier returns a channel that is closed once all that is now in one queue has been flushed.
func (f *Flusher[C]) barrier(u Urgency) <-chan struct{} {
	reached := make(chan struct{})
	f.queues[u].Force(task[C]{reached: reached})
	return reached
}

func (f *Flusher[C]) run() {
	var prompt, background []task[C]
	next := 0 // in background
	for {
		prompt = f.queues[Prompt].Take(prompt)
		for _, t := range prompt {
			f.do(t, Prompt)
		}
		if next == len(background) {
			background = f.queues[Background].Take(background)
			next = 0
		}
		for end := min(next+backgroundTurn, len(background)); next < end; next++ {
			f.do(background[next], Background)
			giveWay(next)
		}
		if len(prompt)+len(background) > 0 {
			continue
		}
		select {
		case <-f.stop:
			return
		case <-f.queues[Prompt].Ready():
		case <-f.queues[Background].Ready():
		}
	}
}

func (f *Flusher[C]) do(t task[C], u Urgency) {
	if t.reached != nil {
		close(t.reached)
		return
	}
	f.flush(t.conn, u)
}
