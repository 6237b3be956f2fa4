package h2

import (
	"bytes"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/netio/poll"

	"golang.org/x/net/http2"
)

// A batch is a writer's scratch space, so that connections hold none.
type batch struct{ frames, sealed []byte }

// spareBatches are for the goroutines that drain, one of which follows each large response.
var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (c *conn) wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wakeLocked()
}

func (c *conn) wakeLocked() {
	if !c.writing {
		c.list(poll.Prompt)
	}
}

// list has the flusher visit the connection. It needs c.mu.
func (c *conn) list(u poll.Urgency) {
	if !c.closed {
		c.flusher.Schedule(c, &c.listed, min(u, c.raw.AnswerUrgency()))
	}
}

// newFlush returns what one flusher does with each connection.
func newFlush() poll.FlushFunc[*conn] {
	b := new(batch)
	return func(c *conn, u poll.Urgency) { c.flush(b, u) }
}

// flush runs the handlers that are due, and writes what the socket takes at once. If that is not all, the
// connection gets a goroutine until it has caught up.
func (c *conn) flush(b *batch, u poll.Urgency) {
	c.mu.Lock()
	c.listed.Remove(u)
	if u == poll.Postponed {
		c.resumePostponed()
	}
	draining := c.writing
	c.writing = true
	c.mu.Unlock()
	c.runSteps()
	if draining {
		return
	}
	data := c.fill(b)
	rest := data[c.raw.TryWrite(data):]
	c.flusher.Wrote(u, len(data)-len(rest))
	if len(rest) > 0 || len(data) >= poll.WriteBytes {
		kept := bytes.Clone(rest)
		c.server.running.Go(func() { c.drain(kept) })
	} else if c.wrote() {
		c.mu.Lock()
		c.writing = false
		c.wakeLocked()
		c.mu.Unlock()
	}
}

// drain sends data and then all that is queued, waiting for the client to read.
func (c *conn) drain(data []byte) {
	if !c.writeAll(data) {
		return
	}
	b, _ := spareBatches.Get().(*batch)
	defer spareBatches.Put(b)
	for c.writeAll(c.fill(b)) {
	}
}

// writeAll reports whether the writer has more to do.
func (c *conn) writeAll(data []byte) (more bool) {
	for len(data) > 0 {
		piece := c.flusher.AwaitLink(c.drainUrgency(), len(data))
		if !c.writePiece(data[:piece]) {
			return false
		}
		data = data[piece:]
	}
	return c.wrote()
}

// drainUrgency is Background unless a short response waits behind the long ones, which may be events or a backup.
func (c *conn) drainUrgency() poll.Urgency {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.brief.empty() && c.ending.empty() {
		return poll.Background
	}
	return poll.Prompt
}

// writePiece reports whether the connection is still open.
func (c *conn) writePiece(data []byte) bool {
	data = data[c.raw.TryWrite(data):]
	if len(data) == 0 {
		return true
	}
	_ = c.plain.SetWriteDeadline(time.Now().Add(c.server.limits.WriteStall)) // It fails only if the write will too.
	if _, err := c.plain.Write(data); err != nil {
		c.close()
		return false
	}
	return true
}

// wrote follows each write, and reports whether the writer has more to do.
func (c *conn) wrote() (more bool) {
	c.mu.Lock()
	more = !c.closed && (len(c.control) > 0 || c.unreadCount > 0 || !c.ending.empty() || c.maySendData())
	closing := c.closing && len(c.control) == 0
	c.writing = more
	c.mu.Unlock()
	if closing {
		c.close()
	}
	return more && !closing
}

// maySendData needs c.mu.
func (c *conn) maySendData() bool { return c.window > 0 && (!c.brief.empty() || !c.ready.empty()) }

