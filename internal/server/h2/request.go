package h2

import (
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// decodeHeaders adds a HEADERS or CONTINUATION frame to c.request.
func (c *conn) decodeHeaders(f frame) http2.ErrCode {
	r, block := &c.request, f.payload
	if f.kind == http2.FrameHeaders {
		var ok bool
		if block, ok = f.unpadded(); !ok || f.stream%2 == 0 || f.flags.Has(http2.FlagHeadersPriority) && len(block) < priorityBytes {
			return http2.ErrCodeProtocol
		}
		if f.flags.Has(http2.FlagHeadersPriority) {
			r.malformed = dependsOnItself(f.stream, block)
			block = block[priorityBytes:]
		}
		r.stream, r.ended = f.stream, f.flags.Has(http2.FlagHeadersEndStream)
	}
	r.sentBytes += frameHeadBytes + len(block)
	before := r.decoded
	_, err := c.decoder.Write(block)
	c.work += (r.decoded - before) / headerBytesPerWork
	if err == nil && f.flags.Has(http2.FlagHeadersEndHeaders) {
		err = c.decoder.Close()
	}
	switch {
	case err != nil:
		return http2.ErrCodeCompression
	case max(r.sentBytes, r.decoded) > MaxHeaderBytes:
		return http2.ErrCodeEnhanceYourCalm
	}
	return http2.ErrCodeNo
}

// applyHeaders handles a complete block of fields, and returns the call that is ready to start, if any.
// It needs c.mu.
func (c *conn) applyHeaders(r *request) (started *Stream, violation http2.ErrCode) {
	s := c.streams[r.stream]
	switch {
	case r.stream > c.lastStream && c.final:
	case r.stream > c.lastStream:
		started = c.open(r)
	case s == nil && r.stream > c.lastReset:
		violation = http2.ErrCodeStreamClosed
	case s == nil:
	case s.halfClosed:
		s.reset(http2.ErrCodeStreamClosed)
	case !r.validTrailers():
		s.reset(http2.ErrCodeProtocol)
	default:
		started = s.received(nil, 0, true)
	}
	return started, violation
}

// passesOn needs c.mu.
func (c *conn) passesOn(s *Stream) bool {
	if !s.etcdClient || s.method.PassOn == nil || !s.method.PassOn(s) {
		return false
	}
	c.passedOn = !c.passedOn
	return c.passedOn
}

// refuseAtFirstRequest lets the client send that, and those right behind it. If gRPC is already repeating the stream,
// and finds it refused as it sends them again, it reports io.EOF, and etcd's client gives up its watches.
func (s *Stream) refuseAtFirstRequest() {
	const timeout = time.Second
	s.AwaitRequest(timeout)
	s.AwaitReplay()
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.drop()
	s.finish(nil)
}

// EveryOther is true and false in turn, for the calls of one connection that ask it.
func (s *Stream) EveryOther() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.odd = !s.conn.odd
	return s.conn.odd
}

// open begins a call, and returns it if it is ready to start. It needs c.mu.
func (c *conn) open(r *request) (started *Stream) {
	c.lastStream, c.visits = r.stream, c.visits+visitsPerCall
	c.work += callWork
	if !r.validHeaders() {
		c.reset(r.stream, http2.ErrCodeProtocol)
		return nil
	}
	if r.timeout != "" && !c.tableDropped {
		c.dropTable()
	}
	c.fitProxyWindow()
	c.etcdClient.Store(r.etcdClient)
	method, known := c.server.methods[r.path]
	if method.Unrepeated {
		c.fragile.Store(true)
	}
	probe, isProbe := c.probeFor(r)
	if isProbe {
		method = probe
	}
	timeout, valid := ParseTimeout(r.timeout)
	s := &Stream{conn: c, id: r.stream, method: method, metadata: r.metadata, etcdClient: r.etcdClient, window: c.streamWindow}
	if s.changed.L = &c.mu; timeout > 0 {
		s.deadline = time.Now().Add(timeout)
	}
	s.hasLength, s.lengthLeft, s.etcdVersion = r.hasLength, r.length, r.etcdVersion
	s.stats = method.Stats.Begin(c.serial)
	passOn := c.passesOn(s)
	if passOn && method.Renews || !c.admit(s, r.decoded) {
		c.turnAway(s)
		return nil
	}
	if passOn {
		s.method.Start = func(s *Stream) { go s.refuseAtFirstRequest() }
	}
	c.streams[s.id] = s
	c.mayStall()
	switch {
	case isProbe:
	case r.method != "POST" || !r.grpc:
		s.notGRPC, s.wantsNoBody = true, r.method == "HEAD"
		s.plainHeaders = notGRPCHeaders
	case !known:
		s.fail(codes.Unimplemented, r.path+" is not implemented")
	case r.encoding != "" && r.encoding != "identity":
		s.fail(codes.Unimplemented, "compression is not implemented")
	case !valid:
		s.fail(codes.InvalidArgument, "grpc-timeout is malformed")
	}
	return s.received(nil, 0, r.ended)
}

// dropTable asks a client that sends timeouts to index no more headers. Each of its calls has another
// timeout, so the tables would only churn, and fill both heaps with pointers. It needs c.mu.
func (c *conn) dropTable() {
	c.tableDropped = true
	c.changeSetting(http2.SettingHeaderTableSize, 0)
}

// explain answers a complete request that is not gRPC. It needs c.mu.
func (s *Stream) explain() {
	if !s.wantsNoBody {
		s.unsent, s.unsentBytes = [][]byte{notGRPCBody}, len(notGRPCBody)
	}
	s.fail(codes.InvalidArgument, "this is not a gRPC request")
}

// fail needs c.mu.
func (s *Stream) fail(code codes.Code, why string) {
	s.end(trailersOf(status.Error(code, "steadyhand: "+why)))
}

// ParseTimeout reads a grpc-timeout, and returns 0 for none.
func ParseTimeout(s string) (_ time.Duration, valid bool) {
	if s == "" {
		return 0, true
	}
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	unit := strings.IndexByte("HMSmun", s[len(s)-1])
	n, err := strconv.ParseUint(s[:len(s)-1], 10, 32)
	switch {
	case unit < 0 || err != nil:
		return 0, false
	case time.Duration(n) > math.MaxInt64/2/units[unit]:
		return 0, true
	}
	return max(time.Duration(n)*units[unit], 1), true
}
