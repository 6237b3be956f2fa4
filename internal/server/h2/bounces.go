package h2

import (
	"bytes"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// etcd's Go client has two ways to repeat a call, and neither is enough alone. gRPC repeats one that is refused with REFUSED_STREAM,
// at once and whatever the client's settings, but only once and only up to 256 KiB. The client itself repeats one after a certain
// error, but as often and as soon as its settings say. So a bounce is both: trailers with that error, and the refusal right behind.
//
// gRPC keeps the first status that a stream gets, and as a rule reads the refusal before the call's goroutine has woken. It then
// repeats the call if it can. Otherwise, or in the one case in a hundred or fewer that the goroutine is first, the error stands.

const (
	// A client is taken to have leastUnreadCalls calls on their way, which fill one packet, and those that it makes in unreadFor.
	leastUnreadCalls, mostUnreadCalls = 48, 1024
	unreadFor                         = 5 * time.Second
)

// Bounce is Finish for a call that has had no effect, and that its client should repeat on getting err.
func (s *Stream) Redirect(err error) {
	trailers := trailersOf(err)
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if !s.over() {
		s.bounced = s.etcdClient && !s.Proxied()
	}
	s.finish(trailers)
}

func appendRefusal(b []byte, stream uint32) []byte {
	return appendWords(b, http2.FrameRSTStream, stream, uint32(http2.ErrCodeRefusedStream))
}

// A blindBounce is the fields with which calls are bounced unread. The first block fills the client's table, and later ones refer to that.
type blindBounce struct{ first, later []byte }

func newBlindBounce(err error) *blindBounce {
	const tableBytes = 1 << 10
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(tableBytes)
	code, message := Outcome(err)
	encode := func() []byte {
		block.Reset()
		for _, field := range []hpack.HeaderField{
			{Name: ":status", Value: "200"}, {Name: "content-type", Value: "application/grpc"},
			{Name: "grpc-status", Value: code}, {Name: "grpc-message", Value: message},
		} {
			_ = encoder.WriteField(field) // A buffer takes it all.
		}
		return bytes.Clone(block.Bytes())
	}
	return &blindBounce{first: encode(), later: encode()}
}

// bounceUnread is for a client of gRPC for Go that has been sent GOAWAY. It bounces the streams that the client would open next, and
// ignores them if they come. The client ignores those that it has not opened, and opens no more. Any beyond them are read as usual.
func (c *conn) bounceUnread(b *blindBounce) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.final || c.unreadCount > 0 {
		return
	}
	usual := float64(c.lastStream/2) * min(unreadFor.Seconds()/time.Since(c.servedAt).Seconds(), 1)
	count := min(leastUnreadCalls+int(usual), mostUnreadCalls, int(maxStreamID-c.lastStream)/2)
	if count > 0 {
		c.unreadFrom, c.blind = (c.lastStream+1)|1, b
		c.lastStream = c.unreadFrom + 2*uint32(count-1)
		c.lastReset, c.unreadCount = c.lastStream, uint32(count)
		c.wakeLocked()
	}
}

// appendBlindBounces makes their frames only as they are written, since a starved process has no time to allocate. It needs c.mu.
func (c *conn) appendBlindBounces(b []byte) []byte {
	for i := range c.unreadCount {
		stream, fields := c.unreadFrom+2*i, c.blind.later
		if i == 0 {
			fields = c.blind.first
		}
		b = appendFrame(b, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, stream, fields)
		b = appendRefusal(b, stream)
	}
	c.unreadCount = 0
	return b
}
