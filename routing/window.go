package routing

import "time"

const (
	// windowLasts is how long a window outlives the last sign of congestion. It bounds the harm of a wrong sign.
	windowLasts = 1500 * time.Millisecond
	// It lasts up to unprovenLasts while no call has since been answered promptly. A replica that is too busy to read
	// marks nothing, and more calls would bury the renewals that share their connections.
	unprovenLasts = 5 * windowLasts
	// A window loses this much for each congested answer, so it halves in a round trip in which all are.
	narrowing = 0.5
	// With room for only one call, a client's calls would queue behind each other well below the cluster's capacity.
	leastWindow = 2
	// After a refusal, or while its queue is stale, a window widens by one call only after so many answers. That bounds
	// the share of calls that are refused, and keeps a fleet from doubling its load before the next marks can come.
	answersAWidening = 8
)

// A Window limits one client's unanswered calls of one kind while the cluster has more than it can carry, as TCP does
// with explicit congestion notification. A replica marks the answer to a call that had to queue. Marked answers and
// refusals narrow the window, and other answers widen it, so the excess waits in the client: see waitingRoom.
//
// There it costs the cluster nothing. In a replica a long queue lowers the goodput: results are kept for longer,
// calls time out or must be refused, and each of those is retried.
//
// The owner calls Enter before a call's first copy, and Leave when the call ends. After any method, and at WakeAt, it
// sends the calls that Next returns. A window counts calls and not their copies, so it never delays a hedge.
// Renewals do not pass through one. T is the owner's call. The zero value is open, and must not be copied once used.
type Window[T any] struct {
	size     float64
	inFlight int
	markedAt time.Duration
	lasts    time.Duration // from then
	pending  int           // other calls that were in flight then

	cause cause // the gravest since the window was last open

	room waitingRoom[T]
}

// Windows are one client's. Reads and writes each have a Window, since full disks hold up only writes.
type Windows[T any] struct{ byKind [Costly]Window[T] }

// Of returns the Window for Read or Write. Both kinds use the same processors and links, so while calls of either are
// running out of time, the other's queue counts as hopeless too.
func (ws *Windows[T]) Of(kind Kind) *Window[T] {
	w := &ws.byKind[kind]
	w.room.hopelessUntil = max(ws.byKind[Read].room.hopelessUntil, ws.byKind[Write].room.hopelessUntil)
	return w
}

// A cause is why a window has narrowed.
type cause uint8

const (
	marked cause = iota
	unread
	refused
)

// A Turn is one call's standing with a Window. Its owner keeps it with the call. The zero value has not asked.
type Turn[T any] struct {
	call            T
	state           turnState
	began, deadline time.Duration
	enteredAt       time.Duration
	previous, next  *Turn[T] // while it waits
}

type turnState uint8

const (
	outside turnState = iota
	waiting
	passedOver // it has too little time left to be worth sending
	inside
)

// Inside reports whether the call may be sent.
func (t *Turn[T]) Inside() bool { return t.state == inside }

// KeptOut reports whether the call has asked to be sent, and may not be.
func (t *Turn[T]) KeptOut() bool { return t.state == waiting || t.state == passedOver }

// Limits reports whether there has been congestion lately. If not, any number of new calls may go. After a refusal
// or a backlog, the limit stays until no call waits, or they would all be thrown at the replicas again.
func (w *Window[T]) Limits(now time.Duration) bool {
	return now < w.markedAt+w.lasts || (w.cause != marked || w.room.setAside) && w.room.calls > 0
}

// hasRoom lets one more call through for each windowLasts without a mark, since those in flight may be slow for
// reasons of their own.
func (w *Window[T]) hasRoom(now time.Duration) bool {
	if !w.Limits(now) {
		w.cause = marked
		return true
	}
	size := int(w.size)
	if probes := int((now - w.markedAt) / windowLasts); probes > 0 {
		size = max(size, w.pending) + probes
	}
	return w.inFlight < size
}

// Enter reports whether a call may be sent. If not, it waits until Next returns it, or until Leave.
// A call without a deadline has Never. Enter may be called again for the same call.
func (w *Window[T]) Enter(t *Turn[T], call T, deadline, now time.Duration) bool {
	if t.state != outside {
		return t.Inside()
	}
	*t = Turn[T]{call: call, began: now, deadline: deadline}
	if w.room.calls == 0 && w.hasRoom(now) {
		w.admit(t, now)
	} else {
		w.room.join(&w.room.fresh, t)
	}
	return t.Inside()
}

