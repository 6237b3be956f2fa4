package poll

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
)

// An Urgency orders the connections that have something to send.
type Urgency uint8

const (
	// Postponed is for work that a swamped shard puts off. No flush of another urgency stands in for it.
	Postponed Urgency = iota
	// Paced is for watch events, which may go to thousands of clients at once. It is Background unless they do.
	Paced
	// Background is for whatever else can wait for answers.
	Background
	// Newcomer is for answers on connections that may be part of a crowd.
	Newcomer
	// Prompt is for other answers.
	Prompt
)

// backgroundTurn is how many writes of each lower urgency come between two looks for prompt ones. If there
// were more of those, it is as many, so that answers cannot starve events.
const backgroundTurn = 4

// newcomersTurn is the same for Newcomer. It is longer, since those answers have deadlines.
const newcomersTurn = 64

// A FlushFunc sends what a connection has queued, as far as its socket takes it at once. It must not block.
type FlushFunc[C any] func(C, Urgency)

// A Flusher writes, on one goroutine, to all of a shard's connections. So a broadcast occupies one
// processor for each shard, and never holds up answers or the replica's loop.
type Flusher[C any] struct {
	flush   FlushFunc[C]
	stop    <-chan struct{}
	queues  [Prompt + 1]*queue.Queue[task[C]]
	unpaced eventBudget
	poller  atomic.Pointer[Poller[C]] // of its shard, once there is one
	behind  atomic.Bool               // see swampedSockets

	epoch      time.Time
	handshakes handshakes

	// Its goroutine's.
	rounds [Prompt + 1]round[C]
	pacer  pacer
}

// A round is all that was in a queue at one time.
type round[C any] struct {
	tasks []task[C]
	done  int
}

// A task is a connection to flush, or else a barrier.
type task[C any] struct {
	conn    C
	reached chan struct{}
	since   time.Duration // when it was Postponed, by the flusher's clock
}

func newFlusher[C any](flush FlushFunc[C], stop <-chan struct{}) *Flusher[C] {
	f := &Flusher[C]{flush: flush, stop: stop, epoch: time.Now()}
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
func (l *Listing) covers(u Urgency) bool {
	if u == Postponed {
		return l[u]
	}
	return slices.Contains(l[u:], true)
}

// Schedule has conn flushed.
func (f *Flusher[C]) Schedule(conn C, listed *Listing, u Urgency) {
	if u == Paced && !listed.covers(Background) && f.unpaced.spend(time.Now()) {
		u = Background
	}
	if listed.covers(u) {
		return
	}
	listed[u] = true
	t := task[C]{conn: conn}
	if u == Postponed {
		t.since = time.Since(f.epoch)
	}
	f.queues[u].Force(t)
}

// barrier returns a channel that is closed once all that is now in one queue has been flushed.
func (f *Flusher[C]) barrier(u Urgency) <-chan struct{} {
	reached := make(chan struct{})
	f.queues[u].Force(task[C]{reached: reached})
	return reached
}

func (f *Flusher[C]) run() {
	rested := time.NewTimer(0)
	defer rested.Stop()
	review := time.NewTimer(0)
	defer review.Stop()
	for {
		answers := f.waiting(Prompt)
		f.turn(Prompt, answers)
		share := max(answers, backgroundTurn)
		others := f.waiting(Newcomer) + f.waiting(Background)
		f.turn(Newcomer, max(share, newcomersTurn))
		f.turn(Background, share)
		f.behind.Store(answers+others >= swampedSockets)
		postponed := f.postponedTurn(review)
		if f.pacedTurn(share, rested) || postponed || answers+others > 0 {
			continue
		}
		select {
		case <-f.stop:
			return
		case <-f.queues[Prompt].Ready():
		case <-f.queues[Newcomer].Ready():
		case <-f.queues[Background].Ready():
		case <-f.queues[Paced].Ready():
		case <-f.queues[Postponed].Ready():
		case <-rested.C:
		case <-review.C:
		}
	}
}

// waiting returns how much of a round is left, having begun the next if need be.
func (f *Flusher[C]) waiting(u Urgency) int {
	r := &f.rounds[u]
	if r.done == len(r.tasks) {
		r.tasks = f.queues[u].Take(r.tasks)
		r.done = 0
	}
	return len(r.tasks) - r.done
}

// turn does up to so many of a round's tasks. Answers never give way: on a busy core, that forfeits the thread's whole slice.
func (f *Flusher[C]) turn(u Urgency, most int) {
	r := &f.rounds[u]
	for end := min(r.done+most, len(r.tasks)); r.done < end; r.done++ {
		f.do(r.tasks[r.done], u)
		if u < Newcomer {
			giveWay(r.done)
		}
	}
}

// pacedTurn reports whether there was one. If it must wait, it sets the timer.
func (f *Flusher[C]) pacedTurn(most int, rested *time.Timer) bool {
	if f.waiting(Paced) == 0 {
		return false
	}
	r, now := &f.rounds[Paced], time.Now()
	if rest := f.pacer.rest(now); rest > 0 {
		rested.Reset(rest)
		return false
	}
	if r.done == 0 {
		f.pacer.begin(now, len(r.tasks))
	}
	f.turn(Paced, most)
	f.pacer.wrote(now, time.Now(), r.done)
	return true
}

// postponedTurn is like pacedTurn.
func (f *Flusher[C]) postponedTurn(review *time.Timer) bool {
	r := &f.rounds[Postponed]
	done := 0
	for ; done < backgroundTurn && f.waiting(Postponed) > 0; done++ {
		waited := time.Since(f.epoch) - r.tasks[r.done].since
		if holds(waited, f.CPUOverloaded()) {
			review.Reset(postponementReview)
			break
		}
		f.turn(Postponed, 1)
	}
	return done > 0
}

func (f *Flusher[C]) do(t task[C], u Urgency) {
	if t.reached != nil {
		close(t.reached)
		return
	}
	f.flush(t.conn, u)
}
