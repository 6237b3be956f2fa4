package ports

import (
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/etcdapi/gateway"
)

const (
	// maxHTTPHeaderBytes bounds the headers of an HTTP/1 request.
	maxHTTPHeaderBytes = 16 << 10
	// httpStall is how long a client may take to send a request, to take each writeBytes of a response,
	// and to begin its next request.
	httpStall  = time.Minute
	writeBytes = 64 << 10
)

// NewHTTPServer returns a server for ServeHTTP, on which no client can hold much for long.
func NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ConnContext: gateway.ConnContext, MaxHeaderBytes: maxHTTPHeaderBytes,
		ReadHeaderTimeout: GreetingTimeout, ReadTimeout: httpStall, IdleTimeout: httpStall,
	}
}

// ServeHTTP gives server a connection that has been accepted already. It does not wait for it to end.
func ServeHTTP(server *http.Server, conn net.Conn) {
	_ = server.Serve(&oneConn{conn: impatientConn{conn}, address: conn.LocalAddr()})
}

// oneConn is a listener that yields one connection, already accepted.
type oneConn struct {
	conn    net.Conn
	address net.Addr
}

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return l.address }

// An impatientConn fails a write that makes no progress. A limit on a whole response would end streams.
type impatientConn struct{ net.Conn }

func (c impatientConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, writeBytes) {
		_ = c.SetWriteDeadline(time.Now().Add(httpStall))
		n, err := c.Conn.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c impatientConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// A rewoundConn gives back the bytes that were read to tell its protocol.
type rewoundConn struct {
	net.Conn
	unread []byte
	leave  func()
}

func (c *rewoundConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *rewoundConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *rewoundConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
