package h2

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

const (
	// creditBytes is how much of a stream is read before its window is extended.
	creditBytes = 4 << 10
	// A request of uncreditedBytes always fits a stream's window. For a larger one see expectNext.
	uncreditedBytes = 16 << 10
	requestWindow   = uncreditedBytes + creditBytes
	// sendAheadBytes is how much of a stream may be unsent before Send waits.
	sendAheadBytes = 64 << 10
	// drainedBytes is how little must be unsent for a Handler to go on.
	drainedBytes = smallMessageBytes / 2
	// ReplayTime is how long AwaitReplay waits. A replay takes microseconds, unless the client is kept from running.
	ReplayTime = 50 * time.Millisecond
)

var errEnded = status.Error(codes.Canceled, context.Canceled.Error())

// A Stream is one call. Its methods are safe for concurrent use.
type Stream struct {
	conn        *conn
	id          uint32
	method      Method
	metadata    metadata.MD
	deadline    time.Time
	etcdClient  bool
	etcdVersion string
	caller      share.Holder

	// The connection's mutex guards the rest.
	changed           sync.Cond
	started, finished bool // by the method
	repeatable        bool
	cancel            context.CancelFunc
	onEnd             func(unavailable bool)
	stats             callstats.Call
	arrivedAt         time.Duration
	trace             *service.Trace
	account

	handler     Handler // nil unless it has one that is yet to be closed
	links       [linkCount]*Stream
	stepDue     bool // it is in conn.steps
	postponed   bool // its first step waits until it is woken
	awaitsDrain bool // see Drained

	unread      []byte
	consumed    int       // bytes that have been read from the front of unread's array
	requests    int       // that have been read
	ungranted   int       // of its window
	uploadBegan time.Time // zero unless its request is large
	halfClosed  bool
	hasLength   bool  // the client gave a content-length,
	lengthLeft  int64 // of which so much has yet to come

	notGRPC, wantsNoBody bool   // see explain
	plainHeaders         []byte // of a response that is not gRPC's

	unsent      [][]byte // shared with their senders
	unsentBytes int
	window      int
	trailers    []byte // not nil once the call has an outcome
	bounced     bool   // see Bounce
	headersSent bool
	scheduled   bool // it is in conn.brief, conn.ready or conn.ending
	closed      bool // nothing more is sent or received

	firstHead  [MessageHeadBytes]byte // these spare two allocations to a response that waits behind no other
	firstParts [4][]byte
}

// EtcdClient reports whether the caller says that it is etcd's Go client.
func (s *Stream) EtcdClient() bool { return s.etcdClient }

// EtcdVersion is the release that such a caller names, as in "3.6".
func (s *Stream) EtcdVersion() string { return s.etcdVersion }

// Proxied reports whether the connection is not one of gRPC's for Go, which unlike others never mentions server push. A call of
// etcd's client has then come through a proxy. That would put calls on its next connection without waiting for a handshake.
func (s *Stream) Proxied() bool { return s.conn.proxied.Load() }

// Note returns that of the call's Socket.
func (s *Stream) Note() any { return s.conn.socket.Note }

// Caller returns what Limits.Identify said of the call.
func (s *Stream) Caller() share.Holder { return s.caller }

// Deadline is zero if the call has none.
func (s *Stream) Deadline() time.Time { return s.deadline }

// Values returns a context that has the call's peer and metadata, but never ends.
func (s *Stream) Values() context.Context {
	if s.metadata == nil {
		return s.conn.ctx
	}
	return metadata.NewIncomingContext(s.conn.ctx, s.metadata)
}

// NewContext is like Values, but ends with the call. It may be called only once.
func (s *Stream) NewContext() (ctx context.Context) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.deadline.IsZero() {
		ctx, s.cancel = context.WithCancel(s.Values())
	} else {
		ctx, s.cancel = context.WithDeadline(s.Values(), s.deadline)
	}
	if s.over() {
		s.cancel()
	}
	return ctx
}

