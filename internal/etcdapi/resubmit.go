package etcdapi

import (
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/service"
)

// A replica limits its unanswered calls in bytes, so a handful of large writes can fill it for a moment
// without any overload. etcd would serve them all, and its clients do not retry a refusal. So such a
// write waits here, charged to its caller's share, and is submitted again.

const (
	// largeWriteBytes is the least that is treated so. It takes many smaller writes to fill a replica.
	largeWriteBytes = 64 << 10
	// resubmitEvery spaces all of a server's further attempts, however many writes wait.
	resubmitEvery = 2 * time.Millisecond
	// A write waits for one part in waitingPart of its timeout, so that a refusal still reaches its client.
	waitingPart = 4
)

// awaitRoom reports whether a command that got an answer will be submitted again. It does not block.
func (c *remoteCommand) awaitRoom(a service.Answer) bool {
	if a.Outcome != service.Refused || a.RetryAfter == 0 || !c.write || len(c.request.body) < largeWriteBytes {
		return false
	}
	request, g, stream := c.request, c.generation, c.stream
	longest := time.Duration(math.MaxInt64)
	if deadline := stream.Deadline(); !deadline.IsZero() {
		if request.refuseAt.IsZero() {
			request.refuseAt = time.Now().Add(time.Until(deadline) / waitingPart)
		}
		longest = time.Until(request.refuseAt)
	}
	if !stream.Keep(len(request.body)) {
		return false
	}
	wait, reserved := g.reserveTurn(longest)
	if !reserved {
		return false
	}
	request.resubmitted = true
	time.AfterFunc(wait, func() {
		if stream.Keep(0) {
			g.submitRequest(request, stream)
		} else {
			stream.Finish(a.Err) // the client has gone
		}
	})
	return true
}

// reserveTurn returns how long to wait before the next attempt, unless that would be too long.
func (s *Server) reserveTurn(longest time.Duration) (wait time.Duration, reserved bool) {
	for {
		now, last := s.usher.now(), s.resubmitAt.Load()
		at := max(now, time.Duration(last)) + resubmitEvery
		if at-now > longest {
			return 0, false
		}
		if s.resubmitAt.CompareAndSwap(last, int64(at)) {
			return at - now, true
		}
	}
}
