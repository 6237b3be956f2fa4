package routing

import "time"

const (
	// windowLasts is how long a window outlives the last sign of congestion. It bounds the harm of a wrong one.
	windowLasts = 1500 * time.Millisecond
	// It lasts up to unprovenLasts while no write has since been answered promptly. A replica that is too busy to read
	// marks nothing, and more writes would bury the renewals that share their connections.
	unprovenLasts = 5 * windowLasts
	// A window loses this much for each congested answer, so it halves in a round trip in which all are.
	narrowing = 0.5
	// With room for only one write, a client's writes would queue behind each other well below the cluster's capacity.
	leastWindow = 2
)

// A Window limits one client's unanswered writes while the cluster has more than it can carry, as TCP does
// with explicit congestion notification. A replica marks the answer to a write that had to queue for the log.
// Marked answers narrow the window and others widen it, so the excess waits in the clients.
//
// There it costs the cluster nothing. In a replica a long queue lowers the goodput: results are kept for longer,
// calls time out or must be refused, and each of those is retried.
//
// It counts writes and not their copies, so it never delays a hedge. The zero value is open.
type Window struct {
	size     float64
	inFlight int
	markedAt time.Duration
	lasts    time.Duration // from then
	pending  int           // other writes that were in flight then
}

// Limits reports whether there has been congestion lately. If not, any number of writes may go.
func (w *Window) Limits(now time.Duration) bool { return now < w.markedAt+w.lasts }

// WidensAt returns when there will be more room even without an answer, unless there is more congestion.
func (w *Window) WidensAt(now time.Duration) time.Duration {
	return now + windowLasts - (now-w.markedAt)%windowLasts
}

// Room returns how many more writes may be sent, up to most.
func (w *Window) Room(most int, now time.Duration) int {
	if !w.Limits(now) {
		return most
	}
	size := int(w.size)
	if probes := int((now - w.markedAt) / windowLasts); probes > 0 { // Those in flight may be slow for reasons of their own.
		size = max(size, w.pending) + probes
	}
	return min(most, max(size-w.inFlight, 0))
}

// Enter counts a write until Leave.
func (w *Window) Enter() { w.inFlight++ }

// Leave is told that a write has ended, with a result or without.
func (w *Window) Leave() { w.inFlight-- }

// Answered is told of a write's result, before Leave.
func (w *Window) Answered(congested bool, now time.Duration) {
	if !congested {
		w.size++
		return
	}
	used := float64(w.inFlight)
	if w.Limits(now) {
		// The window may be larger than its use. But the last answer's room may not have been taken yet, and
		// counting that as unused would close the window by a whole write for each mark.
		used = min(used+1, w.size)
	}
	w.size = max(used-narrowing, leastWindow)
	w.markedAt, w.lasts, w.pending = now, unprovenLasts, w.inFlight-1
}

// Took is told how long a write's result took to come, before Answered.
func (w *Window) Took(d time.Duration) {
	if d < windowLasts {
		w.lasts = min(w.lasts, windowLasts)
	}
}
