package h2

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// echoPayload is in no PING of a trial, since those name a stream.
const echoPayload = 3

// echoes has the channels that Stream.Echo has returned. A connection has one such PING unanswered at most, since
// clients take many for a flood. Its mutex guards them.
type echoes struct{ sent, next chan struct{} }

// Echo returns a channel that is closed when the client has answered a PING that is yet to be sent. The answer comes
// behind all that the client has sent by now, so if it has cancelled the call, the call ends first.
func (s *Stream) Echo() <-chan struct{} {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.echoes.next == nil {
		c.echoes.next = make(chan struct{})
	}
	answered := c.echoes.next
	c.sendEcho()
	return answered
}

// sendEcho needs c.mu.
func (c *conn) sendEcho() {
	if e := &c.echoes; e.sent == nil && e.next != nil && !c.closed {
		e.sent, e.next = e.next, nil
		c.control = appendFrame(c.control, http2.FramePing, 0, 0, binary.BigEndian.AppendUint64(nil, echoPayload))
		c.wakeLocked()
	}
}

// echoed needs c.mu.
func (c *conn) echoed() {
	if e := &c.echoes; e.sent != nil {
		close(e.sent)
		e.sent = nil
		c.sendEcho()
	}
}