// MarkRepeatable exposes the call to Server.Recall.
func (s *Stream) MarkRepeatable() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.repeatable = true
}

// Recv returns the next request, which the caller may keep, or io.EOF after the last. It waits
// only in a streaming method.
func (s *Stream) Recv() ([]byte, error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	for {
		if message, found, err := s.next(); found || err != nil {
			return message, err
		}
		s.changed.Wait()
	}
}

// AwaitRequest waits until the client has begun its first request, for timeout at most.
func (s *Stream) AwaitRequest(timeout time.Duration) {
	s.awaitClient(timeout, func() bool { return s.requests > 0 || len(s.unread) > 0 })
}

// AwaitReplay is for a call whose first request has just come. If gRPC is repeating the call, it
// sends at once all that the client had sent, and nothing shows which request is the last of those.
func (s *Stream) AwaitReplay() { s.awaitClient(ReplayTime, func() bool { return false }) }

// awaitClient waits until done, which runs under the connection's mutex, or until no more requests can come.
func (s *Stream) awaitClient(timeout time.Duration, done func() bool) {
	c, overdue := s.conn, false
	defer time.AfterFunc(timeout, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		overdue = true
		s.changed.Broadcast()
	}).Stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	for !done() && !s.halfClosed && !s.over() && !overdue {
		s.changed.Wait()
	}
}

// Keep charges the call for so many bytes that its method holds, in place of any earlier charge. It
// reports whether there was room, and the call is not over. Finish ends the charge.
func (s *Stream) Keep(bytes int) bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.kept = bytes
	if !s.over() && s.settleRequests(0) {
		return true
	}
	s.kept = 0
	s.settle(0)
	return false
}

// Send queues a response made of parts, which must never change. It waits while the client is behind,
// and for room. A method whose responses are large and its own must Hold each before it makes it.
func (s *Stream) Send(parts ...[]byte) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.awaitTurn(parts) {
		return errEnded
	}
	s.queue(parts)
	return nil
}

// SendPiece is Send for one piece of a response of some length, which begins at an offset. The pieces must follow each other
// to the end, or else the call must fail. A client takes a response that is cut short for an error.
func (s *Stream) SendPiece(piece []byte, offset, length int) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	switch parts := [][]byte{piece}; {
	case !s.awaitTurn(parts):
		return errEnded
	case offset == 0:
		s.queueStart(length, parts)
	default:
		s.queuePiece(parts)
	}
	return nil
}

// Reply is Send and then Finish(nil), but never waits. If there is no room, the call ends with ErrResponseLost.
func (s *Stream) Reply(parts ...[]byte) { s.reply(parts, false) }

// ReplyReserved is Reply for a response that had a Reservation, and so has room.
func (s *Stream) ReplyReserved(parts ...[]byte) { s.reply(parts, true) }

func (s *Stream) reply(parts [][]byte, reserved bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	switch size := sizeOf(parts); {
	case s.hold(size):
	case s.conn.server.limits.Room.Overdraw(s.holder, size, reserved):
		s.overdrawn = size
	default:
		s.end(trailersOf(ErrResponseLost))
	}
	if s.reserved = 0; !s.over() {
		s.queue(parts)
	}
	s.finish(successTrailers)
}

// Finish ends the call, unless it has ended already. It does not block.
func (s *Stream) Finish(err error) {
	trailers := trailersOf(err)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.finish(trailers)
}

// The remaining methods need the connection's mutex.

// over reports whether nothing that the method does can matter any more.
func (s *Stream) over() bool { return s.closed || s.trailers != nil }

// awaitTurn waits until parts may be queued, and reports false if the call is over.
func (s *Stream) awaitTurn(parts [][]byte) bool {
	for s.unsentBytes >= sendAheadBytes && !s.over() {
		s.changed.Wait()
	}
	s.awaitRoomFor(sizeOf(parts))
	return !s.over()
}

