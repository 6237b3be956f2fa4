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
	// ShownKeyBytes and nameBytes are the lengths at which a key and a user's name are cut off, to be shown to people.
	ShownKeyBytes = 128
	nameBytes     = 96

	// TraceParentKey is the W3C's name for the header with a caller's span.
	TraceParentKey = "traceparent"
	// traceParentBytes is the length of that header in its only version.
	traceParentBytes = 55

	// LargeAnswerBytes is the size from which every answer is traced, since writing it may be what takes long.
	LargeAnswerBytes = 64 << 10
)

// A Subject says who made a call, and on which key. It has no value or password, and shares no memory with the call.
type Subject struct {
	From         Sender
	Holder       share.Holder
	Op           api.Op
	RequestBytes int

	ranged    bool
	keyLength int // before the cut
	key       [ShownKeyBytes]byte
}

// Set describes a call, given its operation, its body's size, the first key that it names and whether that begins a range.
func (s *Subject) Set(c *Call, op api.Op, bodyBytes int, key []byte, ranged bool) {
	s.From, s.Holder, s.Op, s.RequestBytes = c.From, c.Holder(), op, bodyBytes
	s.ranged, s.keyLength = ranged, len(key)
	copy(s.key[:], key)
}

// Describe returns the subject as operators are sent it, given its user's name.
func (s *Subject) Describe(user []byte) *api.SampledCall {
	client, relay := s.From.Addresses()
	c := &api.SampledCall{
		Client: net.TCPAddrFromAddrPort(client).String(), User: user[:min(len(user), nameBytes)],
		Op: s.Op, Key: slices.Clone(s.key[:min(s.keyLength, ShownKeyBytes)]), KeyCut: s.keyLength > ShownKeyBytes, Ranged: s.ranged,
		RequestBytes: uint64(s.RequestBytes), Calls: 1,
	}
	if relay.IsValid() {
		c.Relay = relay.String()
	}
	return c
}

// TraceParent returns a caller's header for Tracing.Parent, or nothing if it is too long to be one.
func TraceParent(header string) string {
	if len(header) > traceParentBytes {
		return ""
	}
	return header
}

// A Tracing is all that a call costs unless it is traced. It does not change once the call has been submitted.
type Tracing struct {
	// The server sets these from the sender's word, so they may decide nothing but what is shown to people.
	Client  time.Duration // the call's age when this copy was sent
	Parent  string        // the caller's span
	Relayed bool          // Client is a relay's time
	Wanted  bool          // the call is traced, however quick

	// The tracer sets the rest, and may set Wanted.
	Exported bool          // as spans
	Weight   uint16        // how many calls it stands for in the figures, if it is in their sample
	Began    time.Duration // in the client, as package arrival has times
	Socket   time.Duration // from its arrival until it had been read
	// SlowAfter, unless zero, is how long the call must take to be traced after all.
	SlowAfter time.Duration
}

// Age is how long the call had taken when it was read.
func (t *Tracing) Age() time.Duration { return t.Client + t.Socket }

// WantsTiming reports whether a backend that has taken so long, for an answer of that size, is to explain it.
func (t *Tracing) WantsTiming(took time.Duration, answerBytes int) bool {
	return t.Wanted || t.Outstanding(t.Age()+took, answerBytes)
}

// Outstanding reports whether a call is one of those that are all traced, and so stands only for itself.
func (t *Tracing) Outstanding(took time.Duration, answerBytes int) bool {
	return t.SlowAfter > 0 && (took >= t.SlowAfter || answerBytes >= LargeAnswerBytes)
}

// A Tracer follows clients' calls for the servers. Its methods are safe for concurrent use, and do not block.
//
// A server calls Begin for every call. If that gives no trace, it calls Reconsider with the answer. If either
// gives one, it calls Answered if there is an answer, and then End. Those two ignore a nil trace.
type Tracer interface {
	// Begin is shown a call before it is submitted, and when its request came, as package arrival has that. It completes c.Tracing.
	Begin(c *Call, arrivedAt time.Duration) *Trace
	// Reconsider returns a trace if the call has proved slow, or its answer large. It takes the command's operation
	// and body as they were at first, since the backend may still be changing the command.
	Reconsider(c *Call, op api.Op, body []byte, answerBytes int) *Trace
	// Answered is shown the backend's answer. If a call is submitted again, the last answer counts.
	Answered(*Trace, Answer)
	// End is called once the answer has been written, or never will be. It takes the trace back.
	End(*Trace)
	// LastMinute returns the figures of each second that had any call or a pause, oldest first.
	LastMinute() []*api.Second
}

// A Trace follows one call until its answer has been written. Its server owns it until End, and uses it on one goroutine at a time.
// The stages then run from Began without a gap.
type Trace struct {
	Tracer Tracer // that made it
	Tracing
	Timing
	AnsweredAt    time.Duration // or zero
	ResponseBytes int
	Outcome       Outcome
	// Err is the backend's. Code, unless OK, is what the client got: it may have given up, or the server had the last word.
	Err  error
	Code codes.Code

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

// Reconsider returns nil.
func (NoTracer) Reconsider(*Call, api.Op, []byte, int) *Trace { return nil }

// Answered does nothing.
func (NoTracer) Answered(*Trace, Answer) {}

// End does nothing.
func (NoTracer) End(*Trace) {}

// LastMinute returns nothing.
func (NoTracer) LastMinute() []*api.Second { return nil }
