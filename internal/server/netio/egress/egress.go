// Package egress lets a replica's goroutines share the owner of its network link. It decides nothing: package linkowner does.
package egress

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

// A Link is safe for concurrent use. While its owner stands aside, a write costs one atomic
// addition, and any other call one atomic load. A nil Link never holds anything back, and has no Look.
type Link struct {
	pacing atomic.Bool
	epoch  time.Time

	mu    sync.Mutex
	owner *linkowner.Owner

	// turns has, for each class, a lock whose waiters are served in order. Only its holder watches the time.
	turns [linkowner.Spare + 1]chan struct{}

	written atomic.Int64 // since the last Look
	catchUp atomic.Int64 // the latest demand
}

// New is given the link's rate in bytes a second, if the operator has stated it, or else zero.
func New(stated int64) *Link {
	l := &Link{epoch: time.Now(), owner: linkowner.New(stated)}
	for class := range l.turns {
		l.turns[class] = make(chan struct{}, 1)
	}
	l.pacing.Store(l.owner.Pacing())
	return l
}

// Pacing reports whether work may have to wait.
func (l *Link) Pacing() bool { return l != nil && l.pacing.Load() }

// Ask returns zero if a piece may be sent now, and otherwise how long to wait before asking again. The piece has been ready for so long.
func (l *Link) Ask(class linkowner.Class, waited time.Duration) time.Duration {
	if !l.Pacing() {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.epoch)
	return l.owner.Ask(class, now-waited, now) - now
}

// Sent records one write.
func (l *Link) Sent(class linkowner.Class, bytes int) {
	if l == nil || bytes == 0 {
		return
	}
	bytes = linkowner.OnWire(bytes)
	l.written.Add(int64(bytes))
	if l.Pacing() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.owner.Spend(class, bytes, time.Since(l.epoch))
	}
}

// Take waits for the class's turn, and returns how many of so many bytes the caller must now write. They count as Sent.
// Since every class has a floor, the wait ends by itself.
func (l *Link) Take(class linkowner.Class, bytes int) int {
	if class != linkowner.Quorum && l.Pacing() {
		began := time.Now()
		l.turns[class] <- struct{}{}
		defer func() { <-l.turns[class] }()
		for wait := l.Ask(class, time.Since(began)); wait > 0; wait = l.Ask(class, time.Since(began)) {
			time.Sleep(wait)
		}
		l.mu.Lock()
		bytes = min(bytes, l.owner.Piece())
		l.mu.Unlock()
	}
	l.Sent(class, bytes)
	return bytes
}

// SetCatchUpDemand never blocks. The owner learns of it at the next Look.
func (l *Link) SetCatchUpDemand(bytesASecond float64) { l.catchUp.Store(int64(bytesASecond)) }

// Look is linkowner.Owner's, given the bytes that have left the device since the last. Only one goroutine may call it.
func (l *Link) Look(left int64, connections []*linkowner.Connection) linkowner.Load {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owner.SetCatchUpDemand(float64(l.catchUp.Load()))
	load := l.owner.Look(linkowner.Traffic{Written: l.written.Swap(0), Left: left}, connections, time.Since(l.epoch))
	l.pacing.Store(l.owner.Pacing())
	return load
}
