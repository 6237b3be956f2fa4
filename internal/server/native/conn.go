package native

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/hedge"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

const (
	// goodbyeWait is how long a client that broke the protocol is given to read why.
	goodbyeWait = time.Second
	// acceptRiskWait limits an operator's call, during which its connection is not read.
	acceptRiskWait = 30 * time.Second
	// envelopeBytes is more than an ordinary request has beside its command's body.
	envelopeBytes = 192
	// renewalOverheadBytes is about what a renewal holds beside its frame.
	renewalOverheadBytes = 1 << 10
	// costlyResultBytes is the least room that a write asks for once it has proved costly.
	costlyResultBytes = 128 << 10
)

// A conn is one client connection.
type conn struct {
	server  *Server
	socket  net.Conn
	secure  *tlsconn.Conn       // the same as socket, or nil without TLS
	raw     *poll.Socket        // nil if only blocking calls will do
	poller  *poll.Poller[*conn] // likewise
	flusher *poll.Flusher[*conn]
	caller  *service.Caller
	number  uint64
	turn    int // for its periodic notice

	address share.Tenant
	relay   bool
	member  uint64 // see ServeMember, or else zero

	// The reader's.
	checker   api.FrameChecker
	request   api.Request   // scratch space
	input     arrival.Read  // the poller's latest
	arrivedAt time.Duration // of the frame in hand
	proof     []byte        // the latest credential that was valid; changed only under the mutex
	renewer   renewer
	inspected bool         // it has had its free request for the status
	owner     share.Tenant // see identify; changed only under the mutex

	sentRevocations uint64 // also the reader's: their digest

	standIns standIns

	knowsMembers atomic.Bool // it has been sent the present ones; changed only under the mutex

	// The mutex is taken on the replica's loop. It is never held across I/O or a backend call.
	mu               sync.Mutex
	readable         sync.Cond // signalled when the reader may be able to go on
	closed           bool
	calls, callBytes int
	writing          bool // someone is sending, and will look at the queue again
	listed           poll.Listing
	queue            []outgoing
	unsentBytes      int   // in queue, or with the writer
	sparedBytes      int   // of those; see spare
	overdrawnBytes   int   // of those, in answers that are all overdraft
	chargedBytes     int64 // of those, to its share
	// Only the newest notice matters, so notices replace each other instead of queueing.
	fullNotice, briefNotice []byte
	loginToken              []byte // of its latest login
	verdictChanges          uint64 // the server's, when it last added a hint
	streams                 map[uint64]*stream
	offers                  map[uint64]offer     // by the ID of the request
	logins                  map[uint64]*call     // that are unanswered, likewise
	stalled                 map[*stream]struct{} // streams waiting for congestion to end
}

func newConn(s *Server, socket net.Conn) *conn {
	c := &conn{server: s, socket: socket, caller: service.CallerOf(socket), raw: poll.NewSocket(socket)}
	if c.secure, _ = socket.(*tlsconn.Conn); c.secure != nil {
		c.raw = poll.NewSocket(c.secure.Socket())
	}
	c.readable.L = &c.mu
	c.address, c.relay, c.owner = share.Address(socket.RemoteAddr()), c.isRelay(), share.Unauthenticated
	return c
}

// park leaves the reading to the poller, if it can. That hears only of what is still in the socket.
func (c *conn) park() bool {
	return c.poller != nil && (c.secure == nil || c.secure.Drained()) && c.poller.Add(c.raw, c)
}

// polled runs on the poller, which keeps a connection while it is between frames and within its
// limits. Any other gets a goroutine, which later parks it again. What a client sent before it
// hung up is dropped: after a stall, that can be seconds of commands for which nobody waits.
func (c *conn) polled(in poll.Input) {
	data := in.Data
	if in.HungUp {
		data = nil
		c.close()
	}
	open := len(data) > 0
	if c.secure != nil {
		var err error
		*in.Scratch, err = c.secure.Open((*in.Scratch)[:0], data)
		data, open = *in.Scratch, open && err == nil
	}
	c.input = in.Arrival
	c.input.Bytes = len(data) // without the framing of TLS
	if rest, violation := c.handleWhole(data); !open || len(rest) > 0 || violation != nil {
		c.poller.Remove(c.raw)
		go c.read(bytes.Clone(rest), violation)
	}
}

