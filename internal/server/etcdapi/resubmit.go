package etcdapi

import (
	"errors"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A replica limits its unanswered calls in bytes, so a burst of writes can fill it for a moment
// without any overload. etcd would serve them all, and its clients do not retry a refusal. So such a
// call waits here, charged to its caller's share, and is submitted again.

const (
	// A write of largeWriteBytes waits even if it was refused for overload, since a handful are more than a client's share.
	largeWriteBytes = 64 << 10
	// All of a server's further attempts are spaced by their size, however many writes wait.
	resubmitAByte             = 8 * time.Nanosecond
	leastSpacing, mostSpacing = 50 * time.Microsecond, 2 * time.Millisecond
	// A write waits for one part in waitingPart of its timeout, or for all but that if the replica is
	// not overloaded, so that a refusal still reaches its client.
	waitingPart = 4
)

// awaitRoom reports whether a command that got an answer will be submitted again. It does not block.
func (c *remoteCommand) awaitRoom(a service.Answer) bool {
	large := c.write && len(c.request.body) >= largeWriteBytes
	if a.Outcome != service.Refused || !a.Full && (!large || a.RetryAfter == 0) || service.IsOverRate(a.Err) {
		return false
	}
	request, g, stream := c.request, c.generation, c.stream
	longest := time.Duration(math.MaxInt64)
	switch deadline := stream.Deadline(); {
	case !request.refuseAt.IsZero():
	case !deadline.IsZero() && a.Full:
		request.refuseAt = deadline.Add(-time.Until(deadline) / waitingPart)
	case !deadline.IsZero():
		request.refuseAt = time.Now().Add(time.Until(deadline) / waitingPart)
	case lackedMemory(a):
		request.refuseAt = time.Now().Add(callStall)
	case !large:
		request.refuseAt = time.Now().Add(callStall / waitingPart)
	}
	if !request.refuseAt.IsZero() {
		longest = time.Until(request.refuseAt)
	}
	if !stream.Keep(len(request.body)) {
		return false
	}
	wait, reserved := g.reserveTurn(len(request.body), longest)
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

// lackedMemory reports whether a read has waited for memory for its response, and may ask again at once.
func lackedMemory(a service.Answer) bool {
	return a.Outcome == service.Refused && a.Full && a.RetryAfter == 0
}

// bouncesLoginLater reports whether a login that found no room is to be repeated after a rest. etcd's Go client logs in before each
// stream, and a refusal would end its watches for good. A login that is in a hurry is for some other call, and is refused at once.
func (c *remoteCommand) bouncesLoginLater(a service.Answer) bool {
	if c.command.Op != api.Op_OP_AUTHENTICATE || !c.stream.EtcdClient() || !errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests) {
		return false
	}
	if deadline := c.stream.Deadline(); !deadline.IsZero() && time.Until(deadline) < callStall/waitingPart {
		return false
	}
	stream := c.stream // and not the request, which nobody is charged for
	time.AfterFunc(longestHold, func() { stream.Finish(errTryElsewhere) })
	return true
}

// reserveTurn returns how long to wait before the next attempt, unless that would be too long.
func (s *Server) reserveTurn(bytes int, longest time.Duration) (wait time.Duration, reserved bool) {
	spacing := min(max(time.Duration(bytes)*resubmitAByte, leastSpacing), mostSpacing)
	for {
		now, last := s.callGate.now(), s.resubmitAt.Load()
		at := max(now, time.Duration(last)) + spacing
		if at-now > longest {
			return 0, false
		}
		if s.resubmitAt.CompareAndSwap(last, int64(at)) {
			return at - now, true
		}
	}
}
