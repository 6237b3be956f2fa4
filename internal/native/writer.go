package native

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

const (
	// overheadBytes is charged for each queued frame, on top of its body.
	overheadBytes = 160
	// writeBytes is the most that one system call is given, and so also the progress that a
	// client must make to count as reading.
	writeBytes = 64 << 10
	// keptFrames is the largest queue whose memory an idle connection keeps.
	keptFrames = 16
)

// An outgoing frame waits in a connection's queue. It refers to its body, which may be shared.
type outgoing struct {
	kind       api.Kind
	id         uint64 // of the request or the stream
	body, tail []byte // the body is one followed by the other
	err        error
	outcome    service.Outcome
	retryAfter time.Duration
	index      uint64
}

func (o *outgoing) cost() int { return overheadBytes + len(o.body) + len(o.tail) }

// enqueue needs c.mu. It always accepts: its callers apply the limits.
func (c *conn) enqueue(o outgoing) {
	if c.closed {
		return
	}
	c.queue = append(c.queue, o)
	c.unsentBytes += o.cost()
	c.server.unsentBytes.Add(int64(o.cost()))
	c.wakeWriter()
}

// notify has an encoded notice sent ahead of the queue.
func (c *conn) notify(frame []byte, withMembers bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if withMembers {
		c.fullNotice, c.briefNotice = frame, nil
	} else {
		c.briefNotice = frame
	}
	c.wakeWriter()
}

func (c *conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// writeLoop sends all that is queued each time it wakes, until the connection closes.
func (c *conn) writeLoop() {
	defer c.close()
	socket := &impatientWriter{conn: c.socket, stall: c.server.limits.writeStall}
	var batch []outgoing
	for range c.wake {
		c.mu.Lock()
		closed, full, brief := c.closed, c.fullNotice, c.briefNotice
		batch, c.queue, c.fullNotice, c.briefNotice = c.queue, batch, nil, nil
		c.mu.Unlock()
		if closed {
			return
		}
		if err := writeBatch(socket, full, brief, batch); err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				c.server.log.Warn("closing a client that has stopped reading", "client", c.socket.RemoteAddr())
			}
			return
		}
		c.sent(batch)
		clear(batch)
		if batch = batch[:0]; cap(batch) > keptFrames {
			batch = nil
		}
	}
}

// sent frees a batch's share of the limits, and wakes whoever waited for it.
func (c *conn) sent(batch []outgoing) {
	bytes := 0
	for i := range batch {
		bytes += batch[i].cost()
	}
	c.mu.Lock()
	c.unsentBytes -= bytes
	c.server.unsentBytes.Add(-int64(bytes))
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
}

var encoders = sync.Pool{New: func() any { return &encoder{out: bufio.NewWriterSize(nil, writeBytes)} }}

var wireOutcomes = [...]api.Outcome{
	service.Final:   api.Outcome_OUTCOME_FINAL,
	service.Refused: api.Outcome_OUTCOME_REFUSED,
	service.Unknown: api.Outcome_OUTCOME_UNKNOWN,
}

func writeBatch(socket *impatientWriter, fullNotice, briefNotice []byte, batch []outgoing) error {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.out.Reset(socket)
	defer e.out.Reset(nil)
	e.write(fullNotice, briefNotice)
	for i := range batch {
		o := &batch[i]
		e.write(e.head(o), o.body, o.tail)
	}
	return e.out.Flush()
}

func (e *encoder) write(parts ...[]byte) {
	for _, part := range parts {
		_, _ = e.out.Write(part) // Flush reports the first error.
	}
}

// head encodes all of a frame but its body.
func (e *encoder) head(o *outgoing) []byte {
	failure := api.NewFailure(o.err)
	var m api.Message = failure
	switch o.kind {
	case api.Kind_KIND_ANSWER:
		e.answer = api.Answer{
			Id: o.id, Failure: failure, Outcome: wireOutcomes[o.outcome], Index: o.index,
			RetryAfterMs: uint32((o.retryAfter + time.Millisecond - 1) / time.Millisecond),
		}
		m = &e.answer
	case api.Kind_KIND_WATCH_DATA:
		e.data = api.WatchData{Stream: o.id, End: failure}
		m = &e.data
	}
	return api.AppendFrameHead(e.out.AvailableBuffer(), o.kind, m, len(o.body)+len(o.tail))
}

// An impatientWriter fails once its connection has accepted nothing for between stall and half as
// long again. The slack saves resetting a timer on every write.
type impatientWriter struct {
	conn     net.Conn
	stall    time.Duration
	deadline time.Time
}

func (w *impatientWriter) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if time.Until(w.deadline) < w.stall {
			w.deadline = time.Now().Add(w.stall + w.stall/2)
			_ = w.conn.SetWriteDeadline(w.deadline) // It fails only if the write will too.
		}
		var n int
		n, err = w.conn.Write(p[written:min(len(p), written+writeBytes)])
		written += n
	}
	return written, err
}