// read is the connection's reader, starting with bytes already taken from the socket, until it
// can leave the job to the poller. Whoever reads last ends the connection.
func (c *conn) read(taken []byte, violation error) {
	if violation == nil {
		var parked bool
		if parked, violation = c.readLoop(&input{conn: c, taken: taken}); parked {
			return
		}
	}
	if violation != nil {
		c.server.log.Warn("closing a client connection", "client", c.socket.RemoteAddr(), "error", violation)
		c.mu.Lock()
		c.enqueue(outgoing{kind: api.Kind_KIND_GOODBYE, err: violation})
		c.mu.Unlock()
		c.linger()
	}
	c.close()
	_ = c.socket.Close()
	c.release()
	c.server.remove(c)
}

// linger discards input for a while. Closing a socket with unread input resets it, which can
// destroy the goodbye before the client reads it.
func (c *conn) linger() {
	_ = c.socket.SetReadDeadline(time.Now().Add(goodbyeWait))
	_, _ = io.Copy(io.Discard, c.socket)
}

// close stops the reader and the writer. It may be called many times.
func (c *conn) close() {
	c.mu.Lock()
	c.closed = true
	c.readable.Signal()
	c.mu.Unlock()
	if c.raw == nil {
		_ = c.socket.Close()
		return
	}
	// The poller may hold the descriptor, and hears of this as the end of the input.
	_, _ = c.raw.CloseRead(), c.raw.CloseWrite()
}

// release returns what a closed connection held.
func (c *conn) release() {
	c.dropStandIns()
	c.renewer.closed()
	c.server.listed.closed(c.number, time.Now())
	c.mu.Lock()
	streams := c.streams
	c.dropOffers()
	c.overdrawnBytes = 0
	c.addUnsent(-c.unsentBytes)
	c.addSpared(-c.sparedBytes)
	c.server.results.unlist(c.queue)
	c.endTraces(c.queue, false)
	c.streams, c.stalled, c.queue = nil, nil, nil
	c.mu.Unlock()
	for _, s := range streams {
		c.server.streams.Release(s.holder, 1)
		if s.source != nil { // It is nil if opening it panicked.
			s.close()
		}
	}
}

// readLoop handles frames until the connection ends or is parked. It returns an error only if
// the client broke the protocol.
func (c *conn) readLoop(in *input) (parked bool, violation error) {
	frames := c.checker.NewReader(in, api.MaxClientFrameBytes)
	for first := true; c.awaitRoom(); first = false {
		if !first && len(in.taken) == 0 && !frames.Buffered() && c.park() {
			return true, nil
		}
		open, violation := c.readFrame(frames)
		if !open {
			return false, violation
		}
	}
	return false, nil
}

// readFailure returns the violation that a failure to read a frame amounts to, if any.
func readFailure(err error) error {
	switch {
	case errors.Is(err, api.ErrFrameTooLarge):
		return status.Errorf(codes.ResourceExhausted, "steadyhand: %v", err)
	case errors.Is(err, checksum.ErrDamaged):
		return status.Errorf(codes.Unavailable, "steadyhand: %v", err)
	}
	return nil
}

// handleWhole handles the frames at the start of data that need no waiting, and returns the rest.
func (c *conn) handleWhole(data []byte) (rest []byte, violation error) {
	for {
		kind, message, rest, ok := c.checker.CutFrame(data)
		if !ok || kind == api.Kind_KIND_ACCEPT_RISK || kind == api.Kind_KIND_ACTIVITY {
			return data, nil
		}
		c.mu.Lock()
		wait := c.closed || c.overLimit()
		c.mu.Unlock()
		if wait {
			return data, nil
		}
		c.arrivedAt = c.input.Take(len(data) - len(rest))
		switch err := c.handle(kind, bytes.Clone(message), mustNotWait); {
		case errors.Is(err, errMustWait):
			c.input.Take(len(rest) - len(data)) // It will be taken again.
			return data, nil
		case err != nil:
			return nil, err
		}
		data = rest
	}
}

func badFrame(kind api.Kind, err error) error {
	return status.Errorf(codes.InvalidArgument, "steadyhand: bad frame of kind %v: %v", kind, err)
}

// awaitRoom blocks while the connection is over a limit, and reports whether it is still open.
func (c *conn) awaitRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.closed && c.overLimit() {
		c.readable.Wait()
	}
	return !c.closed
}

// overLimit needs c.mu.
func (c *conn) overLimit() bool {
	l := &c.server.limits
	return c.calls >= l.calls || c.callBytes >= l.callBytes || c.congested()
}

// congested needs c.mu. It is only ever true with something unsent, so the writer will run again
// and can wake whoever waits.
func (c *conn) congested() bool {
	l := &c.server.limits
	return c.unsentBytes >= l.congestedBytes || c.unsentBytes >= unsentUnit && !c.withinShare(1)
}