func (w *Window[T]) admit(t *Turn[T], now time.Duration) {
	t.state, t.enteredAt = inside, now
	w.inFlight++
}

// Next returns a waiting call that may now be sent, if there is one.
func (w *Window[T]) Next(now time.Duration) (call T, ok bool) {
	if w.room.calls == 0 || !w.hasRoom(now) {
		return call, false
	}
	t := w.room.take(w.inFlight, now)
	if t == nil {
		return call, false
	}
	w.admit(t, now)
	return t.call, true
}

// WakeAt returns when Next may have a call even if nothing else happens, or Never.
func (w *Window[T]) WakeAt(now time.Duration) time.Duration {
	switch {
	case w.room.calls == 0:
		return Never
	case !w.hasRoom(now):
		return now + windowLasts - (now-w.markedAt)%windowLasts
	case w.room.backlog.first() != nil:
		return w.room.backlogDueAt()
	}
	return now
}

// Leave is told that a call has ended, with a result or without. It may be called many times.
func (w *Window[T]) Leave(t *Turn[T], now time.Duration) {
	switch t.state {
	case inside:
		w.inFlight--
	case waiting:
		w.room.leave(t, now)
	case outside, passedOver:
	}
	t.state = outside
}

// Answered is told of a call's result, and whether that was marked. The call leaves. An answer that took longer than
// calm, which is from Router.Calm, shows that the cluster has nothing to spare.
func (w *Window[T]) Answered(t *Turn[T], congested bool, calm, now time.Duration) {
	if !t.Inside() {
		return
	}
	took := now - t.enteredAt
	if took < windowLasts {
		w.lasts = min(w.lasts, windowLasts)
	}
	if w.room.calls > 0 {
		w.room.answered(took, congested, calm, now)
	}
	switch {
	case congested:
		if w.cause == unread {
			w.cause = marked
		}
		w.narrow(max(w.used(now)-narrowing, min(w.used(now), leastWindow)), now)
	case w.size > 2*float64(w.inFlight+leastWindow): // It is not being used.
	case (w.cause == refused || w.room.isStale(now)) && now < w.markedAt+windowLasts:
		w.size += 1.0 / answersAWidening
	default:
		w.size++
	}
	w.Leave(t, now)
}

// Refused is told that a replica had no room for a call's only copy. This call then waits ahead of those that have never
// been sent, and the window narrows to one call fewer than were taken. The client must stay away from that replica for
// a while, so a window that kept them all would move its calls to the others, which would refuse in turn until none was left.
func (w *Window[T]) Refused(t *Turn[T], now time.Duration) {
	if t.Inside() {
		w.takeBack(t, refused, max(w.inFlight-2, 1), now)
		w.room.marked(now)
	}
}

// Unread is like Refused, for a call that has no copy out and can get none, since Router.Behind holds for every
// connection. The window narrows to the other calls. The last stays inside, so that one is ready when they are read again.
func (w *Window[T]) Unread(t *Turn[T], now time.Duration) {
	if t.Inside() && w.inFlight > 1 {
		w.takeBack(t, unread, w.inFlight-1, now)
	}
}

func (w *Window[T]) takeBack(t *Turn[T], why cause, size int, now time.Duration) {
	w.narrow(float64(size), now)
	w.cause = max(w.cause, why)
	w.Leave(t, now)
	w.room.join(&w.room.again, t)
}

// used returns how much of the window is in use. The last answer's room may not have been taken yet, and counting
// that as unused would close the window by a whole call for each mark.
func (w *Window[T]) used(now time.Duration) float64 {
	if !w.Limits(now) {
		return max(float64(w.inFlight), leastWindow)
	}
	return min(float64(w.inFlight+1), w.size)
}

func (w *Window[T]) narrow(size float64, now time.Duration) {
	w.size, w.markedAt, w.lasts, w.pending = size, now, unprovenLasts, w.inFlight-1
}

// Overloaded reports whether a call that is being kept out is so for want of capacity. A brief stall closes the
// window too, and is no overload.
func (w *Window[T]) Overloaded(t *Turn[T], now time.Duration) bool {
	return t.KeptOut() && (w.cause == refused || w.cause == marked && t.isStale(now))
}
