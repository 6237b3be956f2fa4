package routing

import "time"

// An Upload follows a large request over its connection. Such a call is late because of its size, and on a narrow
// link a hedge would only slow it, so its owner sends none while it moves.
type Upload struct {
	end       int64 // in all that the connection sends
	delivered int64 // of all that, when last looked at
	movedAt   time.Duration
	moved     bool
}

// NewUpload is for a request that ends after so many of its connection's bytes.
func NewUpload(end int64) Upload { return Upload{end: end, delivered: -1} }

// MovedAt is told how many of those have reached the other end, and returns when the request was last seen to move.
// One that had all arrived when it was first looked at never was: the link is not what it waits for.
func (u *Upload) MovedAt(delivered int64, now time.Duration) (at time.Duration, moved bool) {
	delivered = min(delivered, u.end)
	if delivered != u.delivered && (delivered < u.end || u.moved) {
		u.movedAt, u.moved = now, true
	}
	u.delivered = delivered
	return u.movedAt, u.moved
}

// NoteUpload records whether all of c's latest copy had arrived at the last MovedAt. One that stops halfway is hedged with no ping.
func (c *Call[T]) NoteUpload(u *Upload) { c.undelivered = u.delivered < u.end }