// handle returns errMustWait, or else a reason to close the connection. A panic is one: nothing that
// runs here has changed replicated state, so the other clients can go on.
func (c *conn) handle(kind api.Kind, message []byte, w waiting) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.log.Error("a call's handler panicked", "panic", cause, "stack", string(debug.Stack()))
			err = status.Error(codes.Internal, "steadyhand: a call's handler panicked")
		}
	}()
	switch kind {
	case api.Kind_KIND_REQUEST:
		err = c.submit(message, w)
	case api.Kind_KIND_WATCH_CONTROL:
		err = c.controlWatch(message, w)
	case api.Kind_KIND_TAKE, api.Kind_KIND_FORGO:
		err = c.settleOffer(message, kind == api.Kind_KIND_TAKE)
	case api.Kind_KIND_INSPECT, api.Kind_KIND_ACCEPT_RISK, api.Kind_KIND_PING:
		err = c.administer(kind, message, w)
	case api.Kind_KIND_ACTIVITY:
		err = c.reportActivity(message)
	default:
		err = errors.New("no such kind")
	}
	if err == nil || errors.Is(err, errMustWait) || errors.Is(err, api.ErrNotServing) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		return err
	}
	return badFrame(kind, err)
}

// A call gathers what one request needs into a single allocation.
type call struct {
	throttled, wantsThrottled bool // see Throttled
	service.Call
	conn       *conn
	trace      *service.Trace
	id         uint64
	bytes      int
	places     int // in the connection's count of calls
	class      hedge.Class
	began      time.Duration
	reserved   int  // see Reserve; the connection's mutex guards it
	offerBytes int  // as in api.Request
	forgone    bool // see forgoLogin; the connection's mutex guards it
	command    api.Command
}

// submit passes a request on. One without a command has an empty one, which the backend refuses.
func (c *conn) submit(message []byte, w waiting) error {
	call := &call{conn: c, bytes: len(message)}
	c.request = api.Request{Command: &call.command}
	err := c.request.UnmarshalVTUnsafe(message)
	defer func() { c.request = api.Request{} }() // Its unknown fields could be megabytes.
	if err != nil {
		return err
	}
	presented := call.command.Credential
	toCheck, err := c.takeReceipt(&c.request, w)
	if err != nil {
		return err
	}
	call.id, call.command.Credential = c.request.Id, c.credential(presented, c.request.Receipt, c.request.WantedScope, &call.command)
	tenant, err := c.admit(&call.command, len(message), w)
	if err != nil {
		return err
	}
	if c.request.WantReceipt {
		c.standIn(presented, nil, c.request.WantedScope)
		c.sendReceipt(call.command.Credential, c.request.Receipt, c.request.WantedScope)
	}
	call.class, call.began = hedge.ClassOf(call.command.Op), c.server.clock()
	waited := time.Duration(c.request.WaitedUs) * time.Microsecond
	if !c.server.hedges.Admits(call.class, c.request.WaitedFor, waited, call.began) {
		c.decline(call.id)
		return nil
	}
	c.server.hedges.Began(call.class, call.began)
	if command := &call.command; len(message)-len(command.Body) > envelopeBytes {
		// Every limit from here on counts only the body, so nothing else may be kept or passed on.
		command.Body, command.Credential = bytes.Clone(command.Body), bytes.Clone(command.Credential)
		command.ProtoReflect().SetUnknown(nil)
	}
	call.command.NameHolder(c.socket.RemoteAddr())
	call.Call = service.Call{
		Command:  &call.command,
		Tenant:   tenant,
		Client:   c.clientFor(c.request.Origin),
		From:     service.SenderAt(c.socket.RemoteAddr(), c.request.RelayedFor),
		Repeat:   c.request.Repeat,
		Receipt:  toCheck,
		Timeout:  time.Duration(c.request.TimeoutMs) * time.Millisecond,
		HeldBack: c.request.HeldBack,
		Origin:   c.request.Origin,
		Tracing:  tracingOf(&c.request),
		Done:     call.done,
	}
	call.noteRates(&c.request)
	if c.relay && c.member == 0 { // A member forwards because it is slow, and a slow minority must not put off expiry.
		call.RelayWait = time.Duration(c.request.RelayWaitMs) * time.Millisecond
	}
	call.Scope, _ = c.standInFor(call.command.Credential, c.request.WantedScope, &call.command)
	if op := call.command.Op; op == api.Op_OP_PUT || op == api.Op_OP_DELETE_RANGE || op == api.Op_OP_TXN {
		call.Room, call.ResultBytes = call, int(c.request.ResultBytes)
	}
	call.offerBytes, call.places = int(c.request.OfferBytes), 1
	if service.IsRenewal(&call.command) { // They are limited by bytes alone, since slow commits must not ration them.
		call.places = 0
		call.bytes += renewalOverheadBytes
	}
	c.mu.Lock()
	c.calls += call.places
	c.callBytes += call.bytes
	if call.command.Op == api.Op_OP_AUTHENTICATE {
		c.trackLogin(call)
	}
	if c.request.Hedge {
		c.acknowledge()
	}
	c.mu.Unlock()
	call.trace = c.server.tracer.Begin(&call.Call, c.arrivedAt)
	c.server.backend.Submit(&call.Call)
	return nil
}

