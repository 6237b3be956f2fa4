package h2

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// smallMessageBytes is what a call may hold, of requests and responses together, without asking.
	// So ordinary calls never consult Limits.Bytes.
	smallMessageBytes = 2 << 10
	// A call costs about callBytes and twice its headers, besides its method's HandlerBytes.
	callBytes = 1<<10 + smallMessageBytes
	// A connection's first calls are part of its own cost, and cannot be refused. That is room for a
	// watch, renewals and a few commands; or, for a stranger, to log in or learn that its token has expired.
	freeCallBytes, strangersFreeCallBytes = 48 << 10, 8 << 10
	// keptCopies is how many times its size a request costs a handler that decodes it and builds on it.
	keptCopies = 4
	// controlStepBytes is the unit in which a connection's unsent acknowledgements and refusals are charged.
	controlStepBytes = 8 << 10
)

// An account is what one call holds of the shared limits. The connection's mutex guards it.
type account struct {
	holder  share.Holder
	cost    int          // of the call itself
	source  *share.Limit // of that, or nil if it is within the connection's free allowance
	payer   share.Holder // of that: holder, or the user that a stranger has proved to be
	kept    int          // for the latest request that the handler has read
	charged int          // to Limits.Bytes
	stalls  int          // see expireStalled
	takenAt int64        // when it last sent data, or began to have some, in Server.seconds
	held    bool         // its response was charged by Hold, so its client can ask for it again

	borrowed  int  // from Limits.Calls; see settleRequests
	expecting bool // the next request is large, and has its credit or waits for it
	expected  int  // for that request
	reserved  int  // for a response that is not yet queued
	promised  int  // the size that that may have
	overdrawn int  // for a response that is queued; see Room.Overdraw
	lent      int  // the last of the unsent bytes; see Lend
	hasPass   bool // Room.pass
}

// admit charges a new call to its caller, and reports whether there was room. It needs c.mu.
func (c *conn) admit(s *Stream, headerBytes int) bool {
	limits := &c.server.limits
	if len(c.streams) >= limits.Streams {
		return false
	}
	s.caller = limits.Identify(s.Values())
	if s.caller.Tenant != share.Unauthenticated {
		// Once a user has spoken, it answers for the connection, even after its token has expired.
		c.holder = s.caller
	}
	s.holder, s.cost = c.holder, callBytes+2*headerBytes+s.method.HandlerBytes
	s.payer = s.holder
	free := freeCallBytes
	if c.holder.Tenant == share.Unauthenticated {
		free = strangersFreeCallBytes
		c.wasted -= c.sentUnasked()
	}
	switch {
	case c.freeBytesUsed+s.cost <= free:
		c.freeBytesUsed += s.cost
	case s.method.Renews && limits.Renewals != nil && limits.Renewals.Take(s.holder, int64(s.cost)):
		s.source = limits.Renewals
	case limits.Calls.Take(s.holder, int64(s.cost)):
		s.source = limits.Calls
	case c.mayRelease(s.method) && limits.Renewals != nil && limits.Renewals.TakeLeaving(s.holder, int64(s.cost), limits.Renewals.Capacity()/2):
		s.source = limits.Renewals
	default:
		return false
	}
	if s.method.Waits {
		c.waiters++
	}
	return true
}

// sentUnasked is what a call may send before it can hear that it was refused. It needs c.mu.
func (c *conn) sentUnasked() int {
	if c.proxyWindow != notProxy {
		return c.server.limits.wideWindow()
	}
	return defaultWindow
}

// mayRelease reports whether other calls may be waiting for such a call. Beside waiters that is any brief one,
// since a holder may let go with a delete, and have to log in or finish its work first. It needs c.mu.
func (c *conn) mayRelease(m Method) bool {
	return m.Releases || c.waiters > 0 && !m.Waits && !m.Streaming
}

// IdentifyAgain is for a method that may have had its caller's token accepted, and will not respond for long.
func (s *Stream) IdentifyAgain() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.over() {
		s.chargeKnownCaller()
	}
}

// chargeKnownCaller moves the cost of a stranger's call to its caller, if that has become known. A relay learns of a token from
// elsewhere only by the call's own answer, and such streams would fill the share that logins need. It needs the connection's mutex.
func (s *Stream) chargeKnownCaller() {
	if s.source == nil || s.payer.Tenant != share.Unauthenticated {
		return
	}
	c, source := s.conn, s.source
	caller := c.server.limits.Identify(s.Values())
	switch {
	case caller.Tenant == share.Unauthenticated:
		return
	case c.freeBytesUsed+s.cost <= freeCallBytes:
		c.freeBytesUsed += s.cost
		s.source = nil
	case !source.Take(caller, int64(s.cost)):
		return
	}
	source.Release(s.payer, int64(s.cost))
	s.payer = caller
}