// next takes the next request, if it is here.
func (s *Stream) next() (message []byte, found bool, _ error) {
	switch n, whole := s.nextMessage(); {
	case s.over():
	case whole:
		if message = s.consume(n); s.settleRequests(0) {
			s.expectNext()
			return message, true, nil
		}
		s.kept = 0
		s.refuse("too many requests are being served")
	case s.halfClosed && len(s.unread) > 0:
		s.fail(codes.Internal, "the last request is cut short")
	case s.halfClosed:
		return nil, false, io.EOF
	default:
		return nil, false, nil
	}
	return nil, false, errEnded
}

func (s *Stream) finish(trailers []byte) {
	s.finished, s.kept = true, 0
	s.end(trailers)
	s.settle(0)
	s.forgetIfDone()
}

// end has trailers follow what is queued.
func (s *Stream) end(trailers []byte) {
	if !s.over() {
		s.trailers = trailers
		s.interrupt()
		s.takeOverLent()
		s.conn.mayStall()
		s.schedule()
	}
}

// reset tells the client that the stream is closed, and closes it.
func (s *Stream) reset(why http2.ErrCode) {
	if c := s.conn; !s.closed {
		c.reset(s.id, why)
		s.shut()
	}
}

// shut closes the stream without a word.
func (s *Stream) shut() {
	s.closed, s.unsent, s.unsentBytes, s.firstParts = true, nil, 0, [4][]byte{}
	s.interrupt()
	s.forgetIfDone()
}

func (s *Stream) interrupt() {
	if s.mayRepeatTrial() {
		s.conn.failoverProbe.stream = 0 // Nobody will know.
	}
	s.unread, s.expected, s.reserved, s.promised = nil, 0, 0, 0
	s.settle(0)
	if s.cancel != nil {
		s.cancel()
	}
	s.stats.End(callstats.Outcome(s.code()))
	s.reportEnd()
	s.changed.Broadcast()
	s.wake(poll.Background)
}

// forgetIfDone keeps a call in the count while anything refers to it, so that a client gains
// nothing by starting calls and cancelling them.
func (s *Stream) forgetIfDone() {
	if s.closed && s.started == s.finished && !s.scheduled && s.cost > 0 {
		delete(s.conn.streams, s.id)
		s.endTrace()
		s.discharge()
		s.cost = 0
	}
}

