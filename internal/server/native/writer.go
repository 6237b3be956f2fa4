package native

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

const (
	// overheadBytes is charged for each queued frame, on top of its body.
	overheadBytes = 160
	// keptFrames is the largest queue whose memory an idle connection keeps.
	keptFrames = 16
)

// An outgoing frame waits in a connection's queue. It refers to its body, which may be shared.
type outgoing struct {
	kind        api.Kind
	id          uint64  // of the request or the stream
	body, tail  []byte  // the body is one followed by the other
	from        *stream // of a watch's response
	err         error
	outcome     api.Outcome
	retryAfter  time.Duration
	index       uint64
	resultBytes uint32
	congested   bool
	notRun      bool
	conclusive  bool
	renews      bool
	full        bool
	unconfirmed bool
	spared      bool           // see conn.spare
	overdraws   bool           // its body is larger than what was left of its connection's share
	result      *resultKey     // unless nil, it is among the server's waitingResults
	trace       *service.Trace // of the call that it answers, or nil
}

func (o *outgoing) cost() int {
	cost := overheadBytes + len(o.body) + len(o.tail)
	if o.trace != nil {
		cost += traceBytes
	}
	return cost
}

// enqueue needs c.mu. It always accepts: its callers apply the limits.
func (c *conn) enqueue(o outgoing) {
	if c.closed {
		c.endTrace(o.trace, false)
		return
	}
	if c.queue = append(withRoom(c.queue), o); o.overdraws {
		c.overdrawnBytes += len(o.body)
	}
	c.addUnsent(o.cost())
	c.addHint()
	if o.renews && !c.writing && c.flusher.Pacing() {
		c.flusher.Schedule(c, &c.listed, poll.Renewal)
	}
	switch {
	case o.kind != api.Kind_KIND_WATCH_DATA:
		c.wakeWriter(poll.Prompt)
	case c.relay || c.unsentBytes >= unsentUnit:
		c.wakeWriter(poll.Background)
	default:
		c.wakeWriter(poll.Paced)
	}
}

// wakeWriter sees to it that what is queued gets sent. It needs c.mu.
func (c *conn) wakeWriter(u poll.Urgency) {
	switch {
	case c.closed || c.writing:
	case c.raw == nil || c.unsentBytes > poll.WriteBytes:
		c.writing = true
		c.server.running.Go(func() { c.drain(nil, nil) })
	default:
		c.flusher.Schedule(c, &c.listed, min(u, c.raw.AnswerUrgency()))
	}
}

// A batch is all that was waiting to be sent.
type batch struct {
	fullNotice, briefNotice []byte
	frames                  []outgoing
}

// urgency is Background if the batch has nothing but events.
func (b batch) urgency() poll.Urgency {
	if slices.ContainsFunc(b.frames, func(o outgoing) bool { return o.kind != api.Kind_KIND_WATCH_DATA }) {
		return poll.Prompt
	}
	return poll.Background
}

// takeBatch makes its caller the writer if there is anything to send, and otherwise nobody. It needs c.mu.
func (c *conn) takeBatch() (b batch, ok bool) {
	if c.writing = !c.closed && len(c.queue)+len(c.fullNotice)+len(c.briefNotice) > 0; c.writing {
		b = batch{c.fullNotice, c.briefNotice, c.queue}
		c.fullNotice, c.briefNotice, c.queue = nil, nil, nil
	}
	return b, c.writing
}

// takeRenewals is takeBatch for the answers to renewals alone. It needs c.mu.
func (c *conn) takeRenewals() (b batch, ok bool) {
	c.queue = slices.DeleteFunc(c.queue, func(o outgoing) bool {
		if o.renews {
			b.frames = append(b.frames, o)
		}
		return o.renews
	})
	c.writing = len(b.frames) > 0
	return b, c.writing
}

// flush sends what is queued, on the flusher's goroutine, so without waiting.
func (c *conn) flush(u poll.Urgency, socket *eagerWriter) {
	c.mu.Lock()
	c.listed.Remove(u)
	if c.writing {
		c.mu.Unlock()
		return
	}
	take := c.takeBatch
	if u == poll.Renewal {
		take = c.takeRenewals
	}
	b, ok := take()
	c.mu.Unlock()
	if !ok {
		return
	}
	if cap(socket.sealed) > 4*poll.WriteBytes {
		socket.sealed = nil
	}
	*socket = eagerWriter{socket: c.raw, secure: c.secure, sealed: socket.sealed}
	_ = b.writeTo(socket)
	c.flusher.Wrote(u, socket.written)
	if rest := socket.rest; len(rest) > 0 {
		c.server.running.Go(func() { c.drain(rest, b.frames) })
		return
	}
	c.sent(b.frames)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing = false; len(c.queue)+len(c.fullNotice)+len(c.briefNotice) > 0 {
		c.wakeWriter(poll.Prompt)
	}
}