// discharge undoes admit. It needs the connection's mutex.
func (s *Stream) discharge() {
	if s.method.Waits {
		s.conn.waiters--
	}
	if s.hasPass {
		s.conn.server.limits.Room.pass.Store(false)
	}
	if s.source == nil {
		s.conn.freeBytesUsed -= s.cost
	} else {
		s.source.Release(s.payer, int64(s.cost))
	}
}

// settle brings the call's charge to what it holds, plus more bytes of responses that it is about to. It reports
// whether there was room, which there always is for less. It needs the connection's mutex.
func (s *Stream) settle(more int) bool { return s.settleAt(len(s.unread)+s.kept, more) }

// settleRequests is settle for more bytes of requests. What a client may send without credit cannot be
// made to wait, so if there is no room for it, it counts as a cost of the call.
func (s *Stream) settleRequests(more int) bool {
	requests := len(s.unread) + s.kept + more
	if s.settleAt(requests, 0) || requests <= smallMessageBytes {
		return true
	}
	if requests > defaultWindow || !s.conn.server.limits.Calls.Take(s.holder, int64(requests-s.borrowed)) {
		return false
	}
	s.borrowed = requests
	s.settleAt(requests, 0)
	return true
}

func (s *Stream) settleAt(requests, more int) bool {
	limits := &s.conn.server.limits
	if owed := min(s.borrowed, max(requests-s.expected, 0)); owed < s.borrowed {
		limits.Calls.Release(s.holder, int64(s.borrowed-owed))
		s.borrowed = owed
	}
	if s.overdrawn > s.unsentBytes {
		limits.Room.Repay(s.holder, s.overdrawn-s.unsentBytes)
		s.overdrawn = s.unsentBytes
	}
	s.lent = min(s.lent, s.unsentBytes)
	held := max(requests-s.borrowed, s.expected) + s.reserved + s.unsentBytes - s.overdrawn - s.lent + more
	if held <= smallMessageBytes {
		held = 0
	}
	switch held = limits.Room.Cost(held); {
	case held == s.charged:
	case held < s.charged:
		limits.Bytes.Release(s.holder, int64(s.charged-held))
	case !limits.Room.Take(s.holder, held-s.charged):
		return false
	}
	s.charged = held
	if held > 0 {
		s.conn.mayStall()
	}
	return true
}

// A controlAccount is what a connection's control frames hold of the server's limit on those.
type controlAccount struct {
	holder  share.Holder
	charged int
}

// newControlLimit bounds all unsent acknowledgements and refusals. They are not counted with the messages,
// since a client is owed refusals just when its share of those is full.
func newControlLimit(messages *share.Limit) *share.Limit {
	return share.NewLimit(min(messages.Capacity()/4, 8*maxControlBytes))
}

// chargeControl reports whether the connection may go on owing its client so many frames. It needs c.mu.
func (c *conn) chargeControl() bool {
	account := &c.controlAccount
	more := len(c.control)/controlStepBytes*controlStepBytes - account.charged
	if more <= 0 || c.closed {
		return true
	}
	if account.charged == 0 {
		account.holder = c.holder
	}
	if len(c.control) > maxControlBytes || !c.server.control.Take(account.holder, int64(more)) {
		return false
	}
	account.charged += more
	return true
}

// dischargeControl follows the emptying of c.control. It needs c.mu.
func (c *conn) dischargeControl() {
	if account := &c.controlAccount; account.charged > 0 {
		c.server.control.Release(account.holder, int64(account.charged))
		account.charged = 0
	}
}

// refuse ends a call for whose request there is no room. It needs the connection's mutex.
func (s *Stream) refuse(why string) {
	if s.holder.Tenant == share.Unauthenticated {
		s.conn.wasted += len(s.unread)
	}
	if s.holder.Tenant == share.Unauthenticated && len(s.metadata[rpctypes.TokenFieldNameGRPC]) > 0 {
		// Its token has most likely expired. Told only to wait, it might never log in again.
		s.end(trailersOf(rpctypes.ErrGRPCInvalidAuthToken))
		return
	}
	s.fail(codes.ResourceExhausted, why)
}

// hasExpiredToken needs the connection's mutex.
func (s *Stream) hasExpiredToken() bool {
	return s.holder.Tenant == share.Unauthenticated && s.method.Expired != nil && s.method.Expired(s.Values())
}

// turnAway ends a call that was not admitted. It needs c.mu.
func (c *conn) turnAway(s *Stream) {
	s.stats.End(refusedOutcome)
	if !s.hasExpiredToken() {
		c.reset(s.id, http2.ErrCodeRefusedStream)
		return
	}
	// A second refusal would fail a write, which its client does repeat after a login.
	c.control = c.appendHeaders(c.control, s.id, http2.FlagHeadersEndStream, responseHeaders, trailersOf(rpctypes.ErrGRPCInvalidAuthToken))
	c.reset(s.id, http2.ErrCodeNo)
}
