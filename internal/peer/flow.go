package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
)

const (
	leastPartBytes = 2 << 10
	burstLasts     = time.Millisecond
	// A path is wide once provingBytes of long messages have crossed it at wideBytesASecond, or as many
	// bytes of others have been sent in a second. That is more than a shaper's burst.
	provingBytes     = 1 << 20
	wideBytesASecond = 8e6
	// A path is full once every part has queued for over leastQueue, all through fullAfter. No pause of the receiver does that.
	leastQueue = 3 * time.Millisecond
	fullAfter  = 100 * time.Millisecond
)

// A flow paces the parts of long messages on one connection, by the receiver's acknowledgements.
//
// TCP alone would overflow a narrow link's queue, and each lost packet is then a silence. On a wide path a message
// is soon across, so a flow stands aside for good: should that path later narrow, it is a fault, which probes must show.
type flow struct {
	opened chan struct{} // the window may have room
	epoch  time.Time
	wide   atomic.Bool

	mu          sync.Mutex
	path        netpath.Estimate
	parts       []sentPart // unacknowledged, oldest first
	outstanding int
	// What has been sent whole, in the second from wholeSince.
	whole      int
	wholeSince time.Duration
	// Parts that are acknowledged together waited for a processor, and not for the link, which would have spaced them out.
	// So the window is at least twice the latest such burst, or else a busy machine would make it shrink to nothing.
	burst, burstWindow int
	burstAt            time.Duration
	// What has crossed since the path was last judged, the time that it took, and when that was last added to.
	crossed      int
	took, busyAt time.Duration

	delivered uint64
	queuedFor time.Duration // how long parts have been queueing
}

type sentPart struct {
	bytes int
	at    time.Duration
}

func newFlow() *flow { return &flow{opened: make(chan struct{}, 1), epoch: time.Now()} }

func (f *flow) isWide() bool { return f.wide.Load() }

// sentWhole counts a message that was not paced.
func (f *flow) sentWhole(bytes int) {
	if f.isWide() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if now := time.Since(f.epoch); now-f.wholeSince > time.Second {
		f.whole = 0
		f.wholeSince = now
	}
	f.whole += bytes
	if f.whole >= provingBytes {
		f.wide.Store(true)
	}
}

// progress returns the bytes that have been acknowledged, and whether the path is now full. Unlike the kernel, it sees past a proxy.
func (f *flow) progress() (delivered uint64, full bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.delivered, f.outstanding > 0 && f.queuedFor >= fullAfter
}

// timed records a round trip that is known by other means.
func (f *flow) timed(roundTrip time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.path.Timed(roundTrip, false, time.Since(f.epoch))
}

// begin is told of each long message, so that the idle time before it does not count.
func (f *flow) begin() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.outstanding == 0 {
		f.busyAt = time.Since(f.epoch)
		f.queuedFor = 0
		f.path.Resume(f.busyAt)
	}
}

// take returns how many of the bytes that are left may go now as one part, which may be none, and counts them as sent.
func (f *flow) take(left int) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	window := max(f.path.Window(), f.burstWindow, 2*leastPartBytes)
	if f.outstanding >= window {
		return 0
	}
	bytes := min(left, max(window/4, leastPartBytes), writeBytes)
	f.parts = append(f.parts, sentPart{bytes, time.Since(f.epoch)})
	f.outstanding += bytes
	return bytes
}

// acknowledged is told that so many more parts have arrived. It reports whether that many had been sent.
func (f *flow) acknowledged(parts int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if parts > len(f.parts) {
		return false
	}
	now := time.Since(f.epoch)
	f.queuedFor += min(now-f.busyAt, fullAfter/4)
	if now-f.burstAt > burstLasts {
		f.burst = 0
		f.burstAt = now
	}
	for _, part := range f.parts[:parts] {
		f.burst += part.bytes
		f.burstWindow = max(f.burstWindow-part.bytes/2, 2*f.burst)
		f.path.Timed(now-part.at, f.path.Window() > 2*leastPartBytes, now)
		f.path.Carried(part.bytes, now)
		f.outstanding -= part.bytes
		f.crossed += part.bytes
		f.delivered += uint64(part.bytes)
		if now-part.at < f.path.Distance()+leastQueue {
			f.queuedFor = 0
		}
	}
	f.parts = f.parts[parts:]
	f.took += now - f.busyAt
	f.busyAt = now
	if f.crossed >= provingBytes {
		if float64(f.crossed) >= wideBytesASecond*f.took.Seconds() {
			f.wide.Store(true)
		}
		f.crossed = 0
		f.took = 0
	}
	select {
	case f.opened <- struct{}{}:
	default:
	}
	return true
}
