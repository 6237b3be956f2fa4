package poll

import (
	"runtime"
	"sync"

	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
)

const (
	// A shard's poller and flusher can each keep a core busy, which leaves half of the cores for the rest.
	coresPerShard = 4
	// maxShards pass on more commands than a replica can apply.
	maxShards = 4
)

// cores is read before the process gives the runtime any spare processors.
var cores = runtime.GOMAXPROCS(0)

// ShardCount returns how many shards suit this process.
func ShardCount() int { return min(max(cores/coresPerShard, 1), maxShards) }

// Shards spread a server's connections over several pollers and flushers. Their methods are safe for concurrent use.
//
// Invariants:
//   - A connection stays with one shard, so its reads are in order, and so are its writes.
//   - Shards share no lock, buffer or goroutine, so one that is held up delays no other.
//   - A shard costs nothing until it has a connection, and has no poller until one is a Socket.
type Shards[C any] struct {
	receive  func(C, Input)
	newFlush func() FlushFunc[C]

	reading, writing sync.WaitGroup
	stopWriting      chan struct{}

	mu             sync.Mutex
	shards         []shard[C] // the second half send by the link
	link           *egress.Link
	gatherer       Gatherer
	assigned       [2]int // to each half
	elastic        bool
	stoppedReading bool
	stoppedWriting bool
}

type shard[C any] struct {
	poller  *Poller[C]
	flusher *Flusher[C]
}

// NewShards returns count shards, which must be told both to stop reading and to stop writing. Receive is as for New,
// but runs on all the pollers at once. NewFlush is called once for each flusher, so its result may have scratch space.
func NewShards[C any](count int, receive func(C, Input), newFlush func() FlushFunc[C]) *Shards[C] {
	return &Shards[C]{
		receive: receive, newFlush: newFlush,
		stopWriting: make(chan struct{}), shards: make([]shard[C], 2*count),
	}
}

// SendBy has writes to other machines wait for their turn on a link. Those connections then have shards of their own,
// so that clients on this machine wait behind none of them. Call it before Assign.
func (s *Shards[C]) SendBy(link *egress.Link) { s.link = link }

// GatherFor has the pollers rest when g says so. Call it before Assign.
func (s *Shards[C]) GatherFor(g Gatherer) { s.gatherer = g }

// Assign gives a new connection to the next shard in turn. Socket may be nil, and so may the poller.
func (s *Shards[C]) Assign(socket *Socket) (*Poller[C], *Flusher[C]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	half, count := 0, len(s.shards)/2
	var link *egress.Link
	if s.link != nil && socket.leavesMachine() {
		half, link = 1, s.link
	}
	next := &s.shards[half*count+s.assigned[half]%count]
	s.assigned[half]++
	if next.flusher == nil {
		next.flusher = newFlusher(s.newFlush(), s.stopWriting)
		next.flusher.link = link
		if !s.stoppedWriting {
			s.writing.Go(next.flusher.run)
		}
	}
	needsPoller := socket != nil && next.poller == nil
	if needsPoller && !s.stoppedReading {
		next.poller = New(s.receive)
		next.poller.ReadLessWhenSlow(s.elastic)
		next.poller.gatherFor(s.gatherer)
		next.flusher.poller.Store(next.poller)
		s.reading.Go(next.poller.Run)
	}
	return next.poller, next.flusher
}

// ReadLessWhenSlow is Poller.ReadLessWhenSlow for all the pollers, including those to come.
func (s *Shards[C]) ReadLessWhenSlow(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.elastic = on
	for _, shard := range s.shards {
		shard.poller.ReadLessWhenSlow(on)
	}
}

// AwaitFlushed waits until every connection that is now scheduled, and not for a broadcast, has been flushed, or writing has stopped.
func (s *Shards[C]) AwaitFlushed() {
	var barriers []<-chan struct{}
	s.mu.Lock()
	for _, shard := range s.shards {
		if f := shard.flusher; f != nil {
			barriers = append(barriers, f.barrier(Renewal), f.barrier(Prompt), f.barrier(Newcomer), f.barrier(Background))
		}
	}
	s.mu.Unlock()
	for _, reached := range barriers {
		select {
		case <-reached:
		case <-s.stopWriting:
		}
	}
}

// StopReading waits until the pollers have stopped. It may be called many times.
func (s *Shards[C]) StopReading() {
	s.mu.Lock()
	s.stoppedReading = true
	s.mu.Unlock()
	// No poller is added now. The mutex stays free, since receive may be waiting for it.
	for i := range s.shards {
		s.shards[i].poller.Close()
	}
	s.reading.Wait()
}

// StopWriting waits until the flushers have stopped. It may be called many times.
func (s *Shards[C]) StopWriting() {
	s.mu.Lock()
	if !s.stoppedWriting {
		s.stoppedWriting = true
		close(s.stopWriting)
	}
	s.mu.Unlock()
	s.writing.Wait()
}
