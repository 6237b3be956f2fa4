package poll

import "github.com/quarrystone/steadyhand/internal/base/queue"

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

// Schedule has conn flushed. The caller bounds the queues, by having a connection in each at most once.
func (f *Flusher[C]) Schedule(conn C, u Urgency) { f.queues[u].Force(task[C]{conn: conn}) }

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
