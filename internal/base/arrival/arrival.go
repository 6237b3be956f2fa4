// Package arrival says when clients' requests reached this machine, which may be long before the process reads them.
//
// A time here is an offset on the process's monotonic clock, and zero means that nobody knows.
package arrival

import "time"

// epoch is long enough ago for every time to be positive, even that of input from before the process began.
var epoch = time.Now().Add(-24 * time.Hour)

// Now reads the clock.
func Now() time.Duration { return time.Since(epoch) }

// TimeOfDay converts a time that is not long past.
func TimeOfDay(at time.Duration) time.Time { return time.Now().Add(at - Now()) }

// A Read is the bytes that one read took from a socket. They came between From and Last.
//
// The kernel knows only when the last byte came. So a request that ends the read is dated exactly, and
// those before it as if the bytes had come at a steady rate. The zero value dates nothing.
type Read struct {
	From, Last time.Duration
	Bytes      int

	taken int
}

// Take returns when the next so many bytes had all come.
func (r *Read) Take(bytes int) time.Duration {
	if r.taken += bytes; r.AllTaken() || r.From == r.Last {
		return r.Last
	}
	return r.From + time.Duration(float64(r.Last-r.From)*float64(r.taken)/float64(r.Bytes))
}

// AllTaken reports whether any further bytes are from a later read.
func (r *Read) AllTaken() bool { return r.taken >= r.Bytes }

// A Connection says how long a client waited to be accepted. Most clients send no request until the server has
// greeted them, so that wait would otherwise be part of no call.
type Connection struct{ AcceptedAt, Waited time.Duration }

// handshakeTime is the longest that a client which connected for the sake of a call is taken to need to send it.
const handshakeTime = time.Second

// Backdate adds the wait to the connection's first request, which came at the given time, and leaves later ones alone.
func (c *Connection) Backdate(at time.Duration) time.Duration {
	if c.Waited > 0 && at != 0 && at-c.AcceptedAt < handshakeTime {
		at = min(at, max(at, c.AcceptedAt)-c.Waited)
	}
	c.Waited = 0
	return at
}
