package gateway

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

// As on etcd, any call of the gateway can be made over a WebSocket. The client's messages are the request's body, and each
// response is one message. Both pass through what meters, paces and decodes other requests.

// bearerProtocol comes before a token in Sec-WebSocket-Protocol, since a browser can set no other header.
const bearerProtocol = "Bearer"

func wantsWebSocket(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Upgrade"), "websocket")
}

// withPlainHeaders returns a handshake with the headers that the same call would have had as a POST.
func withPlainHeaders(r *http.Request) *http.Request {
	r = r.Clone(r.Context())
	if token, found := strings.CutPrefix(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), bearerProtocol+","); found {
		r.Header.Set("Authorization", strings.TrimSpace(token))
	}
	// Some libraries give the server itself as their origin. A web page could do so only under a name that it controls.
	host, _, _ := net.SplitHostPort(r.Host)
	if _, origin, _ := strings.Cut(r.Header.Get("Origin"), "://"); origin == r.Host && (host == "localhost" || net.ParseIP(host) != nil) {
		r.Header.Del("Origin")
	}
	return r
}

// A webSocket is the body of a call, and its http.ResponseWriter.
type webSocket struct {
	*io.PipeReader
	conn   *websocket.Conn
	header http.Header // which is never sent
	stall  *time.Timer
}

// acceptWebSocket answers the handshake, and returns nil if that was an error. It calls cancel when the client has gone.
// The body of a unary call ends with its first message. The caller must call end.
func acceptWebSocket(w http.ResponseWriter, r *http.Request, meter *etcdapi.Meter, unary bool, cancel func()) *webSocket {
	conn, err := websocket.Accept(pacedHijacker{w, r.Context(), meter}, r, &websocket.AcceptOptions{
		Subprotocols: []string{bearerProtocol}, InsecureSkipVerify: true, // Config.admit has checked the origin.
	})
	if err != nil {
		return nil
	}
	conn.SetReadLimit(-1) // The decoder limits each request, and nothing here holds one.
	body, requests := io.Pipe()
	s := &webSocket{PipeReader: body, conn: conn, header: http.Header{}}
	s.stall = time.AfterFunc(service.HTTPStall, func() { s.end(websocket.StatusPolicyViolation, "steadyhand: a request took too long to arrive") })
	if !unary {
		s.stall.Stop()
	}
	go func() {
		defer cancel()
		defer requests.CloseWithError(io.ErrUnexpectedEOF)
		for to, buffer := io.Writer(requests), make([]byte, requestBytes); ; {
			_, message, err := conn.Reader(context.Background())
			if err != nil {
				return
			}
			if _, err := io.CopyBuffer(to, message, buffer); err != nil {
				return
			}
			if unary {
				s.stall.Stop()
				requests.Close()
				to = io.Discard
			}
		}
	}()
	return s
}

func (s *webSocket) Header() http.Header { return s.header }
func (s *webSocket) WriteHeader(int)     {}
func (s *webSocket) Flush()              {}

// Write is given one whole response, or the newline that follows it.
func (s *webSocket) Write(p []byte) (int, error) {
	if message := bytes.TrimSpace(p); len(message) > 0 {
		if err := s.conn.Write(context.Background(), websocket.MessageText, message); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// SetReadDeadline limits the wait for the rest of a message. A time that has passed only comes before end.
func (s *webSocket) SetReadDeadline(t time.Time) error {
	if s.stall.Stop(); time.Now().Before(t) {
		s.stall.Reset(time.Until(t))
	}
	return nil
}

// SetWriteDeadline is used only to hang up on a client that does not read.
func (s *webSocket) SetWriteDeadline(time.Time) error { return s.conn.CloseNow() }

// end tells the client why, and closes the connection. Only the first call has an effect.
func (s *webSocket) end(code websocket.StatusCode, reason string) {
	const mostReasonBytes = 123 // RFC 6455, section 5.5
	_ = s.conn.Close(code, strings.ToValidUTF8(reason[:min(len(reason), mostReasonBytes)], ""))
	s.Close()
}

// A pacedHijacker paces all that a stranger sends, since pings and empty frames never reach the body.
type pacedHijacker struct {
	http.ResponseWriter
	ctx   context.Context
	meter *etcdapi.Meter
}

func (h pacedHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(h.ResponseWriter).Hijack()
	return pacedConn{conn, h}, buffered, err
}

type pacedConn struct {
	net.Conn
	by pacedHijacker
}

func (c pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == nil {
		err = c.by.meter.Pace(c.by.ctx, n)
	}
	return n, err
}
