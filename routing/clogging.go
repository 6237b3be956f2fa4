package routing

import "time"

// A connection delivers in order, so on a narrow link a renewal can wait for seconds behind large answers, a burst of events or
// its owner's own writes. The owner then sends it by a bypass as well: a second Router's connections, which carry nothing else.

const (
	// CloggedAfter is how long a renewal waits before its owner asks Clogged, and how long a ping then has for its reply.
	CloggedAfter = 200 * time.Millisecond
	// BypassIdle is how long a bypass outlives its last renewal.
	BypassIdle = 10 * time.Second
)

// Clogged reports whether a connection that a renewal may depend on is carrying other traffic, and has left a ping unanswered.
// The next plan pings those of which it cannot tell. If it is the cluster that is slow, the replies come at once, and so a bypass
// adds nothing to an overload. Unanswered calls of LargeBytes in all count as traffic, though nothing arrives.
func (r *Router[T]) Clogged(callBytes int, now time.Duration) (found bool) {
	for _, e := range r.connected {
		switch {
		case e.outstanding == 0 || e.state > r.Best():
		case e.clogAskedAt <= e.noticedAt:
			e.clogAskedAt, e.pingDue, r.due = now, true, 0
		case now-e.clogAskedAt >= CloggedAfter:
			found = found || callBytes >= LargeBytes || e.heardAt > e.clogAskedAt
		}
	}
	return found
}
