package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

const (
	// A message costs so much memory for each of its bytes, in buffers and copies, and for each of its
	// values, which may become a struct however short it is.
	costOfByte, costOfValue = 8, 256
	// maxValues is enough for a transaction of some ten thousand operations.
	maxValues = 1 << 16
	// unpacedCost is what a stranger's request may cost without waiting: enough to log in.
	unpacedCost = 16 << 10
	// A connection may make freeRequests in a row as a stranger. Each further one is like requestBytes of body.
	freeRequests, requestBytes = 4, 2 << 10
	// StreamWindow is how much of a body may arrive over HTTP/2 before it is read. A client may assume as much from the start.
	StreamWindow = 64 << 10
)

var errTooManyValues = status.Errorf(codes.InvalidArgument,
	"steadyhand: the request has more than %d JSON values", maxValues)

// strangersRequestsKey holds the number of a connection's latest requests that were a stranger's.
type strangersRequestsKey struct{}

// paceRequest keeps strangers from costing more through many small requests than through a large one.
func paceRequest(ctx context.Context, m *etcdapi.Meter) error {
	inARow, _ := ctx.Value(strangersRequestsKey{}).(*atomic.Int64)
	switch {
	case inARow == nil:
	case !m.IsStranger():
		inARow.Store(0)
	case inARow.Add(1) > freeRequests:
		return m.Pace(ctx, requestBytes)
	}
	return nil
}

// costOfRequest is what a request holds before any of its body is read. In HTTP/1 the limit on connections covers its
// goroutine and its buffers, and the kernel holds a body that waits to be paced. A stream of HTTP/2 pays for those itself.
func costOfRequest(r *http.Request, m *etcdapi.Meter) int {
	cost := costOfHeaders(r)
	if m.IsStranger() && (isStream(r) || wantsWebSocket(r)) {
		cost += StreamWindow / 2 * 3 // It may stay open without ever showing a credential, and holds more goroutines and buffers.
	}
	if r.ProtoMajor == 1 {
		return cost
	}
	cost += StreamWindow / 4 * 3 // That leaves 16 KiB, a goroutine's stack and buffers, beyond what a Meter holds for nothing.
	switch {
	case !m.IsStranger():
		return cost
	case r.ContentLength < 0:
		return cost + StreamWindow
	}
	return cost + int(min(r.ContentLength, StreamWindow))
}

// meterFor returns a request's meter, and the context for its call. A stream keeps its share for life, so its caller is recognized first.
func meterFor(server *etcdapi.Server, r *http.Request) (*etcdapi.Meter, context.Context) {
	caller := callerOf(r)
	if isStream(r) || wantsWebSocket(r) {
		server.Recognize(caller)
	}
	return server.NewMeter(caller)
}

// isStream reports whether a request's body is a series of messages.
func isStream(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/watch") || strings.HasSuffix(r.URL.Path, "/lease/keepalive")
}

// costOfHeaders counts the server's copy of a request's headers, and those that are made for its call.
func costOfHeaders(r *http.Request) int {
	const copies = 4
	cost := copies * len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			cost += copies*(len(name)+len(value)) + costOfValue
		}
	}
	return cost
}

// A gauge follows a sequence of JSON messages closely enough to say what the current one will cost to
// decode. It does not validate them.
type gauge struct {
	depth, bytes, values int
	inString, escaped    bool
	ended                bool // an earlier message has
}

// scan returns the highest cost that a message reached within data, and its number of values.
func (g *gauge) scan(data []byte) (cost, values int) {
	for i := 0; i < len(data); i++ {
		if g.inString && !g.escaped {
			plain := plainPrefix(data[i : len(data)-1])
			i += plain
			g.bytes += plain
		}
		b := data[i]
		g.bytes++
		switch {
		case g.escaped:
			g.escaped = false
		case g.inString:
			g.inString, g.escaped = b != '"', b == '\\'
		case b == '"':
			g.inString = true
		case b == ',':
			g.values++
		case b == '{' || b == '[':
			g.depth++
			g.values++
		case (b == '}' || b == ']') && g.depth > 1:
			g.depth--
		case b == '}' || b == ']':
			cost, values = max(cost, g.cost()), max(values, g.values)
			*g = gauge{ended: true}
		}
	}
	return max(cost, g.cost()), max(values, g.values)
}

