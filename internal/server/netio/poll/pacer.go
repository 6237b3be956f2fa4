package poll

import (
	"sync"
	"time"
)

const (
	// A shard has so many events written at once, and so many more each second. The rest are taken for a broadcast.
	unpacedBurst, unpacedRate = 1024, 20_000
	// A broadcast is written for pacedSlice, and then rests for as long.
	pacedSlice = time.Millisecond
	// It does not rest if that would make it last longer than broadcastTime.
	broadcastTime = 700 * time.Millisecond
)

// An eventBudget tells a lone event from a broadcast, by how many have come before it. It is safe for concurrent use.
type eventBudget struct {
	mu     sync.Mutex
	fullAt time.Time
}

// spend reports whether an event may go unpaced.
func (b *eventBudget) spend(now time.Time) bool {
	const cost = time.Second / unpacedRate
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := max(b.fullAt.Sub(now), 0) + cost
	if owed > unpacedBurst*cost {
		return false
	}
	b.fullAt = now.Add(owed)
	return true
}

// A pacer says when the next connection of a broadcast may be written to. A change that all of a fleet watches reaches every
// server at the same moment. Without rests it would take every core that they share with their own loops, and with each other.
//
// Invariants:
//   - A round ends within broadcastTime, if the processor can write it in that time.
//   - Within that bound, it has half of a processor at most.
type pacer struct {
	began    time.Time
	conns    int
	worked   time.Duration // since the last rest
	restEnds time.Time
}

// begin starts a round of so many connections. A rest carries over.
func (p *pacer) begin(now time.Time, conns int) {
	p.began = now
	p.conns = conns
}

// wrote is told of each turn, and how many of the round's connections are done.
func (p *pacer) wrote(from, to time.Time, done int) {
	p.worked += to.Sub(from)
	if p.worked < pacedSlice {
		return
	}
	p.worked = 0
	nextDue := p.began.Add(broadcastTime * time.Duration(done) / time.Duration(p.conns))
	p.restEnds = to.Add(min(pacedSlice, nextDue.Sub(to)))
}

// rest returns how long the next turn must wait, which may be less than nothing.
func (p *pacer) rest(now time.Time) time.Duration { return p.restEnds.Sub(now) }
