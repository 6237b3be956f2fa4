package h2

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A call that is short of room waits for it, at a point where it holds little and has done nothing:
// a large request gets no credit, a write is not begun, and a read is made again.

// ErrResponseLost ends a call that has run, and cannot be run again. No client library repeats a call after this code.
var ErrResponseLost = status.Error(codes.DataLoss,
	"steadyhand: the request was applied, but its response is too large to hold while so much is unsent; do not repeat it")

// Hold charges the call for a response of so many bytes, and whatever the method makes it from, in place
// of any earlier one. It reports whether there was room. The method may then send so much without waiting.
// The call must be harmless to repeat, since it gives way if it is left unread.
func (s *Stream) Hold(bytes int) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.held = s.hold(bytes)
	return s.held
}

// Await calls then, which must not block, once the call holds so many bytes. It is for a method that has dropped a
// response for which there was no room, and is left with a request of kept bytes. After an error it must finish.
func (s *Stream) Await(bytes, kept int, then func(error)) {
	bytes += bytes / 8 // The next may be a little larger.
	s.await(bytes, s.conn.server.limits.Room.Cost(bytes), kept, false, then)
}

// Promise is Await for the method's ResponseBytes, before it does what cannot be done twice. If the line is
// stuck, as behind responses that nobody reads, the method goes on without, since most responses are small.
func (s *Stream) Promise(kept int, then func(error)) {
	s.conn.mu.Lock()
	bytes, room := s.method.ResponseBytes, s.conn.server.limits.Room
	cost, promised := room.PromiseCost(bytes), s.promised >= bytes
	if !promised && !s.over() && room.TakeInTurn(s.holder, cost) {
		s.charged, s.reserved, s.promised, promised = s.charged+cost, cost, bytes, true
	}
	s.conn.mu.Unlock()
	if promised {
		then(nil)
	} else {
		s.await(bytes, cost, kept, true, then)
	}
}

func (s *Stream) await(bytes, cost, kept int, optional bool, then func(error)) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.reserved, s.promised, s.held = 0, 0, false
	if s.method.HandlerBytes == 0 {
		s.kept, s.expected = kept, 0
	}
	if !s.settleRequests(0) && s.method.HandlerBytes == 0 {
		s.refuse("too many requests are waiting to be served")
	}
	giveUpAt := time.Now().Add(s.conn.server.limits.CallStall)
	failure := func() error {
		switch now := time.Now(); {
		case s.over():
			return errEnded
		case !s.deadline.IsZero() && now.After(s.deadline):
			return status.FromContextError(context.DeadlineExceeded).Err()
		case !s.method.Streaming && now.After(giveUpAt):
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		return nil
	}
	// Calls that hold large requests could fill the limit and wait for each other, so one at a time may do without.
	ahead := optional && kept > uncreditedBytes
	gone := func() bool {
		if failure() != nil {
			return true
		}
		s.hasPass = s.hasPass || ahead && s.conn.server.limits.Room.pass.CompareAndSwap(false, true)
		return ahead && s.hasPass
	}
	s.claim(Claim{Bytes: cost, Optional: optional, Ahead: ahead}, gone, func(taken bool) func() {
		switch {
		case s.over():
		case taken:
			s.reserved, s.promised = cost, bytes
		case s.hasPass:
			s.promised = bytes
		}
		err := failure()
		return func() { then(err) }
	})
}

// The remaining methods need the connection's mutex.

// claim waits in the line. Gone and done are called with the connection's mutex. Done must give
// a use to what has been taken, and may return something to do without the mutex.
func (s *Stream) claim(claim Claim, gone func() bool, done func(taken bool) (next func())) {
	c, awaited := s.conn, !s.conn.closed
	if awaited {
		c.server.running.Add(1)
	}
	claim.Holder = s.holder
	claim.Gone = func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return gone()
	}
	claim.Done = func(taken bool) {
		if awaited {
			defer c.server.running.Done()
		}
		c.mu.Lock()
		if taken {
			s.charged += claim.Bytes
		}
		next := done(taken)
		s.settle(0)
		c.mu.Unlock()
		if next != nil {
			next()
		}
	}
	c.server.limits.Room.Wait(claim)
}

func (s *Stream) hold(bytes int) bool {
	if s.over() {
		return true // Nothing will be queued.
	}
	reserved, kept, expected := s.reserved, s.kept, s.expected
	if s.method.HandlerBytes == 0 && !s.method.Streaming {
		s.kept, s.expected = 0, 0 // The request has been answered.
	}
	if s.reserved = bytes; bytes <= s.promised {
		s.reserved = min(bytes, s.charged)
	}
	if !s.settle(0) && bytes > s.promised && bytes > smallMessageBytes {
		s.reserved, s.kept, s.expected = reserved, kept, expected
		return false
	}
	s.promised = bytes
	return true
}

// awaitRoomFor waits until a response that the method has made may be queued, or the call is over.
func (s *Stream) awaitRoomFor(bytes int) {
	if s.over() || bytes <= s.promised || s.settle(bytes) {
		return
	}
	granted, reserved := false, s.reserved
	cost := s.conn.server.limits.Room.Cost(bytes)
	s.claim(Claim{Bytes: cost}, s.over, func(taken bool) func() {
		if granted = true; !s.over() {
			s.reserved += cost
		}
		s.changed.Broadcast()
		return nil
	})
	for !granted && !s.over() {
		s.changed.Wait()
	}
	if !s.over() {
		s.reserved = reserved // and queue makes it a charge for the response
	}
}

// expectNext gives the client credit for the rest of a request that the stream's window cannot hold, once there is room
// for the whole. It leaves room for one Promise, so that calls which hold their requests come first.
// A stranger, or a call in a line that is stuck, gets credit without room. It is charged as it sends, and may be refused.
func (s *Stream) expectNext() {
	n, whole := s.nextMessage()
	if len(s.unread) > 0 && !whole {
		s.conn.mayStall()
	}
	if n <= uncreditedBytes || whole || s.expecting || s.over() {
		return
	}
	s.expecting, s.uploadBegan = true, time.Now()
	s.conn.fitProxyWindow()
	request := s.requests
	room := s.conn.server.limits.Room
	size := room.Cost(n)
	later := room.PromiseCost(s.method.ResponseBytes)
	gone := func() bool { return s.over() || s.requests != request } // It may have come without credit.
	credit := func(taken bool) func() {
		if gone() {
			return nil
		}
		if taken {
			s.expected = size
		}
		s.conn.control, s.ungranted = appendWords(s.conn.control, http2.FrameWindowUpdate, s.id, uint32(n)), s.ungranted-n
		s.conn.wakeLocked()
		return nil
	}
	switch {
	case s.source != nil && s.hasExpiredToken(): // A burst of those would hold up its client's login.
		s.end(trailersOf(rpctypes.ErrGRPCInvalidAuthToken))
	case s.holder.Tenant == share.Unauthenticated:
		s.conn.wasted -= n // All that was asked for may be on its way when the call is refused.
		credit(false)
	case room.takeInTurn(s.holder, size, later):
		s.charged += size
		credit(true)
		s.settle(0)
	default:
		s.claim(Claim{Bytes: size, Later: later, Optional: true}, gone, credit)
	}
}