// plainPrefix counts bytes that neither end a string nor begin an escape. It looks only so far, or many escapes would take quadratic time.
func plainPrefix(data []byte) int {
	const farthest = 512
	data = data[:min(len(data), farthest)]
	data, _, _ = bytes.Cut(data, []byte{'"'})
	data, _, _ = bytes.Cut(data, []byte{'\\'})
	return len(data)
}

func (g *gauge) cost() int { return g.bytes*costOfByte + g.values*costOfValue }

// A meteredBody charges a request to its caller as it is read, and so before any of it is decoded. The
// charge is that of its dearest message, and lasts as long as the call.
type meteredBody struct {
	io.ReadCloser
	ctx     context.Context
	meter   *etcdapi.Meter
	headers int                      // their cost
	length  int64                    // negative if it is unknown
	unary   bool                     // the call takes one message
	stream  *http.ResponseController // nil unless the body is a stream of messages

	socket    *webSocket              // nil unless the call came over one
	endStream context.CancelCauseFunc // nil if the call is unary

	gauge   gauge
	unpaced int // cost
	timed   bool
	refusal error
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	b.setDeadline()
	n, err := b.ReadCloser.Read(p)
	before := b.gauge
	cost, values := b.gauge.scan(p[:n])
	if b.gauge.bytes < before.bytes+n {
		b.timed = false // A message has ended, and the next has its own time.
	}
	b.unpaced += n*costOfByte + max(values-before.values, 0)*costOfValue
	b.refusal = b.admit(cost, values)
	if b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}

// readMessage reads until a message or the body has ended, or up to a limit. Its buffer grows within what has been charged.
func (b *meteredBody) readMessage(limit int) ([]byte, error) {
	const firstBytes, growth = 2 << 10, costOfByte / 2
	if b.length >= 0 {
		limit = int(min(b.length, int64(limit)))
	}
	data := make([]byte, 0, min(firstBytes, limit))
	for !b.gauge.ended && len(data) < limit {
		if len(data) == cap(data) {
			data = slices.Grow(data, min(growth*len(data), limit)-len(data))
		}
		n, err := b.Read(data[len(data):min(cap(data), limit)])
		data = data[:len(data)+n]
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (b *meteredBody) admit(cost, values int) error {
	if values > maxValues {
		return errTooManyValues
	}
	if b.unpaced > unpacedCost {
		if err := b.meter.Pace(b.ctx, b.unpaced/costOfByte); err != nil {
			return err
		}
		b.unpaced = 0
	}
	return b.meter.Hold(b.headers + cost)
}

// setDeadline lets a stream rest for ever between messages, but not within one.
func (b *meteredBody) setDeadline() {
	switch {
	case b.stream == nil || b.timed:
	case b.gauge.depth > 0:
		_ = b.stream.SetReadDeadline(time.Now().Add(service.HTTPStall))
		b.timed = true
	default:
		_ = b.stream.SetReadDeadline(time.Time{})
	}
}

// A progressing connection says how much it has taken. ConnContext keeps it under progressKey.
type (
	progressing interface{ Written() int64 }
	progressKey struct{}
)

// A meteredWriter hangs up on a client that takes nothing for h2.UnreadTimeout, while others want its response's room.
type meteredWriter struct {
	http.ResponseWriter
	ctx   context.Context
	meter *etcdapi.Meter
}

func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w meteredWriter) Write(p []byte) (int, error) {
	if w.meter.MayGiveWay() {
		defer w.watch()()
	}
	return w.ResponseWriter.Write(p)
}

// FlushError is for http.ResponseController.
func (w meteredWriter) FlushError() error {
	if w.meter.MayGiveWay() {
		defer w.watch()()
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w meteredWriter) written() int64 {
	if conn, ok := w.ctx.Value(progressKey{}).(progressing); ok {
		return conn.Written()
	}
	return 0
}

// watch looks at a write every second, and fails it if it must give way.
func (w meteredWriter) watch() (stop func()) {
	stopped, watched := make(chan struct{}), make(chan struct{})
	begin := time.AfterFunc(time.Second, func() {
		defer close(watched)
		for written, since := w.written(), time.Now(); ; {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
			if n := w.written(); n != written {
				written, since = n, time.Now()
			} else if time.Since(since) >= service.UnreadTimeout && w.meter.RoomIsWanted() {
				_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now())
				return
			}
		}
	})
	return func() {
		if close(stopped); !begin.Stop() {
			<-watched // The writer must not be used once its handler has returned.
		}
	}
}
