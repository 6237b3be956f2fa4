package service

import (
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// keyBytes and nameBytes are the lengths at which a key and a user's name are cut off, to be shown to people.
	keyBytes  = 128
	nameBytes = 96

	// TraceParentKey is the W3C's name for the header with a caller's span.
	TraceParentKey = "traceparent"
	// traceParentBytes is the length of that header in its only version.
	traceParentBytes = 55
)

// A Subject says who made a call, and on which key. It has no value or password, and shares no memory with the call.
type Subject struct {
	From         Sender
	Holder       share.Holder
	Op           api.Op
	RequestBytes int

	ranged    bool
	keyLength int // before the cut
	key       [keyBytes]byte
}

// Set describes a call, given the first key that it names and whether that begins a range.
func (s *Subject) Set(c *Call, key []byte, ranged bool) {
	s.From, s.Holder, s.Op, s.RequestBytes = c.From, c.Holder(), c.Command.Op, len(c.Command.Body)
	s.ranged, s.keyLength = ranged, len(key)
	copy(s.key[:], key)
}

// Describe returns the subject as operators are sent it, given its user's name.
func (s *Subject) Describe(user []byte) *api.SampledCall {
	client, relay := s.From.Addresses()
	c := &api.SampledCall{
		Client: net.TCPAddrFromAddrPort(client).String(), User: user[:min(len(user), nameBytes)],
		Op: s.Op, Key: slices.Clone(s.key[:min(s.keyLength, keyBytes)]), KeyCut: s.keyLength > keyBytes, Ranged: s.ranged,
		RequestBytes: uint64(s.RequestBytes), Calls: 1,
	}
	if relay.IsValid() {
		c.Relay = relay.String()
	}
	return c
}

// TraceParent returns a caller's header for Call.TraceParent, or nothing if it is too long to be one.
func TraceParent(header string) string {
	if len(header) > traceParentBytes {
		return ""
	}
	return header
}

// A Tracer follows clients' calls for the servers. Its methods are safe for concurrent use, and do not block.
type Tracer interface {
	// Begin is shown a call just before it is submitted, and when its request came, as package arrival has that.
	// It adds the time since then to the call's Age. It may return nil.
	Begin(c *Call, arrivedAt time.Duration) *Trace
	// Answered is shown the backend's answer. If a call is submitted again, the last answer counts.
	Answered(*Trace, Answer)
	// End is called once the answer has been written, or never will be. It takes the trace back.
	End(*Trace)
	// LastMinute returns the figures of each second that had any call, oldest first.
	LastMinute() []*api.Second
}

// A Trace follows one call from its arrival until its answer has been written. Its server owns it
// from Begin to End, and uses it on one goroutine at a time. Each Tracer ignores a nil one.
type Trace struct {
	Timing
	// Began is when the client began the call. The stages run from then without a gap, once the trace has ended.
	Began time.Duration
	// Client and Socket are the stages before the backend.
	Client, Socket time.Duration
	AnsweredAt     time.Duration // or zero
	ResponseBytes  int
	// Err is the backend's. Code, unless OK, is what the client got: it may have given up, or the server had the last word.
	Err     error
	Code    codes.Code
	Outcome Outcome
	Parent  string // as in Call.TraceParent
	Relayed bool   // Client is a relay's time

	Subject
}

// Failed reports whether the client got neither a result, nor an error that a retry would only repeat.
func (t *Trace) Failed() bool {
	gaveUp := t.Code == codes.Canceled || t.Code == codes.DeadlineExceeded
	return gaveUp || t.AnsweredAt == 0 || t.Outcome != Final || t.Err == nil && t.Code != codes.OK
}

// Failure returns what went wrong, or nil.
func (t *Trace) Failure() *status.Status {
	if t.Code != codes.OK && t.Code != status.Code(t.Err) {
		return status.New(t.Code, t.Code.String())
	}
	return status.Convert(t.Err)
}

// NoTracer follows nothing.
type NoTracer struct{}

// Begin implements Tracer, as do the other methods.
func (NoTracer) Begin(*Call, time.Duration) *Trace { return nil }

// Answered does nothing.
func (NoTracer) Answered(*Trace, Answer) {}

// End does nothing.
func (NoTracer) End(*Trace) {}

// LastMinute returns nothing.
func (NoTracer) LastMinute() []*api.Second { return nil }
