package poll

import (
	"sync"
	"time"
)

const (
	// A crowd is arriving while so many of a shard's clients are in their handshakes. Their first calls are about to come.
	arrivingSockets = 256
	// A handshake counts in the period in which it began and in the next, so one that never ends soon holds nothing up.
	handshakePeriod = 2 * time.Second
)

// handshakes counts the clients that have been greeted lately, and have yet to reply. It is safe for concurrent use.
type handshakes struct {
	mu            sync.Mutex
	period        time.Duration // when the latest began, by the flusher's clock
	latest, older int
}

func (h *handshakes) begin(now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.advance(now)
	h.add(now, 1)
}

func (h *handshakes) end(began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.add(began, -1)
}

func (h *handshakes) count(now time.Duration) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.advance(now)
	return h.latest + h.older
}

func (h *handshakes) add(began time.Duration, n int) {
	switch began.Truncate(handshakePeriod) {
	case h.period:
		h.latest += n
	case h.period - handshakePeriod:
		h.older += n
	}
}

func (h *handshakes) advance(now time.Duration) {
	period := now.Truncate(handshakePeriod)
	if period <= h.period {
		return
	}
	h.older = 0
	if period == h.period+handshakePeriod {
		h.older = h.latest
	}
	h.latest = 0
	h.period = period
}
