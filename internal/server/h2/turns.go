package h2

import (
	"bytes"
	"context"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

// Reading is counted in units of work, each of about a microsecond. Bytes alone would not do: one read
// can hold thousands of calls, or headers that expand a thousandfold.
const (
	frameWork          = 1
	callWork           = 3
	stepWork           = 1
	requestWork        = 2 // that a Handler takes
	bytesPerWork       = 1 << 10
	headerBytesPerWork = 256 // once decoded

	// turnWork is what a connection may have of the poller before the others have had their turns.
	turnWork = 512
	// strangersTurnWork is enough to log in. It is not renewed with each read, but only from the
	// allowance that all strangers share.
	strangersTurnWork = 32
)

// turnIsOver reports whether the connection must catchUp before any more of its frames are handled.
func (c *conn) turnIsOver() bool {
	if c.holder.Tenant == share.Unauthenticated {
		return c.work >= strangersTurnWork
	}
	return c.work >= turnWork
}

// catchUp handles the frames that are left from a connection's turn, and may wait. Connections take
// further turns one at a time, so however many are greedy, they have one processor between them.
func (c *conn) catchUp() (open bool) {
	server := c.server
	for open = true; open && c.turnIsOver(); {
		if c.holder.Tenant == share.Unauthenticated && !c.awaitAllowance() {
			c.close()
			return false
		}
		server.extraTurn <- struct{}{}
		c.work = 0
		open = !c.isClosed() && c.receive(nil)
		<-server.extraTurn
	}
	return open
}

// recognize reports whether one of a stranger's calls proves to be a user's, who then answers for the connection.
func (c *conn) recognize(identify func(context.Context) share.Holder) bool {
	var call *Stream
	c.mu.Lock()
	for _, call = range c.streams {
		break
	}
	c.mu.Unlock()
	if call == nil || identify == nil {
		return false
	}
	caller := identify(call.Values())
	if caller.Tenant == share.Unauthenticated {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holder = caller
	return true
}

// awaitAllowance waits until a stranger's turn is paid for, unless it is recognized. It reports false if the server has closed.
// A stranger's socket is sipped, so it holds about a frame meanwhile at most, as any connection may.
func (c *conn) awaitAllowance() bool {
	limits := &c.server.limits
	if c.recognize(limits.Identify) {
		return true
	}
	c.partial = bytes.Clone(c.partial) // It may be the end of a larger array.
	if c.recognize(limits.Recognize) {
		return true
	}
	select {
	case <-time.After(limits.Unauthenticated.Spend(time.Now(), c.work*bytesPerWork)):
		return true
	case <-c.server.closed:
		return false
	}
}

// resume reads a connection that the poller does not have, until the poller can take it.
func (c *conn) resume() {
	if c.catchUp() && !c.park() {
		c.readBlocking()
	}
}

// unpark takes the connection from the poller, on whose goroutine it must run.
func (c *conn) unpark() {
	c.mu.Lock() // so that the descriptor is still this connection's
	defer c.mu.Unlock()
	if !c.closed {
		c.poller.Remove(c.raw)
		c.server.running.Go(c.resume)
	}
}

func (c *conn) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}
