package client

import "time"

const (
	// reconnectSpread is the longest that an idle client waits after losing every connection.
	// Its watches are late by that much; a call ends the wait.
	reconnectSpread = 1500 * time.Millisecond
	// rushLasts is how long the others are taken to be coming back too. Meanwhile a dial that is
	// slow is most likely in a queue, which a second would only lengthen.
	rushLasts = 2 * time.Second
)

// A reconnection paces a client that has lost all its connections. What did that, a switch or a
// restart of every relay, has probably done the same to the whole fleet.
type reconnection struct{ dialAt, rushEnds time.Time }

func (r *router) lostAll(now time.Time) {
	r.dialAt, r.rushEnds = now.Add(between(0, reconnectSpread)), now.Add(rushLasts)
}

// holdsBack reports whether to put off dialling.
func (r *router) holdsBack(now time.Time) bool {
	if len(r.calls) > 0 {
		r.dialAt = time.Time{}
	}
	return r.until(r.dialAt, now)
}
