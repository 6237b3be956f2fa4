package h2

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
)

// probeBytes is what a probe's goroutine and its short answer cost.
const probeBytes = 6 << 10

// probeFor returns the method for a request that is not gRPC, if Socket.Probes serves it.
func (c *conn) probeFor(r *request) (_ Method, found bool) {
	if r.grpc || c.socket.Probes == nil {
		return Method{}, false
	}
	target, err := url.ParseRequestURI(r.path)
	if err != nil {
		return Method{}, false
	}
	request := &http.Request{Method: r.method, URL: target}
	handler, pattern := c.socket.Probes.Handler(request)
	start := func(s *Stream) { go s.answerProbe(handler, request) }
	return Method{Start: start, Streaming: true, HandlerBytes: probeBytes}, pattern != ""
}

func (s *Stream) answerProbe(handler http.Handler, request *http.Request) {
	answer := &probeAnswer{status: http.StatusOK, header: http.Header{}}
	handler.ServeHTTP(answer, request.WithContext(s.NewContext()))

	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.plainHeaders = appendField(nil, ":status", strconv.Itoa(answer.status))
	if !s.over() && request.Method != http.MethodHead {
		s.unsent, s.unsentBytes = [][]byte{answer.Bytes()}, answer.Len()
		s.takenAt = s.conn.server.seconds.Load()
	}
	s.finish(successTrailers)
}

// A probeAnswer is an http.ResponseWriter whose status and body are sent once it is complete.
type probeAnswer struct {
	bytes.Buffer
	status int
	header http.Header
}

func (a *probeAnswer) Header() http.Header    { return a.header }
func (a *probeAnswer) WriteHeader(status int) { a.status = status }
