package h2

import (
	"slices"
	"time"
)

// Where packets are lost, a call may wait in its client's kernel for many seconds, since each retransmission waits twice as long as
// the last. Only this side's wait can be capped. So a client that was sent away, and has not hung up, has its next calls bounced
// unread, and takes them to another endpoint. No call that has started is disturbed.

// lastCallEvery is how long calls that crossed the first GOAWAY have to arrive, and how often a connection is looked at after that.
const lastCallEvery = 500 * time.Millisecond

// awaitLastCalls does not block. Calls that have only partly arrived end with err.
func awaitLastCalls(dismissed []*conn, err error) {
	if len(dismissed) == 0 {
		return
	}
	time.AfterFunc(lastCallEvery, func() {
		left := slices.DeleteFunc(dismissed, func(c *conn) bool { return c.bounceLastCalls(err) })
		awaitLastCalls(left, err)
	})
}

// bounceLastCalls reports false if it is too soon.
func (c *conn) bounceLastCalls(err error) (done bool) {
	if c.isDelivering() {
		return false
	}
	c.bounceUnread(newBlindBounce(err))
	c.endUnstarted(err)
	return true
}

func (c *conn) isDelivering() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.closed && (c.writing || len(c.control) > 0 || c.raw.Unacknowledged() > 0)
}