// nextMessage returns the length, with its head, of the next request, and whether all of it is here.
// It fails the call if that request is unacceptable.
func (s *Stream) nextMessage() (n int, whole bool) {
	if len(s.unread) < MessageHeadBytes {
		return 0, false
	}
	switch length, limit := binary.BigEndian.Uint32(s.unread[1:]), s.conn.server.limits.MessageBytes; {
	case s.unread[0] != 0:
		s.fail(codes.Unimplemented, "compression is not implemented")
	case length > uint32(limit):
		// Clients know this text from grpc-go.
		s.end(trailersOf(status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", length, limit)))
	default:
		n = MessageHeadBytes + int(length)
		return n, n <= len(s.unread)
	}
	return 0, false
}

// consume takes a message of n bytes, with its head, from the unread ones.
func (s *Stream) consume(n int) (message []byte) {
	message, s.unread = s.unread[MessageHeadBytes:n:n], s.unread[n:]
	s.consumed += n
	s.stats.Received(len(message))
	if s.consumed+cap(s.unread) > 2*max(n, smallMessageBytes) {
		message = bytes.Clone(message) // A small message must not keep a large array alive,
	}
	if s.consumed > len(s.unread) {
		s.unread, s.consumed = append([]byte(nil), s.unread...), 0 // and nor must a small remainder.
	}
	if s.method.HandlerBytes > 0 {
		s.kept = keptCopies * n
	}
	if s.method.HandlerBytes > 0 || s.method.Streaming {
		s.expected = 0
	}
	s.stalls, s.expecting, s.requests = 0, false, s.requests+1
	s.grant(n)
	return message
}

// received takes the client's data, and returns the stream if that makes it ready to start.
func (s *Stream) received(data []byte, padding int, last bool) (started *Stream) {
	c, late := s.conn, s.halfClosed
	s.noteArrival()
	s.halfClosed = s.halfClosed || last
	s.lengthLeft -= int64(len(data))
	switch {
	case late:
		s.reset(http2.ErrCodeStreamClosed)
	case s.over():
	case s.hasLength && (s.lengthLeft < 0 || last && s.lengthLeft > 0):
		s.reset(http2.ErrCodeProtocol)
	case s.notGRPC && last:
		s.explain()
	case s.notGRPC:
		s.grant(len(data) + padding)
		return nil
	case len(s.unread)+len(data) > c.mostUnread():
		s.reset(http2.ErrCodeFlowControl)
	case !s.settleRequests(len(data)):
		s.refuse("too many requests are waiting to be read")
	default:
		s.growUnread()
		s.unread = append(s.unread, data...)
		s.grant(padding)
		s.expectNext()
		s.changed.Broadcast()
		c.steps.add(s) // The reader runs it.
	}
	if n, whole := s.nextMessage(); !s.method.Streaming && last && (!whole || n < len(s.unread)) && !s.over() {
		s.fail(codes.Internal, "this call takes exactly one request")
	}
	if s.started || s.over() || !s.method.Streaming && !last {
		return nil
	}
	s.started = true
	return s
}

// growUnread allocates at once for a request that has been charged in full, so that it is not copied as it grows.
func (s *Stream) growUnread() {
	if !s.expecting || s.expected == 0 {
		return
	}
	if n, _ := s.nextMessage(); n > cap(s.unread) {
		s.unread = append(make([]byte, 0, n), s.unread...)
		s.consumed = 0
	}
}

func (s *Stream) grant(n int) {
	if s.ungranted += n; s.ungranted >= creditBytes && !s.halfClosed {
		s.conn.control, s.ungranted = appendWords(s.conn.control, http2.FrameWindowUpdate, s.id, uint32(s.ungranted)), 0
		s.conn.wakeLocked()
	}
}

// sizeOf includes the message's head.
func sizeOf(parts [][]byte) int {
	size := MessageHeadBytes
	for _, p := range parts {
		size += len(p)
	}
	return size
}

// queue adds a response for which room has been made.
func (s *Stream) queue(parts [][]byte) { s.queueStart(sizeOf(parts)-MessageHeadBytes, parts) }

// queueStart queues the head of a message of some length, and its first parts.
func (s *Stream) queueStart(length int, parts [][]byte) {
	s.stats.Sent(length)
	var head []byte
	if s.unsentBytes == 0 {
		s.takenAt = s.conn.server.seconds.Load()
		head, s.unsent = s.firstHead[:0], s.firstParts[:0]
	}
	s.unsent = append(s.unsent, binary.BigEndian.AppendUint32(append(head, 0), uint32(length)))
	s.unsentBytes += MessageHeadBytes
	s.queuePiece(parts)
}

func (s *Stream) queuePiece(parts [][]byte) {
	if s.unsentBytes == 0 {
		s.takenAt = s.conn.server.seconds.Load()
	}
	s.unsent = append(s.unsent, parts...)
	s.unsentBytes += sizeOf(parts) - MessageHeadBytes
	s.chargeKnownCaller()
	s.settle(0)
	s.schedule()
}

// isBrief reports whether the stream has only a small answer to send. What is lent is no answer, but events.
func (s *Stream) isBrief() bool { return s.unsentBytes <= smallMessageBytes && s.lent == 0 }

// schedule gives the stream a turn with the writer, if it can use one.
func (s *Stream) schedule() {
	c := s.conn
	switch {
	case s.scheduled || s.closed:
		return
	case s.unsentBytes > 0 && s.window > 0 && s.isBrief():
		c.brief.push(s, writeLink)
	case s.unsentBytes > 0 && s.window > 0:
		c.ready.push(s, writeLink)
	case s.unsentBytes == 0 && s.trailers != nil:
		c.ending.push(s, writeLink)
	default:
		return
	}
	s.scheduled = true
	c.wakeLocked()
}