// decline answers a hedge that will not be run.
func (c *conn) decline(id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueue(outgoing{kind: api.Kind_KIND_ANSWER, id: id, outcome: api.Outcome_OUTCOME_DECLINED})
}

// admit returns a command's tenant once its turn has come. Its body has not been looked at yet.
func (c *conn) admit(command *api.Command, frameBytes int, w waiting) (share.Tenant, error) {
	if service.IsLogin(command) {
		return c.address, c.spend(c.server.allowances.forLogin(c.address), frameBytes, w)
	}
	tenant := c.identify(command.Credential)
	return tenant, c.pace(tenant, frameBytes, w)
}

// clientFor names the client that a request counts against. Only a relay is believed about its
// origin, or one connection could claim the shares of any number of clients.
func (c *conn) clientFor(origin uint32) uint64 {
	if !c.relay {
		return c.number
	}
	return c.number + uint64(origin)<<32
}

// Reserve sets aside some of the room that only writes' results may use. A costly write leaves a quarter for the ordinary ones.
func (call *call) Reserve(bytes int) bool {
	c, room := call.conn, call.conn.server.spareRoom
	c.mu.Lock()
	defer c.mu.Unlock()
	call.unreserve()
	var leave int64
	if bytes >= costlyResultBytes {
		leave = room.Capacity() / 4
	}
	if bytes = min(bytes, int(room.Capacity()/3)); bytes == 0 || c.closed {
		return true
	}
	if h, n := c.spareHolder(), int64(bytes); room.TakeLeaving(h, n, leave) || room.TakeFirst(h, n, room.Capacity()/5*4, room.Capacity()/16*15) {
		call.reserved = bytes
	}
	return call.reserved > 0
}

// Abandoned implements service.ResultRoom.
func (call *call) Abandoned() bool {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	return call.conn.closed
}

// unreserve needs the connection's mutex.
func (call *call) unreserve() (had bool) {
	if had = call.reserved > 0; had {
		call.conn.server.spareRoom.Release(call.conn.spareHolder(), int64(call.reserved))
		call.reserved = 0
	}
	return had
}

// done runs on the replica's loop. The reader, if it waits, is woken by the writer.
func (call *call) done(a service.Answer) {
	c := call.conn
	if !call.throttled && c.server.hedges.Awaits(call.class, call.began) {
		c.server.hedges.Ended(call.class, call.began, c.server.clock())
	}
	if errors.Is(a.Err, api.ErrResultDropped) {
		if body, found := c.server.results.find(&call.command); found {
			a.Body, a.Err = body, nil
		}
	}
	call.traceAnswer(&a)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls -= call.places
	c.callBytes -= call.bytes
	delete(c.logins, call.id)
	if call.command.Op == api.Op_OP_AUTHENTICATE && a.Err == nil {
		c.loggedIn(a.Body)
	}
	if !call.offer(a) {
		call.answer(a)
	}
}

// answer needs the connection's mutex.
func (call *call) answer(a service.Answer) {
	c := call.conn
	fits, reserved := c.canHold(len(a.Body)), call.unreserve()
	// A read can be run again, but this may be the only copy of a write's result.
	spared := !fits && call.command.Session != 0 && c.spare(len(a.Body), reserved)
	if !fits && !spared {
		a = service.Answer{Err: api.ErrNoRoom, Outcome: service.Unknown, Index: a.Index}
	}
	// One that passes the share takes none of it, or little would be left for others while it is read.
	overdraws := len(a.Body) >= c.server.limits.congestedBytes && int64(len(a.Body)) > c.server.unsentRoom.Room(c.holder())
	var result *resultKey
	// A large one may wait behind what the kernel has already taken.
	if call.Room != nil && call.command.Session != 0 && a.Err == nil && !c.closed && c.unsentBytes+len(a.Body) >= c.server.limits.congestedBytes {
		result = c.server.results.list(&call.command, a.Body)
	}
	c.enqueue(outgoing{
		kind: api.Kind_KIND_ANSWER, id: call.id, body: a.Body, err: a.Err, spared: spared, overdraws: overdraws, result: result,
		outcome: wireOutcomes[a.Outcome], retryAfter: a.RetryAfter, index: a.Index, congested: a.Congested, notRun: a.NotRun, full: a.Full,
		conclusive: a.Conclusive, renews: service.IsRenewal(&call.command), unconfirmed: a.Unconfirmed, resultBytes: uint32(a.ResultBytes), trace: call.trace,
	})
}

