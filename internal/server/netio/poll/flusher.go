package poll

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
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
	// Renewal is for answers to renewals, while other answers wait for the link. It stands in for no flush of another urgency.
	Renewal
)

// class is the place of an urgency in the order of the link.
func (u Urgency) class() linkowner.Class {
	switch u {
	case Renewal:
		return linkowner.Renewals
	case Prompt, Newcomer:
		return linkowner.Answers
	default:
		return linkowner.Events
	}
}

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
	link    *egress.Link // nil if its clients are on this machine
	queues  [Renewal + 1]*queue.Queue[task[C]]
	unpaced eventBudget
	poller  atomic.Pointer[Poller[C]] // of its shard, once there is one
	behind  atomic.Bool               // see swampedSockets

	epoch      time.Time
	handshakes handshakes

	// Its goroutine's.
	rounds  [Renewal + 1]round[C]
	heldFor time.Duration // the shortest wait that the link has asked for in this pass, or zero
	pacer   pacer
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
	since   time.Duration // when it was scheduled, by the flusher's clock, if it is Postponed or the link was pacing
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
type Listing [Renewal + 1]bool

// Remove must be called by the FlushFunc, before it looks for what to send.
func (l *Listing) Remove(u Urgency) { l[u] = false }

// covers reports whether the connection will be flushed at least as soon as u asks.
func (l *Listing) covers(u Urgency) bool {
	if u == Postponed || u == Renewal {
		return l[u]
	}
	return slices.Contains(l[u:Renewal], true)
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
	if u == Postponed || f.link.Pacing() {
		t.since = time.Since(f.epoch)
	}
	f.queues[u].Force(t)
}

// Pacing reports whether answers may have to wait for the link.
func (f *Flusher[C]) Pacing() bool { return f.link.Pacing() }

// Wrote must be told of the bytes that a flush has written.
func (f *Flusher[C]) Wrote(u Urgency, bytes int) { f.link.Sent(u.class(), bytes) }

// AwaitLink is for a connection's own writer, which may block. It returns how many of so many bytes to write now.
func (f *Flusher[C]) AwaitLink(u Urgency, bytes int) int { return f.link.Take(u.class(), bytes) }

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
	linkReady := time.NewTimer(0)
	defer linkReady.Stop()
	for {
		f.heldFor = 0
		done := f.turn(Renewal, f.waiting(Renewal))
		answers := f.waiting(Prompt)
		done += f.turn(Prompt, answers)
		share := max(answers, backgroundTurn)
		others := f.waiting(Newcomer) + f.waiting(Background)
		done += f.turn(Newcomer, max(share, newcomersTurn))
		done += f.turn(Background, share)
		f.behind.Store(f.heldFor == 0 && answers+others >= swampedSockets)
		postponed := f.postponedTurn(review)
		if f.pacedTurn(share, rested) || postponed || done > 0 {
			continue
		}
		if f.heldFor > 0 {
			linkReady.Reset(f.heldFor)
		}
		select {
		case <-f.stop:
			return
		case <-linkReady.C:
		case <-f.queues[Renewal].Ready():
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

// turn does up to so many of a round's tasks, as far as the link allows, and returns how many it did.
// Answers never give way: on a busy core, that forfeits the thread's whole slice.
func (f *Flusher[C]) turn(u Urgency, most int) (done int) {
	r := &f.rounds[u]
	for ; done < most && r.done < len(r.tasks) && f.linkAllows(r.tasks[r.done], u); r.done, done = r.done+1, done+1 {
		f.do(r.tasks[r.done], u)
		if u < Newcomer {
			giveWay(r.done)
		}
	}
	return done
}

func (f *Flusher[C]) linkAllows(t task[C], u Urgency) bool {
	if !f.link.Pacing() {
		return true
	}
	var waited time.Duration
	if t.since > 0 {
		waited = time.Since(f.epoch) - t.since
	}
	wait := f.link.Ask(u.class(), waited)
	if wait > 0 && (f.heldFor == 0 || wait < f.heldFor) {
		f.heldFor = wait
	}
	return wait == 0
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
	done := f.turn(Paced, most)
	f.pacer.wrote(now, time.Now(), r.done)
	return done > 0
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
		if f.turn(Postponed, 1) == 0 {
			break
		}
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