// drain sends the rest of a batch, and then all that is queued, waiting for the client to read.
func (c *conn) drain(rest []byte, frames []outgoing) {
	socket := &impatientWriter{conn: c.socket, stall: c.server.limits.writeStall, flusher: c.flusher, urgency: poll.Prompt}
	if c.secure != nil {
		socket.conn = c.secure.Socket() // the rest has been sealed
	}
	_, err := socket.Write(rest)
	socket.conn = c.socket
	for err == nil {
		c.sent(frames)
		c.mu.Lock()
		b, ok := c.takeBatch()
		c.mu.Unlock()
		if !ok {
			return
		}
		socket.urgency = b.urgency()
		frames, err = b.frames, b.writeTo(socket)
	}
	c.server.results.unlist(frames)
	c.endTraces(frames, false)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.server.log.Warn("closing a client that has stopped reading", "client", c.socket.RemoteAddr())
	}
	c.close()
}

// sent frees a batch's share of the limits, and wakes whoever waited for it.
func (c *conn) sent(frames []outgoing) {
	bytes, spared, overdrawn := 0, 0, 0
	for i := range frames {
		if bytes += frames[i].cost(); frames[i].spared {
			spared += len(frames[i].body)
		}
		if frames[i].overdraws {
			overdrawn += len(frames[i].body)
		}
	}
	c.server.results.unlist(frames)
	c.endTraces(frames, true)
	c.mu.Lock()
	for i := range frames {
		if s := frames[i].from; s != nil {
			s.sent()
		}
	}
	clear(frames)
	if c.closed { // release settles the account
		c.mu.Unlock()
		return
	}
	if c.queue == nil && cap(frames) <= keptFrames {
		c.queue = frames[:0]
	} else {
		recycleQueue(frames)
	}
	c.overdrawnBytes -= overdrawn
	if c.addUnsent(-bytes); spared > 0 {
		c.addSpared(-spared)
	}
	c.readable.Signal()
	var resumed map[*stream]struct{}
	if len(c.stalled) > 0 && !c.congested() {
		resumed, c.stalled = c.stalled, nil
	}
	c.mu.Unlock()
	for s := range resumed {
		s.resume()
	}
}

// An encoder is borrowed for one batch, so that idle connections hold no write buffer.
type encoder struct {
	out    *bufio.Writer
	answer api.Answer
	data   api.WatchData
	stages []byte
	// scratch holds a frame without its body, unless that has a long error.
	scratch [256]byte
}

var encoders = sync.Pool{New: func() any { return &encoder{out: bufio.NewWriterSize(nil, poll.WriteBytes)} }}

var wireOutcomes = [...]api.Outcome{
	service.Final:   api.Outcome_OUTCOME_FINAL,
	service.Refused: api.Outcome_OUTCOME_REFUSED,
	service.Unknown: api.Outcome_OUTCOME_UNKNOWN,
}

func (b batch) writeTo(socket io.Writer) error {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.out.Reset(socket)
	defer e.out.Reset(nil)
	e.write(b.fullNotice, b.briefNotice)
	var last lastEvents
	for i := range b.frames {
		o := &b.frames[i]
		tail := o.tail
		if o.kind == api.Kind_KIND_WATCH_DATA && last.repeats(o) {
			tail = nil
		}
		before, after := e.around(o, tail)
		e.write(before, o.body, tail, after)
	}
	return e.out.Flush()
}

func (e *encoder) write(parts ...[]byte) {
	for _, part := range parts {
		_, _ = e.out.Write(part) // Flush reports the first error.
	}
}

// around encodes what goes before and after a frame's body. Both are valid until the next call. Tail is the frame's, unless that is left out.
func (e *encoder) around(o *outgoing, tail []byte) (before, after []byte) {
	failure := api.NewFailure(o.err)
	var m api.Message = failure
	switch o.kind {
	case api.Kind_KIND_ANSWER:
		e.answer = api.Answer{
			Id: o.id, Failure: failure, Outcome: o.outcome, Index: o.index, Congested: o.congested, NotRun: o.notRun, Full: o.full,
			Conclusive: o.conclusive, Unconfirmed: o.unconfirmed, ResultBytes: o.resultBytes,
			RetryAfterMs: uint32((o.retryAfter + time.Millisecond - 1) / time.Millisecond),
		}
		if o.trace != nil && o.trace.Relayed {
			e.stages = o.trace.Append(e.stages[:0])
			e.answer.Stages = e.stages
		}
		m = &e.answer
	case api.Kind_KIND_WATCH_DATA:
		e.data = api.WatchData{Stream: o.id, End: failure, RepeatedBytes: uint32(len(o.tail) - len(tail))}
		m = &e.data
	case api.Kind_KIND_RECEIPT:
		m = new(api.Receipt)
	case api.Kind_KIND_REVOCATIONS:
		m = new(api.Revocations)
	}
	return api.AppendFrameAround(e.scratch[:0], o.kind, m, o.body, tail)
}

// An impatientWriter fails once its connection has accepted nothing for between stall and half as
// long again. The slack saves resetting a timer on every write.
type impatientWriter struct {
	conn     net.Conn
	stall    time.Duration
	deadline time.Time
	flusher  *poll.Flusher[*conn] // has the link
	urgency  poll.Urgency
}

func (w *impatientWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		piece := w.flusher.AwaitLink(w.urgency, min(len(p)-written, poll.WriteBytes))
		if time.Until(w.deadline) < w.stall {
			w.deadline = time.Now().Add(w.stall + w.stall/2)
			_ = w.conn.SetWriteDeadline(w.deadline) // It fails only if the write will too.
		}
		var n int
		n, err = w.conn.Write(p[written : written+piece])
		written += n
	}
	return written, err
}