// canHold says whether an answer may be queued. It needs c.mu.
func (c *conn) canHold(bodyBytes int) bool {
	l := &c.server.limits
	if bodyBytes <= l.smallAnswerBytes {
		return true
	}
	if c.unsentBytes >= l.backlogBytes || !c.withinShare(bodyBytes) {
		return false
	}
	// It may overdraw only while all that is unsent, overdrafts included, is within the limit.
	room := c.server.unsentRoom
	return c.server.unsentBytes.Load() < room.Capacity() || int64(bodyBytes) <= room.Room(c.holder())
}

// spare takes room that only writes' results may use, and reports whether there was any. It needs c.mu.
func (c *conn) spare(bodyBytes int, reserved bool) bool {
	if room := c.server.spareRoom; c.closed || !reserved && room.Total() >= room.Capacity() {
		return false
	}
	c.addSpared(bodyBytes)
	return true
}

// addSpared needs c.mu.
func (c *conn) addSpared(n int) {
	c.sparedBytes += n
	c.server.spareRoom.Force(c.spareHolder(), int64(n))
}

// spareHolder, unlike holder, never changes.
func (c *conn) spareHolder() share.Holder { return share.Holder{Tenant: c.address, Client: c.number} }

// administer answers a request that has no command to run: an operator's, or a ping.
func (c *conn) administer(kind api.Kind, message []byte, w waiting) error {
	var request api.Request
	if err := request.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	credential := c.caller.Credential(c.server.backend, request.Command.GetCredential())
	tenant := c.identify(credential)
	// An operator's tools ask once on each connection, to learn whether they must log in. That costs less than the connection did.
	if kind == api.Kind_KIND_INSPECT && !c.inspected && len(message) <= freeInspectBytes {
		c.inspected = true
	} else if err := c.pace(tenant, len(message), w); err != nil {
		return err
	}
	if kind == api.Kind_KIND_PING && request.WantRevocations {
		c.sendRevocations()
		return nil
	}
	if kind == api.Kind_KIND_PING {
		c.renewer.pinged(c.server.backend, &request, c.server.clock())
		c.noteRelay(request.Relay)
		c.mu.Lock()
		defer c.mu.Unlock()
		if request.Id == 0 {
			c.acknowledge()
		} else {
			c.enqueue(outgoing{kind: api.Kind_KIND_ANSWER, id: request.Id})
		}
		return nil
	}
	answer := outgoing{kind: api.Kind_KIND_ANSWER, id: request.Id}
	if kind == api.Kind_KIND_INSPECT {
		current, _ := c.server.backend.Status()
		described := Describe(current)
		if tenant == share.Unauthenticated && len(described.Members) > 0 {
			described.Members, described.MembersWithheld, described.Waiting = nil, true, current.PublicWaiting()
			described.Swaps, described.SwapObstacle, described.HeldSwaps = nil, "", ""
		}
		if !described.MembersWithheld {
			described.DataDir = current.DataDir
			described.Relays = c.server.Relays()
			described.LastMinute = c.server.lastMinuteFor(request.Command)
		}
		if tenant == share.Unauthenticated {
			withholdNames(described)
		}
		answer.body, answer.err = described.MarshalVT()
	} else {
		wait := acceptRiskWait
		if request.TimeoutMs > 0 {
			wait = min(wait, time.Duration(request.TimeoutMs)*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(c.contextFor("AcceptRisk"), wait)
		defer cancel()
		// This only keeps strangers off the loop, which decides. A replica that cannot tell yet may say why.
		answer.err = service.RequireRoot(ctx, c.server.backend, credential).Err
		if answer.err == nil || errors.Is(answer.err, api.ErrNotServing) {
			answer.err = c.server.backend.AcceptRisk(ctx, bytes.Clone(credential), request.Command.GetBody(), request.ExactBump)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueue(answer)
	return nil
}
