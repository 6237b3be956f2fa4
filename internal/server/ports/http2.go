package ports

import (
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A TLS client that offers both versions of HTTP may be curl, a scraper, or a proxy with gRPC and JSON to pass on. It is
// given HTTP/2, as on etcd, since a proxy may drop the trailers of HTTP/1.1, which hold a gRPC call's status. Package h2
// serves only gRPC, so net/http serves such a connection, with the handlers of HTTP/1.

// http2Streams is the least that RFC 9113 recommends, and so what a proxy may open before it has read our settings.
const http2Streams = 100

// AllowHTTP2 lets a server from NewHTTPServer take the connections of AcceptClients that offered both versions.
func AllowHTTP2(server *http.Server) *http.Server {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // The TLS is beneath what net/http sees.
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: http2Streams, MaxReadFrameSize: h2.MaxHeaderBytes,
		// A few streams that are not being read leave room for the others.
		MaxReceiveBufferPerStream: gateway.StreamWindow, MaxReceiveBufferPerConnection: 4 * gateway.StreamWindow,
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			stream := &impatientStream{ResponseWriter: w, control: http.NewResponseController(w)}
			defer stream.end()
			w, r = stream, r.WithContext(gateway.StreamContext(r.Context(), stream))
		}
		next.ServeHTTP(w, r)
	})
	return server
}

// serveHTTP2 is ServeHTTP for a connection that begins with HTTP/2's preface. Its frames have no lines to count.
func serveHTTP2(server *http.Server, conn net.Conn) {
	_ = server.Serve(&oneConn{conn: &impatientConn{Conn: conn}, address: conn.LocalAddr()})
}

// An impatientStream is to one response what an impatientConn is to a connection, whose other streams may be making progress.
type impatientStream struct {
	http.ResponseWriter
	written atomic.Int64

	mu      sync.Mutex               // A stream's body may be read after its handler has returned,
	control *http.ResponseController // when this is nil, since net/http would panic.
}

// Written tells the gateway whether a long write is making progress.
func (s *impatientStream) Written() int64 { return s.written.Load() }

func (s *impatientStream) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, poll.WriteBytes) {
		stop := s.limitStall()
		n, err := s.ResponseWriter.Write(piece)
		stop()
		written += n
		s.written.Add(int64(n))
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// FlushError, Flush and the deadlines are for http.ResponseController and http.Flusher.
func (s *impatientStream) FlushError() error {
	defer s.limitStall()()
	return http.NewResponseController(s.ResponseWriter).Flush()
}

func (s *impatientStream) Flush() { _ = s.FlushError() }

func (s *impatientStream) SetReadDeadline(t time.Time) error {
	return s.setDeadline((*http.ResponseController).SetReadDeadline, t)
}

func (s *impatientStream) SetWriteDeadline(t time.Time) error {
	return s.setDeadline((*http.ResponseController).SetWriteDeadline, t)
}

// limitStall covers one write. In HTTP/2 a deadline that passes resets the stream, even while it rests.
func (s *impatientStream) limitStall() (stop func() bool) {
	return time.AfterFunc(service.HTTPStall, func() { _ = s.SetWriteDeadline(time.Now()) }).Stop
}

func (s *impatientStream) setDeadline(set func(*http.ResponseController, time.Time) error, t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.control == nil {
		return io.ErrClosedPipe
	}
	return set(s.control, t)
}

// end limits the wait for what net/http sends once the handler has returned.
func (s *impatientStream) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.control.SetWriteDeadline(time.Now().Add(service.HTTPStall))
	s.control = nil
}