// fill returns the next bytes for the socket.
func (c *conn) fill(b *batch) []byte {
	c.mu.Lock()
	frames := c.appendBlindBounces(append(b.frames[:0], c.control...))
	if c.control = c.control[:0]; cap(c.control) > smallMessageBytes {
		c.control = nil
	}
	c.dischargeControl()
	frames = giveTurns(frames, &c.ending, func() bool { return true })
	// Answers leave a quarter of the write and of the window, so that they cannot starve the others.
	reserved := c.window - min(c.window, poll.WriteBytes-len(frames))*3/4
	frames = giveTurns(frames, &c.brief, func() bool { return c.window > reserved })
	frames = giveTurns(frames, &c.ready, func() bool { return c.window > 0 })
	frames = giveTurns(frames, &c.brief, func() bool { return c.window > 0 })
	c.mu.Unlock()
	if b.frames = frames; c.secure == nil || len(frames) == 0 {
		return frames
	}
	b.sealed = c.secure.Seal(b.sealed[:0], frames)
	return b.sealed
}

// giveTurns lets the streams in a queue append their frames, while it may and there is room. A stream
// with more to send joins the queue again. It needs the connection's mutex.
func giveTurns(frames []byte, queue *streamQueue, may func() bool) []byte {
	for !queue.empty() && len(frames) < poll.WriteBytes && may() {
		s := queue.pop(writeLink)
		frames = s.takeTurn(frames)
		s.scheduled = false
		s.schedule()
		s.forgetIfDone()
	}
	return frames
}

// takeTurn appends one DATA frame at most, with the headers and trailers if they are due. It needs
// the connection's mutex.
func (s *Stream) takeTurn(b []byte) []byte {
	c, headers := s.conn, responseHeaders
	if s.plainHeaders != nil {
		headers = s.plainHeaders
	}
	if n := min(s.unsentBytes, s.window, c.window, maxFrameBytes); n > 0 {
		if !s.headersSent {
			b, s.headersSent = c.appendHeaders(b, s.id, 0, headers, nil), true
		}
		b = s.appendData(appendFrameHead(b, http2.FrameData, 0, s.id, n), n)
	}
	if s.closed || s.trailers == nil || s.unsentBytes > 0 {
		return b
	}
	if s.headersSent {
		b = c.appendHeaders(b, s.id, http2.FlagHeadersEndStream, nil, s.trailers)
	} else {
		b = c.appendHeaders(b, s.id, http2.FlagHeadersEndStream, headers, s.trailers)
	}
	if s.bounced && !s.headersSent {
		b = appendRefusal(b, s.id)
	} else if !s.halfClosed {
		b = appendWords(b, http2.FrameRSTStream, s.id, uint32(http2.ErrCodeNo))
	}
	if !s.halfClosed {
		c.lastReset = max(c.lastReset, s.id)
	}
	if s.id == c.failoverProbe.stream {
		b = c.appendPing(b, 1)
	}
	s.shut()
	return b
}

func (s *Stream) appendData(b []byte, n int) []byte {
	c := s.conn
	s.window, c.window, s.unsentBytes = s.window-n, c.window-n, s.unsentBytes-n
	c.takenAt = c.server.seconds.Load()
	s.stalls, s.takenAt = 0, c.takenAt
	s.settle(0)
	for n > 0 {
		part := s.unsent[0]
		taken := min(n, len(part))
		b, n, s.unsent[0] = append(b, part[:taken]...), n-taken, part[taken:]
		if taken == len(part) {
			s.unsent[0], s.unsent = nil, s.unsent[1:]
		}
	}
	if s.unsentBytes == 0 {
		s.unsent, s.firstParts = nil, [4][]byte{}
	}
	s.changed.Broadcast()
	if s.awaitsDrain && s.unsentBytes < drainedBytes {
		s.awaitsDrain = false
		s.wake(poll.Background)
	}
	return b
}

func (c *conn) appendHeaders(b []byte, stream uint32, flags http2.Flags, headers, trailers []byte) []byte {
	prefix := ""
	if !c.sentHeaders {
		prefix, c.sentHeaders = noTable, true
	}
	b = appendFrameHead(b, http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, stream, len(prefix)+len(headers)+len(trailers))
	return append(append(append(b, prefix...), headers...), trailers...)
}
